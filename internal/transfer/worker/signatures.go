package worker

import (
	"context"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/task"
)

const (
	// partsAhead is how many parts with trailers are signed before they exist.
	// They last a task of 500 MB/s from one poll to the next.
	partsAhead = 16
	// freshFor is how long such a signature is used. Its credentials had five minutes left.
	freshFor = 2 * time.Minute
)

// signatures gets those of a task's parts from the driver, through its polls.
type signatures struct {
	// partBytes is the size of all parts but the last.
	partBytes int64
	// needed is signalled when a part has begun to wait.
	needed chan struct{}

	mu       sync.Mutex
	requests map[s3.Digest]*request
	highest  int32 // of the numbers that were asked for ahead
}

// A request is for one signature, which is used once.
type request struct {
	answer  chan s3.Signature
	signed  time.Time // zero until it is answered
	awaited bool
}

func newSignatures(partBytes int) *signatures {
	return &signatures{
		partBytes: int64(partBytes), needed: make(chan struct{}, 1), requests: make(map[s3.Digest]*request),
	}
}

// await returns a part's signature, at once if it was signed ahead.
func (s *signatures) await(ctx context.Context, part s3.Digest) (s3.Signature, error) {
	select {
	case signature := <-s.take(part):
		return signature, nil
	case <-ctx.Done():
		return s3.Signature{}, context.Cause(ctx)
	}
}

func (s *signatures) take(part s3.Digest) <-chan s3.Signature {
	s.mu.Lock()
	defer s.mu.Unlock()
	if part.MD5 == "" && part.Bytes == s.partBytes {
		for s.highest = max(s.highest, part.Number); s.highest < part.Number+partsAhead; {
			s.highest++
			s.ask(s3.Digest{Number: s.highest, Bytes: s.partBytes})
		}
	}
	if r := s.requests[part]; r != nil && time.Since(r.signed) < freshFor {
		delete(s.requests, part)
		return r.answer
	}
	r := s.ask(part)
	r.awaited = true
	flow.Signal(s.needed)
	return r.answer
}

func (s *signatures) ask(part s3.Digest) *request {
	s.requests[part] = &request{answer: make(chan s3.Signature, 1)}
	return s.requests[part]
}

// accept takes the signatures that a poll brings.
func (s *signatures) accept(poll task.Poll) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for part, r := range s.requests {
		if signature, ok := poll.Signature(part); ok && r.signed.IsZero() {
			r.answer <- signature
			if r.signed = time.Now(); r.awaited {
				delete(s.requests, part)
			}
		}
	}
}

// unsigned lists the parts for the driver to sign, and reports whether one of them waits.
func (s *signatures) unsigned() (parts []s3.Digest, awaited bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for part, r := range s.requests {
		if r.signed.IsZero() {
			parts, awaited = append(parts, part), awaited || r.awaited
		}
	}
	return parts, awaited
}
