// Package storage serves one replica's series to the tree: the written ones and
// the generated ones, as one sorted stream.
//
// A [Server] answers each stream that a leaf opens. It keeps nothing of a stream but its cursor, so it can close a scan
// whose reader is slow, and open it again later.
//
// For example, a request for {plan="p07"} becomes a scan of the replica's store and a scan of the generator, whose
// records are merged by key and pumped to the leaf.
//
// The packages below this one make up the storage node. Start with replica for the log, store for the disk, and
// clustermap for what all nodes must agree on.
package storage

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/priority"
	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/storage/synthetic"
)

const (
	// scanReview is how long an unread scan stays open, while nothing waits for its memory.
	// A task's merge of hundreds of shards comes back to each only after seconds.
	scanReview = 5 * time.Second
	// A small query reads at most smallSamples from one replica, within smallTime, which allows for bulk work that delays it.
	// An export of many thin shards may read as few, but its reader holds each scan open for longer.
	smallSamples, smallTime = 1 << 18, 150 * time.Millisecond
)

// Config is what a Server needs.
type Config struct {
	Network *transport.Network
	Ledger  *flow.Ledger
	// Scan reads the written series. It fails while the replica may not answer.
	Scan func(context.Context, stream.Scan, selector.Filter) (stream.Source, error)
	// CanMatch, if set, answers wire.CanMatch for the written series.
	CanMatch func(context.Context, wire.MatchRequest) (wire.MatchReply, error)
	// Watch returns a function that reports whether the samples from start to end are sure to be as they were at this call.
	Watch func(start, end int64) (isUnchanged func() bool)
	// VersionOf identifies the present state of the days from start to end.
	VersionOf func(start, end int64) stream.Version
	// ScanBytes is the most that one open Scan holds.
	ScanBytes int64
	// MoreScanBytes, if set, returns what it may hold beyond that at present.
	MoreScanBytes func() int64
	// Overridden, if set, returns when an operator last accepted a loss on Shard, as stream.Overrides has it,
	// or 0 if there is none, or it has been acknowledged.
	Overridden func() int64
	Shard      int
	// Archive is nil in a cluster without one.
	Archive *remote.Client
	// Generator is nil in a cluster without generated series.
	Generator *synthetic.Generator
	Log       *slog.Logger
}

// A Server answers the leaves.
type Server struct {
	*feed.Server
	cfg        Config
	tallies    tallies
	samples    atomic.Int64
	foreground *priority.Foreground
}

// NewServer starts serving streams on cfg.Network.
func NewServer(cfg Config) *Server {
	s := &Server{cfg: cfg, foreground: cfg.Network.Foreground()}
	s.tallies.cores, s.tallies.oneCore = semaphore.NewWeighted(int64(tallyCores())), semaphore.NewWeighted(1)
	s.Server = feed.NewServer(cfg.Network, s.serve)
	if cfg.CanMatch != nil {
		wire.HandleCBOR(cfg.Network, wire.CanMatch, s.canMatch)
	}
	return s
}

// Samples counts the samples read for queries, as data or for a digest, whether or not they were used.
func (s *Server) Samples() int64 { return s.samples.Load() }

func (s *Server) serve(ctx context.Context, req feed.OpenRequest, out feed.Outlet) error {
	if req.Tier != 0 {
		return fault.New(fault.Unavailable, "a storage node cannot do a query server's job")
	}
	account, err := s.admit(req.Selectors)
	if err != nil {
		return err
	}
	defer account.Close()
	filter, err := selector.CompileContext(ctx, req.Selectors)
	if err != nil {
		return err
	}
	if req.Tally != nil {
		t := &tallySource{ctx: ctx, server: s, out: out, filter: filter, pump: feed.NewPump(ctx, out, account, feed.Parking{})}
		return t.pump.Run(req.Request, t.open)
	}
	sc := &scan{ctx: ctx, server: s, out: out, costly: filter.Costly()}
	sc.req.Borrow = sc.borrow
	if req.Groups != nil {
		if sc.req.Wanted, err = promql.GroupFilter(req.Groups); err != nil {
			return err
		}
	}
	parking := feed.Parking{Review: scanReview, Ledger: s.cfg.Ledger}
	if s.cfg.Archive != nil { // the batch outlives each scan, so that a slow reader has little fetched twice
		sc.req.Archive = s.cfg.Archive.Batch()
		defer sc.req.Archive.Close()
		parking.ReadAhead = sc.req.Archive
	}
	sc.filter = filter.WithContext(ctx, func() { _ = sc.pump.Working() }) // it fails only when ctx has ended
	sc.pump = feed.NewPump(ctx, out, account, parking)
	open := sc.open
	if req.Content == stream.Digests && req.BlocksAfter > 0 {
		open = (&blockSource{scan: sc, plain: req.BlocksAfter}).open
	}
	err = sc.pump.Run(req.Request, open)
	// The parts of a large job may be as small, but each has a range of keys, or takes a sample of them.
	if err == nil && sc.total <= smallSamples && sc.held < smallTime && req.After.IsZero() && len(req.Through) == 0 && req.Thin <= 1 {
		s.foreground.Note()
	}
	return err
}

// admit returns a stream's account, from which its compiled selectors are already paid.
func (s *Server) admit(selectors []selector.Selector) (*flow.Account, error) {
	cost, err := s.measure(selectors)
	if err != nil {
		return nil, err
	}
	// All at once, so that a refusal tells whether the stream can ever fit.
	floor, err := s.cfg.Ledger.Reserve(flow.Large, feed.PumpFloor+cost)
	if err != nil {
		return nil, err
	}
	account := flow.NewAccount(floor)
	if err := account.Require(int(cost)); err != nil {
		account.Close()
		return nil, err
	}
	return account, nil
}

// measure returns the memory that compiling selectors takes. It reserves what finding that out does.
func (s *Server) measure(selectors []selector.Selector) (int64, error) {
	cost, patterns := selector.Cost(selectors), selector.Patterns(selectors)
	if len(patterns) == 0 {
		return cost, nil
	}
	measuring, err := s.cfg.Ledger.Reserve(flow.Large, feed.PumpFloor+cost)
	if err != nil {
		return 0, err
	}
	defer measuring.Release()
	grown, err := selector.Expand(patterns)
	return cost + grown.Bytes, err
}
