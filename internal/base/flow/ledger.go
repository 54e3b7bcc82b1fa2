// Package flow accounts for memory: a ledger for each process, and windows of
// credit that draw on it.
package flow

import (
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// A Class is a use of memory. Each may fill only part of the ledger, and has a
// queue of its own, so that none starves the others.
type Class int

const (
	// Pinned is the memory without which a query cannot advance. It may be held for hours.
	Pinned Class = iota
	// Elastic only buys speed, as large windows do. It shrinks when others need the room.
	Elastic
	// Work is held briefly: by writes, calls between nodes, new scans and interactive queries.
	Work
	// Background is for work that can wait: large writes, long scans, refills and mending.
	Background
	classes
)

// shares holds percentages of the ledger. A class never passes its limit. Up to
// its assured share it may take memory that another class's queue is waiting for.
var shares = [classes]struct{ limit, assured int64 }{
	Pinned:     {80, 40},
	Elastic:    {25, 0},
	Work:       {75, 40},
	Background: {65, 0},
}

// Streams hold Pinned and Elastic memory for long. These percentages limit the
// two classes together, so that some room is always left for Work.
const (
	elasticCutoff = 70 // windows stop growing
	pinnedCutoff  = 88 // no more queries are admitted
	overdraftEnd  = 92 // admitted queries get no more for their large records
)

// A Ledger hands out a process's memory. Whoever holds memory for a request
// reserves it here first.
type Ledger struct {
	capacity    int64
	limits      [classes]int64
	queueLength int64
	owner       string // of the memory, for error messages
	places      places
	crowded     atomic.Value // a chan struct{}, replaced under mu

	mu      sync.Mutex
	used    [classes]int64
	waiting []*waiter // in order of arrival
	// wanted is what the head of each class's queue needs, if other classes hold it.
	wanted [classes]int64
	// connections and bodies are the Work that ParkConnection and ParkBody have reserved.
	connections int64
	bodies      []*waiter
	// largest is the claim that connections leave room for, since largestAt.
	largest   *waiter
	largestAt time.Time
}

// NewLedger returns a ledger that hands out at most capacity bytes.
func NewLedger(capacity int64) *Ledger {
	l := &Ledger{capacity: capacity, queueLength: max(minQueueLength, capacity/bytesPerWaiter), owner: "the server's"}
	for class, share := range shares {
		l.limits[class] = l.percent(share.limit)
	}
	l.crowded.Store(make(chan struct{}))
	return l
}

// Capacity returns the part of a process's budget that its ledger may hand out.
// The rest is for the runtime, idle connections and garbage not yet collected.
func Capacity(budget int64) int64 { return (budget - 20<<20) * 7 / 10 }

// Limit returns the most that class can ever hold.
func (l *Ledger) Limit(class Class) int64 { return l.limits[class] }

// Reserved returns the bytes that are reserved now.
func (l *Ledger) Reserved() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.capacity - l.unused()
}

// Unpinned returns the bytes that waiting can free.
func (l *Ledger) Unpinned() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.capacity - l.used[Pinned]
}

// Free returns the bytes that class could still reserve.
func (l *Ledger) Free(class Class) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(0, l.free(class))
}

// Reserve takes bytes at once, or fails with fault.MemoryBudget. It passes the
// queues, so it is for what is small, or has already queued on another server.
func (l *Ledger) Reserve(class Class, bytes int64) (*Reservation, error) {
	r := l.Empty(class)
	if err := r.Resize(bytes); err != nil {
		return nil, err
	}
	return r, nil
}

// Charge counts bytes that exist already and have lost their owner. It cannot fail, so it may pass the limits.
func (l *Ledger) Charge(class Class, bytes int64) *Reservation {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.used[class] += bytes
	return &Reservation{ledger: l, class: class, bytes: bytes}
}

// Empty returns a reservation of no bytes, to be resized later.
func (l *Ledger) Empty(class Class) *Reservation { return &Reservation{ledger: l, class: class} }

func (l *Ledger) percent(n int64) int64 { return l.capacity * n / 100 }

// below returns how far streams are from holding the given percentage of the ledger.
func (l *Ledger) below(cutoff int64) int64 {
	return l.percent(cutoff) - l.used[Pinned] - l.used[Elastic]
}

func (l *Ledger) unused() int64 { return l.below(100) - l.used[Work] - l.used[Background] }

// assured returns what is left of class's assured share.
func (l *Ledger) assured(class Class) int64 { return l.percent(shares[class].assured) - l.used[class] }

// unclaimed returns what class may take without delaying the queues of other classes.
func (l *Ledger) unclaimed(class Class) int64 {
	bytes := l.unused() + l.wanted[class]
	for _, wanted := range l.wanted {
		bytes -= wanted
	}
	return max(bytes, l.assured(class))
}

func (l *Ledger) free(class Class) int64 {
	free := min(l.limits[class]-l.used[class], l.unused())
	switch class {
	case Pinned:
		return min(free, l.below(pinnedCutoff))
	case Elastic:
		return min(free, l.below(elasticCutoff), l.unclaimed(Elastic))
	default:
		return free
	}
}

func (l *Ledger) refusal(class Class, bytes int64) *fault.Error {
	free, limit, remedy := max(0, l.free(class)), l.limits[class], "retry later"
	if bytes > limit {
		remedy = "ask for less"
	} else if bytes <= free {
		remedy = "earlier requests wait for them, so retry later"
	}
	err := fault.New(fault.MemoryBudget,
		"the request needs %d bytes of memory and %d of %d are free; %s, or raise %s memory",
		bytes, free, limit, remedy, l.owner)
	err.NeededBytes, err.LimitBytes = bytes, limit
	return err
}

// A Reservation is memory taken from a ledger. One goroutine uses it at a time.
type Reservation struct {
	ledger *Ledger
	class  Class
	bytes  int64
	// overdraft lets a Pinned reservation grow into the room that admission leaves free.
	overdraft bool
	// unpark, if set, is called under the ledger's lock when the reservation is released.
	unpark func()
}

// Bytes returns the reservation's size. It accepts nil.
func (r *Reservation) Bytes() int64 {
	if r == nil {
		return 0
	}
	return r.bytes
}

// Resize changes the reservation's size. Only growing can fail, with fault.MemoryBudget.
func (r *Reservation) Resize(bytes int64) error {
	more, l := bytes-r.bytes, r.ledger
	if more == 0 {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	free := l.free(r.class)
	if r.overdraft {
		free = min(l.unused(), l.below(overdraftEnd))
	}
	if more > max(free, 0) {
		return l.refusal(r.class, more)
	}
	l.used[r.class] += more
	if bytes == 0 && r.unpark != nil {
		r.unpark()
	}
	r.bytes = bytes
	if more < 0 {
		l.admit()
	}
	return nil
}

// Release gives all of the reservation back. It accepts nil, and may be called again.
func (r *Reservation) Release() {
	if r != nil {
		_ = r.Resize(0)
	}
}

// Split moves bytes of r, which must have them, into a new reservation.
func (r *Reservation) Split(bytes int64) *Reservation {
	r.bytes -= bytes
	return &Reservation{ledger: r.ledger, class: r.class, bytes: bytes}
}
