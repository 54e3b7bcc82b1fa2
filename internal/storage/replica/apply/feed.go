package apply

import "kestrelgrid.example/sluice/internal/storage/replica/raft"

// Entries are those of a log after Base.
type Entries interface {
	Base() uint64
	Commit() uint64
	// Needed returns the index that a refill must reach, or 0.
	Needed() uint64
	// Damaged returns a committed entry that cannot be read, or 0.
	Damaged() uint64
	// Read returns a batch from first to last, or none if first cannot be read.
	Read(first, last uint64) []raft.Entry
}

// Fed returns the last index that was handed over.
func (a *Applier) Fed() uint64 { return a.fed }

// Feed hands over the next committed entries, or a refill if the log cannot supply them. It never waits.
// It reports whether a proposer waits for any of those entries.
func (a *Applier) Feed(log Entries) (isAwaited bool) {
	for a.pending.Load() < MaxTasks {
		idle := !a.IsBusy()
		if idle {
			a.fed = a.cfg.Store.Load().Applied() // a refill may have moved it either way
			a.waiting.takeThrough(a.fed).fail(errRefilled)
		}
		needed, isNextDamaged := log.Needed(), log.Damaged() == a.fed+1
		if isNextDamaged {
			needed = max(needed, a.fed+1)
			a.unreadable.Store(a.fed + 1)
		}
		if idle && needed <= a.fed && a.needsCopy.Swap(false) {
			a.hand(task{needed: a.fed})
			break
		}
		// What the log has comes first. Reads wait for that, and a refill may wait for room.
		commit := log.Commit()
		if a.fed >= commit || a.fed < log.Base() || isNextDamaged {
			if needed > a.fed && idle {
				a.hand(task{needed: needed})
			}
			break
		}
		entries := log.Read(a.fed+1, commit)
		if len(entries) == 0 {
			break
		}
		a.unreadable.Store(0)
		a.fed += uint64(len(entries))
		waiters := a.waiting.takeThrough(a.fed)
		isAwaited = isAwaited || len(waiters) > 0
		a.hand(task{entries: entries, waiters: waiters})
	}
	return isAwaited
}

func (a *Applier) hand(t task) {
	a.pending.Add(1)
	a.tasks <- t
}
