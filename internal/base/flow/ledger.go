// Package flow accounts for memory: a ledger for each process, and windows of
// credit that draw on it.
package flow

import (
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/fault"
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
	// Request is short-lived work: parameters, calls between nodes, scans, small queries.
	Request
	// Body is a client's body that is read ahead of its request's turn.
	Body
	// Write is all that a write of ordinary size needs.
	Write
	// Bulk is the same for a large write, and on a storage node for long scans and
	// repair. It queues apart, so that it holds up no ordinary write or new query.
	Bulk
	// Remote is other nodes' memory, which this process rations for them. It takes none here.
	Remote
	classes
)

// shares holds percentages of the ledger. A class may never pass its limit. Beyond
// what it is assured, its queue leaves to those of other classes what they waited for first.
var shares = [classes]struct{ limit, assured int64 }{
	Floor:   {80, 40},
	Stretch: {80, 80},
	Growth:  {25, 0},
	Request: {75, 40},
	Body:    {15, 10},
	Write:   {40, 25},
	Bulk:    {65, 0},
}

// Limits on Floor, Stretch and Growth together, which may be held for hours.
const (
	streamShare  = 88
	stretchShare = 92
	growthCutoff = 70 // beyond this, only floors are granted
)

// A Ledger hands out a process's memory. Whoever holds memory for a request
// reserves it here first.
type Ledger struct {
	capacity, remote int64
	arrivals         atomic.Uint64
	crowded          atomic.Value // a chan struct{}, replaced under mu

	mu      sync.Mutex
	used    [classes]int64
	waiting []*waiter
	// wanted is what the first in each class's queue needs, if other classes hold it.
	wanted  [classes]int64
	refused refused
}

// NewLedger returns a ledger that hands out at most capacity bytes.
func NewLedger(capacity int64) *Ledger {
	l := &Ledger{capacity: capacity}
	l.crowded.Store(make(chan struct{}))
	return l
}

// Ration sets the limit of Remote, before the ledger is used.
func (l *Ledger) Ration(bytes int64) { l.remote = bytes }

// Capacity returns the part of a process's budget that its ledger may hand out.
// The rest is for the runtime, idle connections and garbage not yet collected.
func Capacity(budget int64) int64 { return (budget - 20<<20) * 7 / 10 }

// Limit returns the most that class can ever hold.
func (l *Ledger) Limit(class Class) int64 {
	if class == Remote {
		return l.remote
	}
	return l.capacity * shares[class].limit / 100
}

// Reserved returns the bytes that are reserved now.
func (l *Ledger) Reserved() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.capacity - l.spare()
}

// Unpinned returns the bytes that waiting can free: all but what queries cannot do without.
func (l *Ledger) Unpinned() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.capacity - l.used[Floor] - l.used[Stretch]
}

// Free returns the bytes that class could still reserve.
func (l *Ledger) Free(class Class) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(0, l.free(class))
}

// Reserve takes bytes at once, or fails with fault.MemoryBudget. It passes the
// queues, so it is for what is small, or has had its turn elsewhere.
func (l *Ledger) Reserve(class Class, bytes int64) (*Reservation, error) {
	r := l.Empty(class)
	if err := r.Resize(bytes); err != nil {
		return nil, err
	}
	return r, nil
}

// Empty returns a reservation of no bytes, to be resized later.
func (l *Ledger) Empty(class Class) *Reservation { return &Reservation{ledger: l, class: class} }

func (l *Ledger) streams() int64 { return l.used[Floor] + l.used[Stretch] + l.used[Growth] }

// spare returns the bytes that no class holds.
func (l *Ledger) spare() int64 {
	return l.capacity - l.streams() - l.used[Request] - l.used[Body] - l.used[Write] - l.used[Bulk]
}

// unclaimed is what class may take without delaying the queues of others, or is assured of.
func (l *Ledger) unclaimed(class Class) int64 {
	spare := l.spare() + l.wanted[class]
	for _, bytes := range l.wanted {
		spare -= bytes
	}
	return max(spare, l.assured(class))
}

// assured returns what is left of the share that class is assured of.
func (l *Ledger) assured(class Class) int64 {
	return l.capacity*shares[class].assured/100 - l.used[class]
}

func (l *Ledger) free(class Class) int64 {
	streams := l.streams()
	free := min(l.Limit(class)-l.used[class], l.spare())
	switch class {
	case Floor:
		return min(free, l.capacity*streamShare/100-streams)
	case Stretch:
		return min(free, l.capacity*stretchShare/100-streams)
	case Growth: // a luxury, which gives way to queues, and as floors fill the ledger
		return min(free, l.capacity*growthCutoff/100-streams, l.unclaimed(Growth))
	case Remote:
		return l.remote - l.used[class]
	default:
		return free
	}
}

func (l *Ledger) refusal(class Class, bytes int64) *fault.Error {
	free, remedy, whose := max(0, l.free(class)), "retry later", "the server's"
	if bytes > l.Limit(class) {
		remedy = "ask for less"
	} else if bytes <= free {
		remedy = "earlier requests wait for them, so retry later"
	}
	if class == Remote {
		whose = "the storage nodes'"
	}
	err := fault.New(fault.MemoryBudget, "the request needs %d bytes of memory and %d of %d are free; %s, or raise %s memory",
		bytes, free, l.Limit(class), remedy, whose)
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
