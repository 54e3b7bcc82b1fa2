package bench

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/model/stream"
)

// An examiner asks one system questions, and keeps the replies until the timing is over. It is safe for concurrent use.
type examiner struct {
	system *system

	mu      sync.Mutex
	replies map[question]map[uint64]reply // by their hashes, so that each is decoded once
}

type reply struct {
	body      []byte
	isGzipped bool
}

func newExaminer(s *system) *examiner {
	return &examiner{system: s, replies: make(map[question]map[uint64]reply)}
}

// ask returns the time to the last byte of the reply. It uses buffer as scratch.
func (e *examiner) ask(ctx context.Context, q question, buffer *bytes.Buffer) (time.Duration, error) {
	buffer.Reset()
	began := time.Now()
	isGzipped, err := e.system.ask(ctx, &q, buffer)
	if err != nil {
		return 0, err
	}
	took, hash := time.Since(began), xxhash.Sum64(buffer.Bytes())
	if q.content != stream.Samples { // a list is the same for every range
		q.start, q.end = 0, 0
	}
	q.nonce = 0
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.replies[q] == nil {
		e.replies[q] = make(map[uint64]reply)
	}
	if _, isKnown := e.replies[q][hash]; !isKnown {
		e.replies[q][hash] = reply{bytes.Clone(buffer.Bytes()), isGzipped}
	}
	return took, nil
}

// maxPeerDifferences is the share of its points in which a peer may differ. Its language treats a series' gaps otherwise.
const maxPeerDifferences = 0.02

// check decodes every reply, and compares it with the reference. Sluice's must be exact.
// For a peer, it returns the share of the points that differ.
func (e *examiner) check(ctx context.Context, data *dataset) (differing float64, _ error) {
	var points, differences atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for q, replies := range e.replies {
		group.Go(func() error {
			right, err := data.answer(ctx, &q)
			if err != nil {
				return err
			}
			for _, reply := range replies {
				got, err := decodeAnswer(reply.body, reply.isGzipped)
				switch {
				case err != nil:
					return fmt.Errorf("%s, %s: %w", e.system.name, &q, err)
				case e.system.isPeer:
					points.Add(int64(right.size()))
					differences.Add(int64(got.differences(right, q.dialect)))
				case !got.equals(right):
					return fmt.Errorf("%w to %s: it has %d points or items, the reference has %d, and %d differ",
						errWrongAnswer, &q, got.size(), right.size(), got.differences(right, 0))
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	if differing = float64(differences.Load()) / float64(max(points.Load(), 1)); differing > maxPeerDifferences {
		return 0, fmt.Errorf("%s differs from the reference in %d of %d points or items", e.system.name, differences.Load(), points.Load())
	}
	return differing, nil
}
