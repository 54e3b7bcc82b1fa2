// Package storage serves one replica's series to the tree: the written ones and
// the generated ones, as one sorted stream.
package storage

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/fault"
	"kestrelgrid.example/sluice/internal/feed"
	"kestrelgrid.example/sluice/internal/flow"
	"kestrelgrid.example/sluice/internal/merge"
	"kestrelgrid.example/sluice/internal/selector"
	"kestrelgrid.example/sluice/internal/stream"
	"kestrelgrid.example/sluice/internal/synthetic"
	"kestrelgrid.example/sluice/internal/transport"
)

// Config is what a Server needs.
type Config struct {
	Network *transport.Network
	Ledger  *flow.Ledger
	// Scan reads the written series. It fails while the replica may not answer.
	Scan func(stream.Request, selector.Filter) (stream.Source, error)
	// ScanBytes is the most that one open Scan holds.
	ScanBytes int64
	// Generator is nil in a cluster without generated series.
	Generator *synthetic.Generator
	Log       *slog.Logger
}

// A Server answers the leaves.
type Server struct {
	*feed.Server
	cfg     Config
	samples atomic.Int64
}

// scanWait is how long a stream queues for a scan's memory. Scans without credit
// are closed, so the queue moves quickly.
const scanWait = 5 * time.Second

// NewServer starts serving streams on cfg.Network.
func NewServer(cfg Config) *Server {
	s := &Server{cfg: cfg}
	s.Server = feed.NewServer(cfg.Network, s.serve)
	return s
}

// Samples counts the samples read for queries, as data or for a digest, whether or not they were used.
func (s *Server) Samples() int64 { return s.samples.Load() }

func (s *Server) serve(ctx context.Context, order feed.Order, out feed.Outlet) error {
	if order.Tier != 0 {
		return fault.New(fault.Unavailable, "a storage node cannot do a query server's job")
	}
	account, err := s.admit(order.Selectors)
	if err != nil {
		return err
	}
	defer account.Close()
	filter, err := selector.Compile(order.Selectors)
	if err != nil {
		return err
	}
	pump := feed.NewPump(ctx, out, account, feed.Parking{After: time.Second, Eager: true})
	return pump.Run(order.Request, func(rest stream.Request) (stream.Source, error) { return s.open(ctx, rest, filter) })
}

// admit returns a stream's account, from which its compiled selectors are already paid.
func (s *Server) admit(selectors []selector.Selector) (*flow.Account, error) {
	cost := selector.Cost(selectors)
	floor, err := s.cfg.Ledger.Reserve(flow.Floor, feed.PumpFloor+cost)
	if err != nil {
		return nil, err
	}
	account := flow.NewAccount(floor)
	grown, err := selector.Expand(selector.Patterns(selectors))
	if err == nil {
		err = floor.Resize(floor.Bytes() + grown.Bytes)
	}
	if err == nil {
		err = account.Require(int(cost + grown.Bytes))
	}
	if err != nil {
		account.Close()
		return nil, err
	}
	return account, nil
}

func (s *Server) open(ctx context.Context, req stream.Request, filter selector.Filter) (stream.Source, error) {
	ctx, cancel := context.WithTimeout(ctx, scanWait)
	defer cancel()
	memory, err := s.cfg.Ledger.Await(ctx, flow.Request, s.cfg.ScanBytes+synthetic.ScanBytes)
	if err != nil {
		return nil, err
	}
	source, err := s.cfg.Scan(req, filter)
	if err != nil {
		memory.Release()
		return nil, err
	}
	if s.cfg.Generator != nil {
		source = merge.New(source, s.cfg.Generator.Scan(req, filter))
	}
	return &scan{Source: source, server: s, req: req, memory: memory}, nil
}

// A scan is an open source with its memory.
type scan struct {
	stream.Source
	server   *Server
	samples  int
	req      stream.Request
	memory   *flow.Reservation
	skipped  int
	progress stream.Record
}

// Next thins a listing, if the request asks for that.
func (s *scan) Next() (stream.Record, error) {
	for {
		record, err := s.Source.Next()
		if err != nil {
			return nil, err
		}
		if s.samples += record.Summary().Count; record.Kind() != stream.Name || s.req.Keeps(record.Key()) {
			return record, nil
		}
		if s.skipped++; s.skipped%4096 == 0 {
			s.progress = stream.AppendProgress(s.progress[:0], record.Key())
			return s.progress, nil
		}
	}
}

func (s *scan) Close() {
	s.Source.Close()
	s.memory.Release()
	s.server.samples.Add(int64(s.samples))
}
