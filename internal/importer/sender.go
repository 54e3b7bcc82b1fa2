package importer

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
	"kestrelgrid.example/sluice/internal/transfer/upload"
)

// errStopped ends the reading after a request has failed. finish has the cause.
var errStopped = errors.New("a request failed")

// A sender gathers samples into requests, and keeps several of them under way.
// After a failure it starts no more, but lets the others end, so as to count exactly.
type sender struct {
	send     func(*writeproto.Encoder) error
	filling  *writeproto.Encoder
	free     chan *writeproto.Encoder
	requests errgroup.Group

	failed atomic.Bool
	// isPlain says that a server has refused chunks.
	isPlain atomic.Bool

	mu     sync.Mutex
	totals upload.Answer
}

func newSender(ctx context.Context, cfg Config) *sender {
	s := &sender{filling: new(writeproto.Encoder), free: make(chan *writeproto.Encoder, cfg.Requests+1)}
	for range cfg.Requests {
		s.free <- new(writeproto.Encoder)
	}
	s.send = func(request *writeproto.Encoder) error {
		answer, err := upload.Post(ctx, cfg.Cluster, cfg.Replace, writeproto.RelabelIfAbsent, request)
		if errors.Is(err, fetch.ErrNoChunks) {
			s.isPlain.Store(true)
			answer, err = postPlainly(ctx, cfg, request)
		}
		cfg.Progress(answer.Saved)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.totals.Add(answer)
		return err
	}
	return s
}

func (s *sender) add(key series.Key, samples chunk.Samples) error {
	add := (*writeproto.Encoder).AddChunk
	if s.isPlain.Load() {
		add = (*writeproto.Encoder).Add
	}
	for from := 0; from < samples.Len(); from += chunk.MaxSamples {
		add(s.filling, key, samples.Slice(from, min(from+chunk.MaxSamples, samples.Len())))
		if s.filling.IsFull() {
			s.flush()
		}
	}
	if s.failed.Load() {
		return errStopped
	}
	return nil
}

func (s *sender) flush() {
	request := s.filling
	s.filling = <-s.free
	s.requests.Go(func() (err error) {
		if !s.failed.Load() && request.Samples() > 0 {
			if err = s.send(request); err != nil {
				s.failed.Store(true)
			}
		}
		request.Reset()
		s.free <- request
		return err
	})
}

// drain returns once all that was added has been answered.
func (s *sender) drain() error {
	s.flush()
	return s.requests.Wait()
}

func (s *sender) finish(report *Report) error {
	err := s.drain()
	report.Add(s.totals)
	return err
}

// postPlainly is Post for a server that takes no chunks.
func postPlainly(ctx context.Context, cfg Config, request *writeproto.Encoder) (all upload.Answer, err error) {
	err = request.SendAsV1(func(part *writeproto.Encoder) error {
		answer, err := upload.Post(ctx, cfg.Cluster, cfg.Replace, writeproto.RelabelIfAbsent, part)
		all.Add(answer)
		return err
	})
	return all, err
}
