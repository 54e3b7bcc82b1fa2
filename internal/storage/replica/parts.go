package replica

import (
	"context"
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/model/daily"
	"kestrelgrid.example/sluice/internal/storage/replica/apply"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/mend"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/recovery"
	"kestrelgrid.example/sluice/internal/storage/replica/refill"
	"kestrelgrid.example/sluice/internal/storage/replica/scrub"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// stepTimeout is how long a replica waits to apply an entry that its peer has, before it says that it is behind.
const stepTimeout = time.Second

// parts look after a session's store. None of them knows the session, the log or the Raft node.
type parts struct {
	store    *datadir.Store
	applier  *apply.Applier
	refiller *refill.Refiller
	lender   *refill.Lender
	mender   *mend.Mender
	supplier *mend.Supplier
	scrubber *scrub.Files
	comparer *scrub.Comparer
}

// newParts makes a session's parts, and joins them to each other. It opens nothing.
func newParts(s *session) (p parts) {
	p.store = newStore(s)
	p.scrubber = scrub.NewFiles(p.store, s.cfg.Log, func() func() { return s.watchStore(scrubStuckAfter) }, func() {
		s.checked.Store(new(s.cfg.now()))
		s.dir.RetryRemovals()
		if proof, _ := vouchFor(s, inventory{Damaged: recovery.ReadDamaged(s.dir)}); proof == datadir.AllHeld { // or else after a later pass
			s.dir.Discard(datadir.DamagedDir)
		}
	})
	p.comparer = &scrub.Comparer{
		Store: p.store, Peers: storePeers{s.peers}, Ledger: s.cfg.Ledger, Log: s.cfg.Log,
		StoreAt: s.storeAt, CountLosses: s.countLosses,
		CheckReady: func() error {
			if !s.isReady() {
				return s.notReady()
			}
			return nil
		},
	}
	p.mender, p.supplier = newMending(s, p.store)
	p.refiller, p.lender = newRefilling(s, p.store)
	p.applier = apply.New(apply.Config{
		Store: p.store, Refiller: p.refiller, Log: s.cfg.Log, IsReady: s.isReady,
		OnChange: func() {
			s.Notify()
			s.Wake()
		},
		HasMissedLoss: s.hasMissedLoss, OnApplied: s.cfg.OnWrite,
	})
	return p
}

func newStore(s *session) *datadir.Store {
	cfg, owner := &s.cfg, &s.storeOwner // the store may outlast this session
	return &datadir.Store{
		Dir: s.dir, Identity: identity(cfg.Nodes.Snapshot(), cfg.Self), OnCorrupt: s.noteDamage,
		Options: store.Options{
			FS: cfg.fs, Memory: cfg.Memory - logMemory(cfg.Memory), Ledger: cfg.Ledger, Log: cfg.Log,
			DailyJobs: func() []daily.Job { return cfg.Nodes.Snapshot().DailyJobs(cfg.now()) },
			OnDurable: func() { owner.Load().Wake() }, Replicated: func() uint64 { return owner.Load().replicated() },
			KeepWarm: true, Archive: cfg.Archive,
			OnDamage: func(error) {
				s := owner.Load()
				s.damages.Add(1) // the store has logged it
				s.mender.Notice()
				s.Wake()
			},
		},
	}
}

func newMending(s *session, held *datadir.Store) (*mend.Mender, *mend.Supplier) {
	setAside := mend.NewSetAsideStores(s.Ctx, held, func() *raft.Status { return &s.view.Load().Status })
	mender := mend.New(mend.Config{
		Store: held, Ledger: s.cfg.Ledger, Log: s.cfg.Log, PageBytes: s.cfg.limits.batchBytes,
		Guard:   func(attempt func(context.Context) error) error { return s.borrowers.run(&s.borrowers.mend, attempt) },
		HasLost: func() bool { return s.countLosses() > 0 },
		OnAttempt: func(err error) {
			if err != nil {
				s.applier.SetNeedsCopy(errors.Is(err, store.ErrOutOfStep) || s.salvager.hasToBeCopied())
			}
			s.Wake()
		},
		Sources: func() (sources []repair.Peer) {
			for _, slot := range raft.Peers(s.self) {
				sources = append(sources, s.mendSource(slot))
			}
			return sources
		},
		Reserves: func(ctx context.Context) []repair.Peer {
			reserves := append(setAside.Sources(s.countLosses()), s.guests.mendSources(ctx, s.peers, s.countLosses())...)
			for _, slot := range raft.Peers(s.self) {
				stores, _ := s.mendSource(slot).SetAside(ctx) // the next attempt asks again
				reserves = append(reserves, stores...)
			}
			return reserves
		},
	})
	return mender, &mend.Supplier{
		Ledger: s.cfg.Ledger, PageBytes: s.cfg.limits.batchBytes, StoreAt: s.storeAt,
		CountLosses: s.countLosses, SetAside: setAside,
	}
}

func (s *session) mendSource(slot int) mend.Source {
	return mend.Source{Peers: storePeers{s.peers}, Slot: slot, Fetched: &s.fetchedBytes, Losses: s.countLosses(), CommitOf: s.messenger.askCommit}
}

func newRefilling(s *session, held *datadir.Store) (*refill.Refiller, *refill.Lender) {
	refiller := refill.New(refill.Config{
		Store: held, Peers: storePeers{s.peers}, Ledger: s.cfg.Ledger, Log: s.cfg.Log,
		BatchBytes: s.cfg.limits.batchBytes, Fetched: &s.fetchedBytes, Random: s.cfg.random,
		Guard:      func(attempt func(context.Context) error) error { return s.borrowers.run(&s.borrowers.refill, attempt) },
		Replicated: s.replicated,
		IsHeld:     func(ctx context.Context, folder string, source int) bool { return isHeldByPeer(ctx, s, folder, source) },
		IsUrgent:   func() bool { return !s.view.Load().peersSuffice },
		OnCopied:   s.nameCopy,
		OnReplaced: func(err error) {
			if err == nil { // an empty store has no name yet
				err = s.nameStore(s.view.Load().History)
			}
			if err != nil {
				s.End(err)
				return
			}
			s.mender.Notice() // damage that the store reported as it opened may have been looked for in the old one
			s.scrubber.Hurry()
			s.Wake()
		},
	})
	return refiller, &refill.Lender{
		Store: held, Ledger: s.cfg.Ledger, BatchBytes: s.cfg.limits.batchBytes, HasLost: s.hasHadLoss,
		HasLostLog: func() bool { v := s.view.Load(); return v.Lost || v.isSeeding }, Scrub: func() { s.scrubber.Hurry() },
	}
}

// replicated returns the last entry that both peers are known to have. Only a later one can be missing from what they supply.
func (s *session) replicated() uint64 {
	if v := s.view.Load(); v != nil {
		return v.bothCommit
	}
	return 0
}

// storeAt waits briefly until the store has applied an entry, unless it is stuck. It returns the store either way.
func (s *session) storeAt(ctx context.Context, index uint64) *store.Store {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_ = s.Await(ctx, func() bool {
		return s.store.Load().Applied() >= index || s.applier.Failure() != nil
	})
	return s.store.Load()
}

func newRecovery(s *session) (*recovery.MapSync, *recovery.StandIn) {
	cfg := recovery.Config{
		Loop: s.Loop, Node: s.node, Shard: s.cfg.Self.Shard, Seat: s.self, AskMap: s.cfg.Placers.Do, Occupant: s.peers.node,
		IsAway:                func(seat int) bool { return s.contacts[seat].isAway() },
		WantsNews:             func() bool { return s.guests.isUnseated(s.self) || s.cfg.Placers.IsShutOut() },
		OnOverriddenElsewhere: func() { s.End(errOverriddenElsewhere) }, WantsUpgrade: s.mayUpgrade, StopCopying: s.borrowers.stop,
		OnRow: s.notaries.Hear, OverriddenAt: s.cfg.Placers.OverriddenAt,
	}
	mapSync := recovery.NewMapSync(cfg)
	return mapSync, &recovery.StandIn{
		Config: cfg, Map: mapSync, Network: s.cfg.Network, Random: s.cfg.random,
		HasSites:     func() bool { return len(s.cfg.Nodes.Snapshot().Sites) > 0 },
		Called:       func(seat int) (time.Time, bool) { return s.contacts[seat].called, s.contacts[seat].calling },
		IsUnanswered: func(seat int) bool { return s.contacts[seat].unanswered },
		Hurry:        func(seat int) { s.contacts[seat].endPause() },
	}
}
