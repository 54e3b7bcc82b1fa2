// Package flow accounts for memory: a ledger for each process, and windows of
// credit that draw on it.
package flow

import (
	"context"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/fault"
)

// A Class is a use of memory. Each may fill only its share of the ledger, so
// that none starves the others.
type Class int

const (
	// Floor is the least with which a query can always advance.
	Floor Class = iota
	// Stretch is what an admitted query needs beyond its floor, for an unusually
	// large record. It reaches into room that admission leaves free.
	Stretch
	// Growth is what fast readers' windows hold beyond their floors.
	Growth
	// Request is short-lived work: write bodies, calls between nodes, small queries.
	Request
	classes
)

// shares holds each class's limit, in percent of the ledger.
var shares = [classes]int64{Floor: 80, Stretch: 80, Growth: 25, Request: 75}

// Limits on Floor, Stretch and Growth together, which may be held for hours.
const (
	streamShare  = 88
	stretchShare = 92
	growthCutoff = 70 // beyond this, only floors are granted
)

// A Ledger hands out a process's memory. Whoever holds memory for a request
// reserves it here first.
type Ledger struct {
	capacity int64

	mu      sync.Mutex
	used    [classes]int64
	waiting []*waiter
}

type waiter struct {
	class    Class
	bytes    int64
	admitted chan struct{}
}

// NewLedger returns a ledger that hands out at most capacity bytes.
func NewLedger(capacity int64) *Ledger { return &Ledger{capacity: capacity} }

// Capacity returns the part of a process's budget that its ledger may hand out.
// The rest is for the runtime, idle connections and garbage not yet collected.
func Capacity(budget int64) int64 { return (budget - 20<<20) * 7 / 10 }

// Limit returns the most that class can ever hold.
func (l *Ledger) Limit(class Class) int64 { return l.capacity * shares[class] / 100 }

// Reserved returns the bytes that are reserved now.
func (l *Ledger) Reserved() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.streams() + l.used[Request]
}

// Free returns the bytes that class could still reserve.
func (l *Ledger) Free(class Class) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(0, l.free(class))
}

// Reserve takes bytes at once, or fails with fault.MemoryBudget.
func (l *Ledger) Reserve(class Class, bytes int64) (*Reservation, error) {
	r := l.Empty(class)
	if err := r.Resize(bytes); err != nil {
		return nil, err
	}
	return r, nil
}

// Empty returns a reservation of no bytes, to be resized later.
func (l *Ledger) Empty(class Class) *Reservation { return &Reservation{ledger: l, class: class} }

// Await is Reserve, but queues until ctx ends. To rule out deadlock, the caller
// must bound the wait or hold no other reservation.
func (l *Ledger) Await(ctx context.Context, class Class, bytes int64) (*Reservation, error) {
	if bytes > l.Limit(class) {
		return l.Reserve(class, bytes)
	}
	w := &waiter{class, bytes, make(chan struct{})}
	l.mu.Lock()
	l.waiting = append(l.waiting, w)
	l.admit()
	l.mu.Unlock()

	select {
	case <-w.admitted:
	case <-ctx.Done():
		l.mu.Lock()
		defer l.mu.Unlock()
		if i := slices.Index(l.waiting, w); i >= 0 {
			l.waiting = slices.Delete(l.waiting, i, i+1)
			l.admit()
			return nil, l.refusal(class, bytes)
		}
	}
	return &Reservation{l, class, bytes}, nil
}

// admit serves each class's waiters in order of arrival.
func (l *Ledger) admit() {
	var blocked [classes]bool
	l.waiting = slices.DeleteFunc(l.waiting, func(w *waiter) bool {
		if blocked[w.class] || w.bytes > l.free(w.class) {
			blocked[w.class] = true
			return false
		}
		l.used[w.class] += w.bytes
		close(w.admitted)
		return true
	})
}

func (l *Ledger) streams() int64 { return l.used[Floor] + l.used[Stretch] + l.used[Growth] }

func (l *Ledger) free(class Class) int64 {
	streams := l.streams()
	free := min(l.Limit(class)-l.used[class], l.capacity-streams-l.used[Request])
	switch class {
	case Floor:
		return min(free, l.capacity*streamShare/100-streams)
	case Stretch:
		return min(free, l.capacity*stretchShare/100-streams)
	case Growth: // a luxury, which gives way as floors fill the ledger
		return min(free, l.capacity*growthCutoff/100-streams)
	default:
		return free
	}
}

func (l *Ledger) refusal(class Class, bytes int64) *fault.Error {
	remedy := "retry later"
	if bytes > l.Limit(class) {
		remedy = "ask for less"
	}
	err := fault.New(fault.MemoryBudget, "the request needs %d bytes of memory and %d of %d are free; %s, or raise the server's memory",
		bytes, max(0, l.free(class)), l.Limit(class), remedy)
	err.NeededBytes, err.LimitBytes = bytes, l.Limit(class)
	return err
}

// A Reservation is memory taken from a ledger. One goroutine uses it at a time.
type Reservation struct {
	ledger *Ledger
	class  Class
	bytes  int64
}

// Bytes returns the reservation's size.
func (r *Reservation) Bytes() int64 { return r.bytes }

// Resize changes the reservation's size. Only growing can fail, with fault.MemoryBudget.
func (r *Reservation) Resize(bytes int64) error {
	more, l := bytes-r.bytes, r.ledger
	if more == 0 {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if more > 0 && more > l.free(r.class) {
		return l.refusal(r.class, more)
	}
	l.used[r.class] += more
	r.bytes = bytes
	if more < 0 {
		l.admit()
	}
	return nil
}

// Release gives all of the reservation back. It may be called again.
func (r *Reservation) Release() { _ = r.Resize(0) }

// Split moves bytes of r, which must have them, into a new reservation.
func (r *Reservation) Split(bytes int64) *Reservation {
	r.bytes -= bytes
	return &Reservation{r.ledger, r.class, bytes}
}
