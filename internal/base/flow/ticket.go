package flow

import (
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A refused request's place is kept for placeTime, unless more than maxPlaces clients are away.
const (
	placeTime = time.Minute
	maxPlaces = 8192
)

// A Ticket is a request's place in all of a ledger's queues. HTTP gives a client no way
// to show one, so a request that was refused is recognized by its host and its content.
// A mistake there changes only who is served first.
type Ticket struct {
	// InteractiveOnly bars the request from waiting for the Large pool, and so from running long.
	InteractiveOnly bool
	// Retry says that the request has taken the place of a refused one.
	Retry bool
	// Extra is what the request turned out to need after its admission. It is kept with the
	// place, so that a retry can claim it at once, and no later request gets in between.
	Extra int64

	arrival int64 // in Unix nanoseconds, so that the tickets of different roots compare
	// isKnown says that a retry will come with the same arrival.
	isKnown bool

	places      *places // nil unless the request came from a client
	host        string
	fingerprint uint64 // zero until Identify
	kept        bool
	refusedAt   time.Time
}

// Place returns the request's arrival, which its retry will have too, or zero if that cannot be recognized.
func (t *Ticket) Place() int64 {
	if !t.isKnown {
		return 0
	}
	return t.arrival
}

// places times the arrivals, and holds the tickets of refused requests, oldest first.
type places struct {
	arrivals atomic.Int64
	mu       sync.Mutex
	away     []Ticket
}

// arrive returns the time, or a later one than it has returned before.
func (p *places) arrive() int64 {
	for {
		last := p.arrivals.Load()
		if now := max(time.Now().UnixNano(), last+1); p.arrivals.CompareAndSwap(last, now) {
			return now
		}
	}
}

type ticketKey struct{}

// WithPlace returns the context of a request to which another server has given that Ticket.Place.
// Clocks that differ change only who is served first.
func WithPlace(ctx context.Context, place int64) context.Context {
	return context.WithValue(ctx, ticketKey{}, &Ticket{arrival: place, isKnown: true})
}

// Arrive returns the context of a request that has just come from host, with its ticket.
func (l *Ledger) Arrive(ctx context.Context, host string) context.Context {
	t := &Ticket{places: &l.places, arrival: l.places.arrive(), host: host}
	return context.WithValue(ctx, ticketKey{}, t)
}

// TicketOf returns the ticket of ctx's request. A node's own work gets a new one each time.
func (l *Ledger) TicketOf(ctx context.Context) *Ticket {
	if t, ok := ctx.Value(ticketKey{}).(*Ticket); ok {
		return t
	}
	return &Ticket{arrival: l.places.arrive()}
}

var fingerprintSeed = maphash.MakeSeed()

// Identify tells ctx's request from others by some of its content. If the same
// request from the same host has lately been refused, this one takes its place.
func (l *Ledger) Identify(ctx context.Context, content ...string) {
	t, p := l.TicketOf(ctx), &l.places
	var hash maphash.Hash
	hash.SetSeed(fingerprintSeed)
	hash.WriteString(t.host)
	for _, part := range content {
		hash.WriteString(part)
	}
	t.fingerprint, t.isKnown = hash.Sum64(), t.places != nil

	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.away) > 0 && time.Since(p.away[0].refusedAt) > placeTime {
		p.away = p.away[1:]
	}
	for i := range p.away {
		if old := &p.away[i]; old.fingerprint == t.fingerprint {
			t.arrival, t.Extra, t.Retry = old.arrival, old.Extra, true
			p.away = slices.Delete(p.away, i, i+1)
			return
		}
	}
}

// KeepPlace holds the place of a request that is told to retry, and reports whether
// the retry can be recognized. Await calls it for a request whose time runs out.
func (t *Ticket) KeepPlace() bool {
	if t.places == nil || t.fingerprint == 0 {
		return false
	}
	p := t.places
	p.mu.Lock()
	defer p.mu.Unlock()
	if !t.kept {
		t.kept, t.refusedAt = true, time.Now()
		p.away = append(p.away[max(0, len(p.away)+1-maxPlaces):], *t)
	}
	return true
}
