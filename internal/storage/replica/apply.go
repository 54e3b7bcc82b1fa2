package replica

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

const (
	// maxTasks lets the applier go on with a second batch while the loop syncs.
	maxTasks = 2
	// applyPause is the time before an entry that could not be applied is tried again.
	applyPause = 500 * time.Millisecond
	// mendTimeout is how long an entry waits for the damage in its way to be mended, before the store is refilled.
	mendTimeout = 2 * time.Minute
)

var errMended = fault.New(fault.Unavailable, "the replica's store was mended while it saved the write")

// A task is a batch of committed entries to apply, or else a refill.
type task struct {
	entries []raft.Entry
	// proposals are those of this replica's whose indexes are among the entries.
	proposals []*proposal
	// needed is the index that a refill must reach.
	needed uint64
}

// applier is the state of the goroutine that changes the store.
type applier struct {
	tasks chan task
	// pending counts the tasks that are not finished.
	pending atomic.Int32
	// failure is why the store cannot go on, if it cannot.
	failure atomic.Pointer[error]
	// fed is the last index that was handed over. It belongs to the loop.
	fed      uint64
	borrower borrower
	unlogged unlogged
	// These belong to the applier's goroutine.
	refiller refiller
	ahead    lookahead
}

// feedApplier hands over the next committed entries, or a refill if the log cannot supply them.
func (s *session) feedApplier() {
	a := &s.applier
	for a.pending.Load() < maxTasks {
		idle := a.pending.Load() == 0
		if idle {
			a.fed = s.store.Load().Applied() // a refill may have moved it either way
			for _, p := range s.rounds.takeThrough(a.fed) {
				p.done <- result{err: errRefilled}
			}
		}
		needed := s.node.Needed()
		if s.trimming.damaged == a.fed+1 {
			needed = max(needed, s.trimming.damaged)
		}
		if idle && needed <= a.fed && s.mending.needsCopy.Swap(false) {
			a.pending.Add(1)
			a.tasks <- task{needed: a.fed}
			return
		}
		// What the log has comes first. Reads wait for that, and a refill may wait for room.
		commit := s.node.Status().Commit.Index
		if a.fed >= commit || a.fed < s.node.Base() || s.trimming.damaged == a.fed+1 {
			if needed > a.fed && idle {
				a.pending.Add(1)
				a.tasks <- task{needed: needed}
			}
			return
		}
		entries := s.read(a.fed+1, commit)
		if len(entries) == 0 {
			return
		}
		a.fed += uint64(len(entries))
		proposals := s.rounds.takeThrough(a.fed)
		if leader := s.node.Leader(); len(proposals) > 0 && leader != s.self && leader != raft.None {
			s.node.Greet(leader) // to hear that it knows of the commit too
		}
		a.pending.Add(1)
		a.tasks <- task{entries: entries, proposals: proposals}
	}
}

// takeThrough removes the waiting proposals up to an index, and returns them.
func (r *rounds) takeThrough(index uint64) []*proposal {
	count := 0
	for count < len(r.waiting) && r.waiting[count].position.Index <= index {
		count++
	}
	if count == 0 {
		return nil
	}
	taken := r.waiting[:count:count]
	r.waiting = slices.Clone(r.waiting[count:])
	return taken
}

// applyTasks is the applier's goroutine.
func (s *session) applyTasks() {
	for {
		t, err := receive(s.ctx, s, s.applier.tasks)
		if err != nil {
			return
		}
		if t.needed > 0 {
			s.refill(t.needed)
		}
		s.applyBatch(t)
		s.dropNeedlessCopy()
		s.applier.pending.Add(-1)
		s.changed.fire()
		s.wakeLoop()
	}
}

func (s *session) applyBatch(t task) {
	for _, e := range t.entries {
		// After a refill the store may be past the batch, or before it.
		if e.Index != s.store.Load().Applied()+1 {
			continue
		}
		began := time.Now()
		outcome, ok := s.apply(e)
		for ok && len(t.proposals) > 0 && t.proposals[0].position.Index <= e.Index {
			switch p := t.proposals[0]; {
			case p.position.Index < e.Index: // a refill has passed over it, so nobody knows whose entry that was
				p.done <- result{err: errRefilled}
			case p.position != e.Position:
				p.done <- result{outcome: wire.NotLeader} // another leader's entry has its place
			case outcome.Unsure:
				p.done <- result{err: errMended}
			default:
				p.done <- result{
					outcome: wire.Saved, Result: outcome, position: e.Position, cutoff: s.store.Load().Cutoff(), took: time.Since(began),
				}
			}
			t.proposals = t.proposals[1:]
		}
	}
	for _, p := range t.proposals {
		p.done <- result{err: errRefilled}
	}
}

// apply applies one entry, however long that takes. It gives up if the session ends, or the store is refilled instead.
func (s *session) apply(e raft.Entry) (_ store.Result, ok bool) {
	if s.hasMissedLoss(e) {
		s.refill(e.Index)
		return store.Result{}, false
	}
	var failingSince time.Time
	for {
		refused, err := s.refusedAhead(e.Index)
		if err != nil {
			return store.Result{}, false
		}
		target := s.store.Load()
		cutoff, purged := target.Cutoff(), target.Purged()
		outcome, err := target.ApplyWithout(s.ctx, e.Index, e.Data, refused)
		if err == nil {
			s.applier.failure.Store(nil)
			s.noteRefused(e, outcome)
			s.logRetention(target, cutoff, purged)
			return outcome, true
		}
		if failingSince.IsZero() && s.ctx.Err() == nil {
			failingSince = time.Now()
			s.cfg.Log.Error("the store cannot apply an entry, and will try again", "index", e.Index, "error", err)
		}
		s.applier.failure.Store(&err)
		s.changed.fire()
		s.wakeLoop()
		if !timing.Sleep(s.ctx, applyPause) {
			return store.Result{}, false
		}
		hopeless := s.mending.needsCopy.Swap(false) || time.Since(failingSince) > mendTimeout
		if errors.Is(err, store.ErrCorrupt) && hopeless {
			s.refill(e.Index)
			return store.Result{}, false
		}
	}
}
