package upload

import (
	"context"
	"errors"
	"strconv"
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

	failed             atomic.Bool
	saved, unconfirmed atomic.Int64
}

func newSender(ctx context.Context, cfg Config) *sender {
	s := &sender{filling: new(writeproto.Encoder), free: make(chan *writeproto.Encoder, cfg.Requests+1)}
	for range cfg.Requests {
		s.free <- new(writeproto.Encoder)
	}
	s.send = func(request *writeproto.Encoder) error {
		saved, known, err := post(ctx, cfg.Cluster, request)
		s.saved.Add(saved)
		if cfg.Progress(saved); !known {
			s.unconfirmed.Add(int64(request.Samples()))
		}
		return err
	}
	return s
}

func (s *sender) add(key series.Key, samples chunk.Samples) error {
	for from := 0; from < samples.Len(); from += chunk.MaxSamples {
		s.filling.Add(key, samples.Slice(from, min(from+chunk.MaxSamples, samples.Len())))
		if s.filling.Size() >= writeproto.FullBytes {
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

func (s *sender) finish(report *Report) error {
	s.flush()
	err := s.requests.Wait()
	report.Saved, report.Unconfirmed = s.saved.Load(), s.unconfirmed.Load()
	return err
}

// post sends one request, again while the cluster asks for that. It returns how
// many samples were saved, and whether it is known that the rest were not.
func post(ctx context.Context, cluster *fetch.Client, request *writeproto.Encoder) (saved int64, known bool, err error) {
	if err = cluster.Write(ctx, request.AppendBody(nil)); err == nil {
		return int64(request.Samples()), true, nil
	}
	if refusal, ok := errors.AsType[*fetch.StatusError](err); ok && refusal.Status/100 == 4 {
		saved, _ = strconv.ParseInt(refusal.Header.Get(writeproto.WrittenHeader), 10, 64) // without it, nothing was looked at
		return saved, true, err
	}
	return 0, false, err
}
