package flow

import (
	"context"
	"hash/maphash"
	"time"
)

// A ticket is a client's place in all of a ledger's queues. HTTP gives a client no
// way to show one, so a request that was refused is known again by its content.
// A mistake there changes only who is served first.
type ticket struct {
	arrival     uint64
	host        string
	identified  bool
	fingerprint uint64
	returned    bool // it has taken a kept place

	// These are guarded by the ledger's lock.
	kept     bool
	foreseen int64
}

type ticketKey struct{}

func ticketOf(ctx context.Context) *ticket {
	t, _ := ctx.Value(ticketKey{}).(*ticket)
	return t
}

// Arrive returns the context of a request that has just come from host. Whatever
// it waits for, it goes before those that come later.
func (l *Ledger) Arrive(ctx context.Context, host string) context.Context {
	return context.WithValue(ctx, ticketKey{}, &ticket{arrival: l.arrivals.Add(1), host: host})
}

var fingerprintSeed = maphash.MakeSeed()

// Identify tells ctx's request from others by some of its content. If the same
// from the same host has lately been refused, the request takes that one's place.
func (l *Ledger) Identify(ctx context.Context, content ...string) {
	t := ticketOf(ctx)
	if t == nil {
		return
	}
	var hash maphash.Hash
	hash.SetSeed(fingerprintSeed)
	hash.WriteString(t.host)
	for _, part := range content {
		hash.WriteString(part)
	}
	t.identified, t.fingerprint = true, hash.Sum64()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refused.recall(t)
}

// IsRetry reports whether Identify gave ctx's request the place of a refused one.
func IsRetry(ctx context.Context) bool {
	t := ticketOf(ctx)
	return t != nil && t.returned
}

// KeepPlace is for a request that is told to come again. Await does the same for those that it refuses.
func (l *Ledger) KeepPlace(ctx context.Context) {
	if t := ticketOf(ctx); t != nil && t.identified {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.refused.remember(t)
	}
}

// Foresee notes with a request's place that it needs bytes more than it was admitted with.
// Were it to ask for them separately again, later requests would be admitted in between.
func (l *Ledger) Foresee(ctx context.Context, bytes int64) {
	if t := ticketOf(ctx); t != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		t.foreseen = bytes
	}
}

// Foreseen returns what Foresee noted before the request was refused.
func (l *Ledger) Foreseen(ctx context.Context) int64 {
	t := ticketOf(ctx)
	if t == nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return t.foreseen
}

// A place is kept for at least placeTime, unless more than maxRefused clients are away.
const (
	placeTime  = 30 * time.Second
	maxRefused = 4096
)

// refused holds the places of refused requests by fingerprint, in two generations.
type refused struct {
	recent, older map[uint64][]place
	count         int // of recent
	since         time.Time
}

type place struct {
	arrival  uint64
	foreseen int64
}

func (r *refused) remember(t *ticket) {
	if t.kept {
		return
	}
	if r.age(); r.recent == nil {
		r.recent = map[uint64][]place{}
	}
	t.kept, r.recent[t.fingerprint] = true, append(r.recent[t.fingerprint], place{t.arrival, t.foreseen})
	r.count++
}

// recall gives t the place of the equal request that has been away longest, if there is one.
func (r *refused) recall(t *ticket) {
	r.age()
	from := r.older
	if len(from[t.fingerprint]) == 0 {
		if from = r.recent; len(from[t.fingerprint]) == 0 {
			return
		}
		r.count--
	}
	places := from[t.fingerprint]
	t.arrival, t.foreseen, t.returned = places[0].arrival, places[0].foreseen, true
	from[t.fingerprint] = places[1:]
	if len(places) == 1 {
		delete(from, t.fingerprint)
	}
}

func (r *refused) age() {
	switch age := time.Since(r.since); {
	case age >= 2*placeTime:
		*r = refused{since: time.Now()}
	case age >= placeTime || r.count >= maxRefused:
		*r = refused{older: r.recent, since: time.Now()}
	}
}
