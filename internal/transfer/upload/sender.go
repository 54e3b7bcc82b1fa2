package upload

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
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
	totals Report
}

func newSender(ctx context.Context, cfg Config) *sender {
	s := &sender{filling: new(writeproto.Encoder), free: make(chan *writeproto.Encoder, cfg.Requests+1)}
	for range cfg.Requests {
		s.free <- new(writeproto.Encoder)
	}
	s.send = func(request *writeproto.Encoder) error {
		answer, err := Post(ctx, cfg.Cluster, cfg.Replace, request)
		if errors.Is(err, fetch.ErrNoChunks) {
			s.isPlain.Store(true)
			answer, err = postPlainly(ctx, cfg, request)
		}
		cfg.Progress(answer.Saved)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.totals.addAnswers(answer)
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
	report.addAnswers(s.totals)
	return err
}

// postPlainly is Post for a server that takes no chunks.
func postPlainly(ctx context.Context, cfg Config, request *writeproto.Encoder) (all Report, err error) {
	err = request.SendAsV1(func(part *writeproto.Encoder) error {
		answer, err := Post(ctx, cfg.Cluster, cfg.Replace, part)
		all.addAnswers(answer)
		return err
	})
	return all, err
}

// Post sends one request, again while the cluster asks for that, and says what became of its samples.
func Post(ctx context.Context, cluster *fetch.Client, replace bool, request *writeproto.Encoder) (Report, error) {
	sent := int64(request.Samples())
	path := writeproto.Path
	if replace {
		path = writeproto.ReplacePath
	}
	err := cluster.PostSamples(ctx, path, request.Version(), request.AppendBody(nil))
	if err == nil {
		return Report{Saved: sent}, nil
	}
	refusal, ok := errors.AsType[*fetch.StatusError](err)
	if !ok || refusal.Status/100 != 4 {
		return Report{Unconfirmed: sent}, err
	}
	number := func(header string) int64 {
		n, _ := strconv.ParseInt(refusal.Header.Get(header), 10, 64) // a header that is missing counts nothing
		return n
	}
	answer := Report{
		Saved:   number(writeproto.WrittenHeader),
		Expired: number(writeproto.ExpiredHeader),
		Cutoff:  number(writeproto.EarliestHeader),
	}
	// A backup's oldest samples expire while it lies on the shelf, and must not stop its restore.
	if answer.Expired > 0 && answer.Saved+answer.Expired == sent {
		return answer, nil
	}
	return answer, err
}
