package replica

import (
	"context"
	"errors"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/mend"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/recovery"
	"kestrelgrid.example/sluice/internal/storage/replica/salvage"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// A salvager is a seed's part in an override of damage.
type salvager struct {
	loop     *eventloop.Loop
	self     int
	node     *raft.Node
	entries  *logReader
	dir      datadir.Dir
	store    *datadir.Store
	view     *atomic.Pointer[view]
	ledger   *flow.Ledger
	source   func(peer int) mend.Source
	setAside *mend.SetAsideStores

	// failure is that of the last attempt.
	failure atomic.Pointer[error]
}

// run returns once a seed's store has given up what no replica can read, if it is to, or the session ends.
// Until then nothing else may change that store.
func (s *salvager) run() {
	isDecided := func() bool {
		v := s.view.Load()
		return !v.salvages || v.salvaging > 0 && v.reseed.History.ID == v.History.ID
	}
	// The first attempt often comes before a peer has heard of the new history.
	backoff := timing.Backoff{Min: recovery.FrozenPollEvery, Max: maxPause}
	for s.loop.Await(s.loop.Ctx, isDecided) == nil {
		v, pause := s.view.Load(), backoff.Next()
		if !v.salvages || s.loop.Ctx.Err() != nil {
			return
		}
		err := s.try(v)
		if s.failure.Store(&err); err == nil {
			_, _ = eventloop.Ask(s.loop.Ctx, s.loop, func() func() bool { s.node.Salvaged(); return func() bool { return true } })
			continue
		}
		s.loop.Logger.Info("giving up the damaged samples will be tried again", "error", err)
		timing.Sleep(s.loop.Ctx, pause)
	}
}

func (s *salvager) try(v *view) error {
	if s.store.Load().Applied() < v.needed { // it would give up all that the peers have in between
		return errors.New("its store is older than its log; run the override again")
	}
	cfg := salvage.Config{
		Store: s.store.Load(), Read: s.readEntries, Through: v.salvaging, At: v.History.LostAt,
		Ledger: s.ledger, Log: s.loop.Logger, PageBytes: s.entries.batchBytes,
	}
	state, err := eventloop.Ask(s.loop.Ctx, s.loop, func() func() raft.State { return s.node.State })
	if err != nil {
		return err
	}
	if trimmed := state.Base.Roster; trimmed.Nodes != [raft.Size]raft.NodeID{} {
		cfg.JudgedFrom = trimmed.Term
	}
	if !v.reseed.After.IsAdopted() {
		cfg.Committed = v.reseed.Through
	}
	cfg.Peers = s.sources(v, cfg.EarlierLosses())
	return salvage.Run(s.loop.Ctx, cfg)
}

// sources returns the peers' stores, and all that they or the seed have set aside.
func (s *salvager) sources(v *view, losses uint64) []repair.Peer {
	var live []repair.Peer
	setAside := s.setAside.Sources(losses)
	for _, peer := range raft.Peers(s.self) {
		if peer == v.excluded {
			continue
		}
		source := s.source(peer)
		source.Losses = losses
		stores, err := source.SetAside(s.loop.Ctx)
		if err != nil {
			stores = []repair.Peer{unlistedStores{err}}
		}
		live, setAside = append(live, source), append(setAside, stores...)
	}
	return append(live, setAside...)
}

// unlistedStores stands for what a peer may have set aside. The salvage fails only if it would give something up without them.
type unlistedStores struct{ err error }

// Supply implements repair.Peer.
func (u unlistedStores) Supply(context.Context, repair.Want, int) (repair.Page, error) {
	return repair.Page{}, u.err
}

func (s *salvager) readEntries(ctx context.Context, first, last uint64) ([]raft.Entry, error) {
	return eventloop.Ask(ctx, s.loop, func() func() []raft.Entry {
		var entries []raft.Entry
		if first > s.node.Base() {
			entries = s.entries.Read(first, last)
		}
		return func() []raft.Entry { return entries }
	})
}

// awaitedSeed returns the seed that answers, and that the replica has yet to follow into a salvage's history, or raft.None.
func (s *salvager) awaitedSeed(v *view) int {
	r := v.reseed
	for _, peer := range raft.Peers(s.self) {
		status, reachable := s.node.Peer(peer)
		isSeed := reachable && status.Node == r.Seed && !status.Lost && status.Role == raft.Recovering && status.Last == r.Roster.Position()
		if r.Salvages && r.History.ID == v.History.ID && isSeed && v.Commit.Index < r.Roster.Index {
			return peer
		}
	}
	return raft.None
}

// hasToBeCopied reports whether a seed has ended a salvage that this store lacks. No mend can spare it that copy.
func (s *salvager) hasToBeCopied() bool {
	v := s.view.Load()
	r := v.reseed
	return r.Salvages && r.History.ID == v.History.ID && s.store.Load().Applied() < r.Roster.Index && v.needed >= r.Roster.Index
}

// explain says what a seed is doing about its damage.
func (s *salvager) explain() string {
	const doing = "giving up the samples that no replica can read, after an override"
	if failure := s.failure.Load(); failure != nil && *failure != nil {
		return doing + "; the last attempt has failed: " + (*failure).Error()
	}
	return doing
}
