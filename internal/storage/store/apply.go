package store

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A machine is the part of the store that only Apply changes.
type machine struct {
	state   version.State
	recent  version.DayCounts // the samples since the last tick
	changes changes
	// begun is the last entry of which a part may show. Any goroutine may read it.
	begun atomic.Uint64
}

// A Result is the outcome of a command. It is the same on every replica.
type Result struct {
	// Refusals are for a command that had no verdict yet. A store that was mended from ahead may find others.
	Refusals []batch.Refusal
	// Stale says that the command had no effect, because a Sweep dropped series after it
	// was prepared. Prepare the batch again. A stale replacement still counts as an edit.
	Stale bool
}

// Apply carries out the command of the log's entry with the given index. Indexes must rise, and
// may skip. An empty command only moves Applied. Apply keeps none of cmd's memory, and waits
// while the memtables are full, or too many deletions wait to be purged. After an error, the same entry must be
// applied again before any other. A part of it may show meanwhile, which changes neither its effect nor its Result.
func (s *Store) Apply(ctx context.Context, index uint64, cmd []byte) (Result, error) {
	return s.applyEntry(ctx, index, cmd, nil)
}

func (s *Store) applyEntry(ctx context.Context, index uint64, cmd []byte, dropped *incomparable) (result Result, err error) {
	if err := s.awaitTombstoneRoom(ctx, cmd); err != nil {
		return Result{}, fmt.Errorf("entry %d: %w", index, err)
	}
	if err := s.enter(ctx); err != nil {
		return Result{}, err
	}
	defer s.applying.Unlock()
	if index <= s.machine.state.Index {
		return Result{}, fmt.Errorf("entry %d comes after entry %d", index, s.machine.state.Index)
	}
	s.machine.begun.Store(index)
	switch command.KindOf(cmd) {
	case command.None:
		s.advance(index)
	case command.Write, command.Replace, command.Accepted:
		result, err = s.applySamples(ctx, index, cmd, dropped)
	case command.Attach:
		err = s.applyAttachment(ctx, index, cmd)
	default:
		err = s.applyDecision(index, cmd)
	}
	if err != nil {
		return Result{}, fmt.Errorf("entry %d: %w", index, s.versions.Notice(err))
	}
	return result, nil
}

// enter takes s.applying, unless the store is closed.
func (s *Store) enter(ctx context.Context) error {
	if err := s.applying.Enter(ctx); err != nil {
		return err
	}
	err := s.versions.Err()
	if err != nil {
		s.applying.Unlock()
	}
	return err
}

// advance ends the application of an entry.
func (s *Store) advance(index uint64) {
	s.touch()
	s.machine.state.Index = index
	s.lastEdit.Store(s.machine.state.LastEdit)
	s.applied.Store(index)
}

// touch notes that the active memtable has something to be sealed.
func (s *Store) touch() {
	if m := s.versions.Current().Active; m.Changed.IsZero() {
		m.Changed = time.Now()
		s.jobs.ArmTimer()
	}
}

func (s *Store) applySamples(ctx context.Context, index uint64, cmd []byte, dropped *incomparable) (Result, error) {
	if err := s.makeRoom(ctx); err != nil && !s.overdraw(err) {
		return Result{}, err
	}
	w, err := s.newWriter()
	if err != nil {
		return Result{}, err
	}
	defer w.close()
	w.dropped = dropped
	result, err := w.apply(index, cmd)
	if err == nil {
		s.advance(index)
	}
	return result, err
}

// applyDecision applies a command without samples. One that removes something freezes the memtable,
// so it soon becomes durable, and the jobs may then take its bytes off the disk. It never waits.
func (s *Store) applyDecision(index uint64, cmd []byte) error {
	next, left := s.machine.state, version.Frozen{}
	next.Index = index
	if err := decide(&next, cmd, &left); err != nil {
		return err
	}
	if left.Tombstone != nil {
		s.machine.changes.note(index, left.Tombstone.Times)
		s.recentEdits.add(pastDeletion(left.Tombstone))
	}
	left.Removes = next.Removed == index || left.Dropped.Bitmap != nil
	if left.Dropped.Bitmap != nil {
		s.cache.drop(s.versions.Current().GenerationAt(&next), left.Dropped)
	}
	s.machine.state = next
	if left.Removes {
		s.freeze(left)
		return nil
	}
	s.versions.Publish(func(v *version.View) { v.Latest = next })
	s.advance(index)
	return nil
}

// decide changes s by the command at s.Index, and sets in left what the command removes.
func decide(s *version.State, cmd []byte, left *version.Frozen) error {
	switch kind := command.KindOf(cmd); kind {
	case command.Delete, command.Cut:
		if s.DeletionsEnd = s.DeletedThrough() + 1; kind == command.Delete {
			s.DeletionsEnd = s.Index + 1
		}
		s.LastEdit, s.Removed = s.Index, s.Index
		t, err := newTombstone(s, cmd)
		if left.Tombstone = t; err == nil && t.Cut != nil {
			s.Cut = version.LastCut{Index: s.Index, Modulus: t.Cut.Kept.Modulus, Note: t.Cut.Note}
		}
		return err

	case command.Cutoff:
		t, err := command.Integer(cmd)
		t = min(max(t, s.Purged), series.MaxTime)
		if t < s.Cutoff {
			s.Retreat = s.Index
			s.FormerCutoff = max(s.FormerCutoff, s.Cutoff)
		}
		s.Cutoff = t
		return err

	case command.Purge:
		t, err := command.Integer(cmd)
		t = min(t, s.Cutoff)
		if t > s.Purged {
			s.DeletionsEnd = s.DeletedThrough() + 1
			s.Purged, s.Removed = t, s.Index
		}
		return err

	case command.Mark:
		_, numbers, err := command.Numbers(cmd)
		s.MarkIndex, s.Marked = s.Index, version.NumberSet{Bitmap: numbers}
		return err

	case command.Drop:
		markIndex, numbers, err := command.Numbers(cmd)
		if err != nil || markIndex != s.MarkIndex || s.Marked.Bitmap == nil {
			return err
		}
		if dropped := roaring64.And(numbers, s.Marked.Bitmap); !dropped.IsEmpty() {
			left.Dropped = version.NumberSet{Bitmap: dropped}
			s.Generation++
		}
		s.Marked = version.NumberSet{}
		return nil

	case command.Swept:
		index, err := command.Integer(cmd)
		s.Swept, s.Marked = max(s.Swept, uint64(index)), version.NumberSet{}
		return err

	case command.Withdraw:
		return withdraw(s, cmd)

	case command.Loss:
		return noteLoss(s, cmd)

	case command.Refused: // which only the logs of fd531f7c have
		return nil

	default:
		return fmt.Errorf("%w: kind %d", command.ErrMalformed, kind)
	}
}

// maxReplayCost bounds the time that it takes to apply a memtable's commands again after a
// crash, for each of the replayWorkers. The unit is a live sample, which takes about 50 ns.
const maxReplayCost = 112 << 20

// makeRoom freezes the active memtable if it is full, and waits until the memtables fit their memory.
func (s *Store) makeRoom(ctx context.Context) error {
	v := s.versions.Current()
	m := v.Active
	if s.sealed.presence.bytes.Load() > 0 && s.memory.indexBytes(v) > s.versions.Budget.Indexes() {
		s.sealed.forgetPresence()
	}
	b := s.versions.Budget
	full := s.memory.isFull(v) || m.ReplayCost+m.Samples.Moved()/samplesPerCost > maxReplayCost*int64(replayWorkers(b)) ||
		m.Series.Len() >= b.FreshSeries() || m.Samples.Crowded() || m.Stubs >= maxAttached
	if full {
		if err := s.jobs.AwaitSeals(ctx, (*version.View).MaySealMore); err != nil {
			return err
		}
		if m.Days.Scattered() {
			s.jobs.NoteScattered()
		}
		s.freeze(version.Frozen{})
	}
	return s.jobs.AwaitSeals(ctx, func(v *version.View) bool {
		_, count := v.CountFrozen()
		return count == 0 || count < version.MaxFrozen && s.memory.admits(v, s.jobs.SealProgress())
	})
}

// freeze starts a new memtable, and has the active one sealed with what its last command has left.
func (s *Store) freeze(f version.Frozen) {
	state := &s.machine.state
	f.Memtable, f.End = s.versions.Current().Active, s.versions.Current().FrozenCopy(*state)
	s.versions.Publish(func(v *version.View) {
		v.Frozen = append(slices.Clip(v.Frozen), &f)
		v.Active, v.Latest = version.NewMemtable(*state, f.Samples.Successor()), f.End
	})
	s.lastEdit.Store(state.LastEdit)
	s.applied.Store(state.Index)
	s.jobs.Review()
}

// Flush makes Durable reach what Applied was at the call.
func (s *Store) Flush(ctx context.Context) error {
	if err := s.enter(ctx); err != nil {
		return err
	}
	var err error
	if !s.versions.Current().Active.Changed.IsZero() {
		err = s.jobs.AwaitSeals(ctx, (*version.View).MaySealMore)
		if err == nil {
			s.freeze(version.Frozen{})
		}
	}
	waiting := s.versions.Current().Frozen
	s.applying.Unlock()
	if err != nil || len(waiting) == 0 {
		return err
	}
	last := waiting[len(waiting)-1]
	return s.jobs.AwaitSeals(ctx, func(v *version.View) bool { return !slices.Contains(v.Frozen, last) })
}
