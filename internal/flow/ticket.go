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

// Identify tells ctx's request from others by some of its content. If Await has
// lately refused the same from the same host, the request takes that one's place.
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

// A place is kept for at least placeTime, unless more than maxRefused clients are away.
const (
	placeTime  = 30 * time.Second
	maxRefused = 4096
)

// refused holds the arrivals of refused requests by fingerprint, in two generations.
type refused struct {
	recent, older map[uint64][]uint64
	count         int // of recent
	since         time.Time
}

func (r *refused) remember(t *ticket) {
	if r.age(); r.recent == nil {
		r.recent = map[uint64][]uint64{}
	}
	r.recent[t.fingerprint] = append(r.recent[t.fingerprint], t.arrival)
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
	arrivals := from[t.fingerprint]
	t.arrival, from[t.fingerprint] = arrivals[0], arrivals[1:]
	if len(arrivals) == 1 {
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
