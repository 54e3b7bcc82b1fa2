// Package salvage makes a whole store of a damaged one, when no replica can read some of its data.
//
// One replica, the seed, does that alone, and the others copy the result. A log from before version 5 holds writes and
// not their outcomes, so a store that had dropped a sample would save the next value for its time, which was refused.
// So the seed first applies all of its log, without each sample that may have been refused, and makes that durable.
// Only then does it drop what it cannot read.
//
// For example, one chunk is unreadable on all three replicas, and the operator overrides. The seed calls [Run], which
// logs the range that it drops. After a crash, Run goes on from where it was.
package salvage

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// Config is what a salvage needs.
type Config struct {
	// Store must be changed by nothing else: no applier or mender may run.
	Store *store.Store
	// Peers are the stores of the same history that are not given up. There may be none. They must not go on meanwhile.
	// One that has missed any of the EarlierLosses must be out of step with each Want that has a Durable.
	Peers []repair.Peer
	// Read returns a batch of the log's entries from first to last, or none if the log has lost the first.
	Read func(ctx context.Context, first, last uint64) ([]raft.Entry, error)
	// Through is the log's last entry, which is not read. It records the loss, as of the time At in milliseconds.
	Through uint64
	At      int64
	// Committed is the last entry that was known to be committed, or 0 if all before Through were. The later ones are
	// applied too. But the shard may have saved others at their indexes, of which a mend must not bring anything.
	Committed uint64
	// JudgedFrom is a term of version 5 among the entries that were trimmed, or 0.
	JudgedFrom uint64

	Ledger *flow.Ledger
	Log    *slog.Logger
	// PageBytes is how much a peer is asked for at once.
	PageBytes int
}

// EarlierLosses returns how often the shard has given up damaged samples before this salvage.
// An attempt that has failed may already have added this one to the store's count.
func (c *Config) EarlierLosses() uint64 {
	count := c.Store.Losses().Count
	if c.Store.Applied() >= c.Through {
		count--
	}
	return count
}

// Run returns nil once the store is durable through the last entry, and knows of no damage. It fails if a peer does not
// answer or the disk is full. After that, or a crash at any point, Run goes on from where it was.
func Run(ctx context.Context, cfg Config) error {
	memory, err := cfg.Ledger.Await(ctx, flow.Background, cfg.Store.Repair.MendBytes()+3*int64(cfg.PageBytes))
	if err != nil {
		return err
	}
	defer memory.Release()
	s := &seed{Config: cfg, last: cfg.Through - 1, tail: tail{judgedFrom: cfg.JudgedFrom}}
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
	return s.mend(ctx, repair.MendOptions{AcceptLoss: true, GiveUpKeys: true})
}

type seed struct {
	Config
	// last is the last entry before the loss.
	last uint64
	tail tail
	// unmendable counts the files that were still damaged after the last mend.
	unmendable       int
	hasGivenUpWrites bool
}

// finishLog makes the store durable through the last entry before the loss.
func (s *seed) finishLog(ctx context.Context) error {
	if err := s.visitTail(ctx, func(e raft.Entry, _ bool) error { return s.tail.note(e) }); err != nil {
		return err
	}
	undo := func() error { return s.Store.Repair.UndoMendsAhead(ctx, s.Committed) }
	if err := s.overcomeDamage(ctx, undo, undo); err != nil {
		return err
	}
	if err := s.mendWhatCanBe(ctx, repair.MendOptions{}); err != nil {
		return err
	}
	if err := s.visitTail(ctx, func(e raft.Entry, isLost bool) error { return s.apply(ctx, e, isLost) }); err != nil {
		return err
	}
	flush := func() error { return s.Store.Flush(ctx) }
	return s.overcomeDamage(ctx, flush, flush)
}

// visitTail visits the entries that the store has not applied. Only a command has Data.
func (s *seed) visitTail(ctx context.Context, visit func(e raft.Entry, isLost bool) error) error {
	for next := s.Store.Applied() + 1; next <= s.last; {
		entries, err := s.Read(ctx, next, s.last)
		if err != nil {
			return err
		}
		isLost := len(entries) == 0
		if isLost {
			entries = []raft.Entry{{Position: raft.Position{Index: next}}}
		}
		for _, e := range entries {
			if next = e.Index + 1; e.Kind != raft.Command {
				e.Data = nil
			}
			if err := visit(e, isLost); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *seed) apply(ctx context.Context, e raft.Entry, isLost bool) error {
	if isLost {
		s.Log.Warn("an entry that the log has lost is given up for good", "index", e.Index)
		if err := cmp.Or(s.giveUpUncertainWrites(ctx), s.Store.NoteLostEntry(ctx)); err != nil {
			return err
		}
	}
	h := s.tail.hindsight(e)
	return s.overcomeDamage(ctx,
		func() error { return s.Store.ApplyAlone(ctx, e.Index, e.Data, h) },
		func() error { return s.Store.ApplyPastDamage(ctx, e.Index, e.Data, h) })
}

// overcomeDamage runs step. While damage is in its way, it tries a remedy and then the step's lossy form, the least costly remedy first.
func (s *seed) overcomeDamage(ctx context.Context, step, lossy func() error) error {
	err := step()
	// The second mend is for what only the lossy form has come upon.
	for _, remedy := range []func(context.Context) error{s.mendNewDamage, s.mendNewDamage, s.giveUpKeys, s.giveUpSamples} {
		if !errors.Is(err, store.ErrCorrupt) {
			break
		}
		if err := remedy(ctx); err != nil {
			return err
		}
		err = lossy()
	}
	return err
}

func (s *seed) giveUpKeys(ctx context.Context) error {
	return s.mendWhatCanBe(ctx, repair.MendOptions{GiveUpKeys: true})
}

// giveUpSamples is needed before the log's end if more deletions wait for the damaged segments than the store can hold.
func (s *seed) giveUpSamples(ctx context.Context) error {
	if err := s.giveUpUncertainWrites(ctx); err != nil {
		return err
	}
	return s.mend(ctx, repair.MendOptions{AcceptLoss: true, GiveUpKeys: true})
}

// giveUpUncertainWrites comes before a loss of samples. It ends the log's writes if some are from before version 5,
// and so may have been refused for a sample that is lost.
func (s *seed) giveUpUncertainWrites(ctx context.Context) error {
	if s.hasGivenUpWrites || s.tail.lastWrite <= s.Store.Applied() {
		return nil
	}
	s.hasGivenUpWrites = true
	// A crash would cost those that are not durable too.
	if err := s.Store.Flush(ctx); err != nil && !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	s.Log.Warn("the writes that are left in the log are given up for good", "entries", s.last-s.Store.Applied())
	return s.Store.GiveUpPreparedWrites(ctx)
}

// mendNewDamage takes what the peers can supply, unless the store has found no damage since it last did.
func (s *seed) mendNewDamage(ctx context.Context) error {
	if s.Store.Stats().DamagedFiles == s.unmendable {
		return nil
	}
	return s.mendWhatCanBe(ctx, repair.MendOptions{})
}

// mendWhatCanBe does not fail for what the peers lack.
func (s *seed) mendWhatCanBe(ctx context.Context, opts repair.MendOptions) error {
	err := s.mend(ctx, opts)
	if _, isAway := errors.AsType[*awayError](err); isAway || errors.Is(err, store.ErrFull) || ctx.Err() != nil {
		return err
	}
	return nil
}

func (s *seed) mend(ctx context.Context, opts repair.MendOptions) error {
	all := &attempt{committed: s.Committed, last: s.last, losses: s.EarlierLosses()}
	for _, peer := range s.Peers {
		opts.Peers = append(opts.Peers, frozenPeer{peer, all})
	}
	opts.PageBytes, opts.HasLost = s.PageBytes, func() bool { return all.losses > 0 }
	err := s.Store.Repair.Mend(ctx, opts)
	s.unmendable = s.Store.Stats().DamagedFiles
	if err != nil && all.away != nil {
		return all.away
	}
	return err
}
