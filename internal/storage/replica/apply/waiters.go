package apply

import (
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

var errRefilled = fault.New(fault.Unavailable, "the replica's store was refilled while it saved the write")

// An Outcome is what became of a proposed entry.
type Outcome struct {
	// Err says that nobody knows, and Replaced that another leader's entry has its place.
	Err      error
	Replaced bool
	// Otherwise the store has applied it.
	store.Result
}

// A waiter is the proposer of the entry at a position.
type waiter struct {
	position raft.Position
	tell     func(Outcome)
}

// waiters are in the order of their indexes.
type waiters []waiter

// Expect has tell called once, with the outcome of an entry that was just appended, unless Run ends first.
// tell must not block. Only the log's goroutine may call Expect, IsExpecting and RefuseReplaced.
func (a *Applier) Expect(position raft.Position, tell func(Outcome)) {
	a.waiting = append(a.waiting, waiter{position, tell})
}

// IsExpecting reports whether such an entry has yet to be handed over.
func (a *Applier) IsExpecting() bool { return len(a.waiting) > 0 }

// RefuseReplaced answers the proposers whose entries can no longer be committed, because a later leader's are.
// The other entries of a deposed leader may still be saved, so their proposers go on waiting.
func (a *Applier) RefuseReplaced(commit raft.Position) {
	a.waiting = slices.DeleteFunc(a.waiting, func(w waiter) bool {
		replaced := w.position.Index > commit.Index && w.position.Term < commit.Term
		if replaced {
			w.tell(Outcome{Replaced: true})
		}
		return replaced
	})
}

// takeThrough removes the waiters up to an index, and returns them.
func (ws *waiters) takeThrough(index uint64) waiters {
	count := 0
	for count < len(*ws) && (*ws)[count].position.Index <= index {
		count++
	}
	taken := (*ws)[:count:count]
	*ws = (*ws)[count:]
	return taken
}

// answer tells the waiters up to an entry that has been applied.
func (ws waiters) answer(entry raft.Position, applied Outcome) {
	for _, w := range ws {
		switch {
		case w.position.Index < entry.Index: // a refill has passed over it, so nobody knows whose entry that was
			w.tell(Outcome{Err: errRefilled})
		case w.position != entry:
			w.tell(Outcome{Replaced: true})
		default:
			w.tell(applied)
		}
	}
}

func (ws waiters) fail(err error) {
	for _, w := range ws {
		w.tell(Outcome{Err: err})
	}
}
