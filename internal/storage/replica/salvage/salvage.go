// Package salvage makes a whole store of a damaged one, when no replica can read some of its data.
//
// One replica, the seed, does that alone, and the others copy the result. The log holds writes and not their outcomes,
// so a store that had dropped a sample would save the next value for its time, which was refused. So the seed first
// applies all of its log, without each sample that it cannot compare, and makes that durable. Only then does it drop
// what it cannot read.
package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// Config is what a salvage needs.
type Config struct {
	// Store must be changed by nothing else: no applier or mender may run.
	Store *store.Store
	// Peers are the stores of the same history that are not given up. There may be none. They must not go on meanwhile.
	Peers []store.Peer
	// Read returns a batch of the log's entries from first to last, or none if the log has lost the first.
	Read func(ctx context.Context, first, last uint64) ([]raft.Entry, error)
	// Through is the log's last entry, which is not read. It records the loss, as of the time At in milliseconds.
	Through uint64
	At      int64
	// Committed is the last entry that was known to be committed, or 0 if all before Through were. The later ones are
	// applied too. But the shard may have saved others at their indexes, of which a mend must not bring anything.
	Committed uint64

	Ledger *flow.Ledger
	Log    *slog.Logger
	// PageBytes is how much a peer is asked for at once.
	PageBytes int
}

// Run returns nil once the store is durable through the last entry, and knows of no damage. It fails if a peer does not
// answer or the disk is full. After that, or a crash at any point, Run goes on from where it was.
func Run(ctx context.Context, cfg Config) error {
	memory, err := cfg.Ledger.Await(ctx, flow.Background, cfg.Store.MendBytes()+3*int64(cfg.PageBytes))
	if err != nil {
		return err
	}
	defer memory.Release()
	s := &seed{Config: cfg, last: cfg.Through - 1}
	s.Committed = cmp.Or(s.Committed, s.last)
	if s.Store.Applied() < s.Through {
		if err := s.finishLog(ctx); err != nil {
			return err
		}
		if _, err := s.Store.Apply(ctx, s.Through, store.LossCommand(s.At)); err != nil {
			return err
		}
	}
	if err := s.Store.Flush(ctx); err != nil {
		return err
	}
	return s.mend(ctx, store.MendOptions{AcceptLoss: true, GiveUpKeys: true})
}

type seed struct {
	Config
	// last is the last entry before the loss.
	last uint64
	// unmendable counts the files that were still damaged after the last mend.
	unmendable       int
	hasGivenUpWrites bool
}

// finishLog makes the store durable through the last entry before the loss.
func (s *seed) finishLog(ctx context.Context) error {
	if err := s.Store.UndoMendsAhead(ctx, s.Committed); err != nil {
		return err
	}
	if err := s.mendNewDamage(ctx); err != nil {
		return err
	}
	for next := s.Store.Applied() + 1; next <= s.last; next = s.Store.Applied() + 1 {
		entries, err := s.Read(ctx, next, s.last)
		if err != nil {
			return err
		}
		if len(entries) == 0 { // it may have named new series, by whose numbers later writes would go
			if err := s.giveUpWrites(ctx, fmt.Errorf("the log has lost entry %d", next)); err != nil {
				return err
			}
			entries = []raft.Entry{{Position: raft.Position{Index: next}}}
		}
		for _, e := range entries {
			if err := s.apply(ctx, e); err != nil {
				return err
			}
		}
	}
	flush := func() error { return s.Store.Flush(ctx) }
	return s.overcomeDamage(ctx, flush, flush)
}

func (s *seed) apply(ctx context.Context, e raft.Entry) error {
	if e.Kind != raft.Command {
		e.Data = nil
	}
	return s.overcomeDamage(ctx, func() error {
		_, err := s.Store.Apply(ctx, e.Index, e.Data)
		return err
	}, func() error { return s.Store.ApplyComparable(ctx, e.Index, e.Data) })
}

// overcomeDamage runs step. If damage is in its way, it tries each remedy in turn, the least costly first:
// a mend, the lossy form of the step, and giving up the damage itself with the writes that are left in the log.
func (s *seed) overcomeDamage(ctx context.Context, step, lossy func() error) error {
	if err := step(); !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	if err := s.mendNewDamage(ctx); err != nil {
		return err
	}
	err := lossy()
	if !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	if err := s.mendNewDamage(ctx); err != nil { // which also fails if a peer has gone meanwhile
		return err
	}
	if err = lossy(); !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	// Keys are lost, or more deletions wait for the damaged segments than the store can hold.
	if err := s.giveUpWrites(ctx, err); err != nil {
		return err
	}
	if err := s.mend(ctx, store.MendOptions{AcceptLoss: true, GiveUpKeys: true}); err != nil {
		return err
	}
	return lossy()
}

func (s *seed) giveUpWrites(ctx context.Context, cause error) error {
	if s.hasGivenUpWrites {
		return nil
	}
	s.hasGivenUpWrites = true
	// A crash would cost those that are not durable too.
	if err := s.Store.Flush(ctx); err != nil && !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	s.Log.Warn("the writes that are left in the log are given up for good", "entries", s.last-s.Store.Applied(), "error", cause)
	return s.Store.GiveUpPreparedWrites(ctx)
}

// mendNewDamage takes what the peers can supply, unless the store has found no damage since it last did.
// It is no failure that they lack something.
func (s *seed) mendNewDamage(ctx context.Context) error {
	if s.Store.Stats().DamagedFiles == s.unmendable {
		return nil
	}
	err := s.mend(ctx, store.MendOptions{})
	if _, isAway := errors.AsType[*awayError](err); isAway || errors.Is(err, store.ErrFull) || ctx.Err() != nil {
		return err
	}
	return nil
}

func (s *seed) mend(ctx context.Context, opts store.MendOptions) error {
	losses := s.Store.Losses().Count
	if s.Store.Applied() >= s.Through {
		losses--
	}
	all := &attempt{committed: s.Committed, hadLosses: losses > 0}
	for _, peer := range s.Peers {
		opts.Peers = append(opts.Peers, frozenPeer{peer, all})
	}
	opts.PageBytes, opts.HasLost = s.PageBytes, func() bool { return all.hadLosses }
	err := s.Store.Mend(ctx, opts)
	s.unmendable = s.Store.Stats().DamagedFiles
	if err != nil && all.away != nil {
		return all.away
	}
	return err
}
