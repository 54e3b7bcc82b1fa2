package flow

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// A write holds Work for its connection and its body before it queues for the memory to run in. No work that ends
// frees these, so where streams leave little, they could take all of it, and no write would ever run.
// So they are reserved only as far as they leave room for the writes. Such a reservation can only be released.

// claimMemory is how long connections leave room for a claim. It outlasts a write's wait and its Retry-After.
const claimMemory = 10 * time.Second

// ParkConnection reserves Work for a writer's connection. It fails with fault.MemoryBudget
// unless that leaves room for the largest recent claim of a writer, and for the headroom beside it.
func (l *Ledger) ParkConnection(bytes int64) (*Reservation, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if bytes > l.free(Work) {
		return nil, l.refusal(Work, bytes)
	}
	if l.connections+bytes+l.largestLately()+l.percent(headroom) > l.room() || !l.canPark(bytes, 0) {
		return nil, fault.New(fault.MemoryBudget,
			"another connection would leave too little memory for the writes; retry later, or raise %s memory", l.owner)
	}
	l.used[Work] += bytes
	l.connections += bytes
	return &Reservation{ledger: l, class: Work, bytes: bytes, unpark: func() { l.connections -= bytes }}, nil
}

// ParkBody is Await of Work for a body, beside which its request will then queue for next bytes, a positive number.
// It waits until there would be room for those, and for any claim that came earlier.
func (l *Ledger) ParkBody(ctx context.Context, bytes, next int64) (*Reservation, error) {
	w := &waiter{class: Work, bytes: bytes, next: next}
	r, err := l.await(ctx, w)
	if err != nil {
		return nil, err
	}
	r.unpark = func() { l.bodies = slices.DeleteFunc(l.bodies, func(other *waiter) bool { return other == w }) }
	return r, nil
}

// canPark reports whether, once all that runs has ended, bytes more would leave room
// for a claim of owed bytes, and for the next claim of any body.
func (l *Ledger) canPark(bytes, owed int64) bool {
	bytes += l.connections
	for _, w := range l.bodies {
		bytes += w.bytes
		owed = max(owed, l.owed(w)-w.bytes)
	}
	return bytes+owed <= l.room()
}

// noteClaim remembers the largest claim of a writer. A herd's connections come before its claims, so the last herd
// must tell. Other claims say nothing of that, and a query's parser may take the whole class for a moment.
func (l *Ledger) noteClaim(w *waiter) {
	if w.ticket.Patient && l.owed(w) >= l.largestLately() {
		l.largest, l.largestAt = w, time.Now()
	}
}

func (l *Ledger) largestLately() int64 {
	if time.Since(l.largestAt) > claimMemory {
		return 0
	}
	return l.owed(l.largest)
}

// Room returns what streams leave for Work.
func (l *Ledger) Room() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.room()
}

func (l *Ledger) room() int64 { return min(l.limits[Work], l.below(100)) }

// owed returns the Work that later requests must leave for w: none, if streams keep it out in any case.
func (l *Ledger) owed(w *waiter) int64 {
	if w.class != Work || w.held+w.needs() > l.room() {
		return 0
	}
	return w.needs()
}

// parked returns what waiters and connections hold. None of it is freed until a waiter is admitted or gives up.
func (l *Ledger) parked() (bytes [classes]int64) {
	if l.used[Background] == 0 { // otherwise its end makes room, and small queries can keep the headroom
		bytes[Work] = l.connections
	}
	for _, w := range l.waiting {
		if !w.absent {
			bytes[w.class] += w.held
		}
	}
	return bytes
}
