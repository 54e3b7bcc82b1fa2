package intent

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	// maxOpen bounds the intents of a shard. Beyond it, the oldest lapses.
	maxOpen = 1024
	// renewal is how long an intent lasts after a call has named it. A server gives up on a call before that.
	renewal = 20 * time.Second
)

// A Term is one time in the lead. An override gives the numbers of terms out again, so it includes the log's history.
type Term struct{ Number, History uint64 }

// A Book has the open intents of one replica. Its zero value is empty, and it is safe for concurrent use.
type Book struct {
	mu   sync.Mutex
	open []*intent // oldest first
	// declared counts the intents that were ever opened.
	declared uint64
	// Writes have been deferred from holdingSince until lastHeld, without a pause of holdPause.
	holdingSince, lastHeld time.Time
}

type intent struct {
	id                       wire.IntentID
	serial                   uint64 // Book.declared, including this one
	term                     Term
	isForOneCall, isDeletion bool
	scope                    scope
	// The edit may change the times from start through end. A write can lower end to leastEnd.
	start, leastEnd int64
	end             atomic.Int64
	expiry          *time.Timer
}

// Declare opens an intent. None of its samples that were saved before may be later than newest. The ledger pays for a large scope.
func (b *Book) Declare(term Term, declared wire.Intent, newest int64, ledger *flow.Ledger) wire.IntentID {
	in := &intent{
		id: wire.IntentID(rand.Uint64() | 1), term: term, isForOneCall: declared.IsForOneCall, isDeletion: declared.IsDeletion,
		scope: newScope(declared, ledger), start: declared.Start, leastEnd: declared.End,
	}
	if in.end.Store(declared.End); declared.IsDeletion {
		in.leastEnd = min(declared.End, max(newest, declared.Start))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.open) == maxOpen {
		b.end(b.open[0].id)
	}
	b.declared++
	in.serial, in.expiry = b.declared, time.AfterFunc(declared.Lifetime, func() { b.End(in.id) })
	b.open = append(b.open, in)
	return in.id
}

// Renew gives an intent a new lifetime, and reports whether it is open.
func (b *Book) Renew(term Term, id wire.IntentID, lifetime time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	in := b.find(id)
	return in != nil && in.term == term && in.expiry.Reset(lifetime)
}

// Lapsed returns the intents among an edit's parts that are not open, and renews the others.
func (b *Book) Lapsed(term Term, parts []wire.Part) (lapsed []wire.IntentID) {
	for _, part := range parts {
		if part.Intent != 0 && !b.Renew(term, part.Intent, renewal) {
			lapsed = append(lapsed, part.Intent)
		}
	}
	return lapsed
}

// LastTime returns the latest time that an edit with these parts may change. It can fall until the edit is appended.
func (b *Book) LastTime(parts []wire.Part) int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	last := series.MaxTime
	for _, part := range parts {
		if in := b.find(part.Intent); in != nil {
			last = min(last, in.end.Load())
		}
	}
	return last
}

// Conclude follows the answer to a call, and ends the intents that no further call will name.
func (b *Book) Conclude(parts []wire.Part, outcome wire.Outcome) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, part := range parts {
		if in := b.find(part.Intent); in != nil && (in.isForOneCall && outcome != wire.KeysNeeded || in.isDeletion && outcome == wire.Saved) {
			b.end(in.id)
		}
	}
}

// End ends an intent, if it is open.
func (b *Book) End(id wire.IntentID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.end(id)
}

// EndAll ends every intent.
func (b *Book) EndAll() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.open) > 0 {
		b.end(b.open[0].id)
	}
}

// end and find need b.mu.
func (b *Book) end(id wire.IntentID) {
	if in := b.find(id); in != nil {
		in.expiry.Stop()
		in.scope.memory.Release()
		b.open = slices.DeleteFunc(b.open, func(other *intent) bool { return other == in })
	}
}

func (b *Book) find(id wire.IntentID) *intent {
	if i := slices.IndexFunc(b.open, func(in *intent) bool { return in.id == id }); i >= 0 {
		return b.open[i]
	}
	return nil
}
