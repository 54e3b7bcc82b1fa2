package flow

import (
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// A Ledger hands out a process's memory. Whoever holds memory for a request reserves it here first, in a Pool.
//
// A pool fills its own bytes, and then common ones. No pool can take another's own, so however many
// requests of one kind come, the other kinds go on.
type Ledger struct {
	size        int64
	shares      [pools]share
	queueLength int
	owner       string // of the memory, for error messages
	places      places
	crowded     atomic.Value // a chan struct{}, replaced under mu

	mu       sync.Mutex
	pools    [pools]pool
	common   int64 // the bytes that no pool owns
	borrowed int64 // of common, by all pools
	leased   int64 // of size
	loans    map[*Loan]bool
	lent     int64
}

// NewLedger returns a query server's ledger, which hands out at most capacity bytes.
func NewLedger(capacity int64) *Ledger { return newLedger(capacity, queryShares) }

// NewStorageLedger is NewLedger for a storage node, to which no writer connects.
func NewStorageLedger(capacity int64) *Ledger { return newLedger(capacity, storageShares) }

func newLedger(capacity int64, shares [pools]share) *Ledger {
	l := &Ledger{size: capacity, shares: shares, queueLength: max(minQueueLength, int(capacity/bytesPerWaiter)), owner: "the server's"}
	l.crowded.Store(make(chan struct{}))
	l.loans = make(map[*Loan]bool)
	l.divide()
	return l
}

// divide shares out the bytes that are not leased.
func (l *Ledger) divide() {
	capacity := l.size - l.leased
	first := min(capacity, firstBytes)
	l.common, l.borrowed = capacity, 0
	for i, share := range l.shares {
		l.pools[i].own = (first*share.first + (capacity-first)*share.rest) / 100
		l.common -= l.pools[i].own
	}
	for i, share := range l.shares {
		l.pools[i].limit = min(capacity*share.limit/100, l.pools[i].own+l.lendable(Pool(i)))
	}
	for i := range l.pools {
		l.borrowed += l.pools[i].borrowed()
	}
}

// Capacity returns the part of a process's budget that its ledger may hand out.
// The rest is for the runtime, idle connections and garbage not yet collected.
func Capacity(budget int64) int64 { return (budget - 20<<20) * 7 / 10 }

// Size returns what all pools can hold together, while nothing is leased.
func (l *Ledger) Size() int64 { return l.size }

// Own returns the bytes that only pool can hold.
func (l *Ledger) Own(pool Pool) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pools[pool].own
}

// Limit returns the most that pool can hold, until a Lease changes.
func (l *Ledger) Limit(pool Pool) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pools[pool].limit
}

// Reserved returns the bytes that are reserved now.
func (l *Ledger) Reserved() (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.pools {
		bytes += l.pools[i].used
	}
	return bytes
}

// Borrowed returns how many of the common bytes some pools hold.
func (l *Ledger) Borrowed(pools ...Pool) (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, pool := range pools {
		bytes += l.pools[pool].borrowed()
	}
	return bytes
}

// Free returns the most that Reserve could take now.
func (l *Ledger) Free(pool Pool) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.free(pool)
}

// Reach returns what pool holds and what it could take now, together.
func (l *Ledger) Reach(pool Pool) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pools[pool].used + l.free(pool)
}

// Reserve takes bytes at once, or fails with fault.MemoryBudget. It passes the
// queue, so it is for what is small, or belongs to a request that has been admitted.
func (l *Ledger) Reserve(pool Pool, bytes int64) (*Reservation, error) {
	r := l.Empty(pool)
	if err := r.Resize(bytes); err != nil {
		return nil, err
	}
	return r, nil
}

// Charge counts bytes that exist already and have lost their owner. It cannot fail, so it may pass the limits.
func (l *Ledger) Charge(pool Pool, bytes int64) *Reservation {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.add(pool, bytes)
	return &Reservation{ledger: l, pool: pool, bytes: bytes}
}

// Empty returns a reservation of no bytes, to be resized later.
func (l *Ledger) Empty(pool Pool) *Reservation { return &Reservation{ledger: l, pool: pool} }

func (l *Ledger) add(pool Pool, bytes int64) {
	p := &l.pools[pool]
	l.borrowed -= p.borrowed()
	p.used += bytes
	l.borrowed += p.borrowed()
	l.recallIfNeeded()
}

func (l *Ledger) free(pool Pool) int64 {
	p := &l.pools[pool]
	return max(0, min(p.limit-p.used, max(0, p.own-p.used)+l.lendable(pool)))
}

// lendable returns the common bytes that pool could take.
func (l *Ledger) lendable(pool Pool) int64 {
	idle := l.common - l.borrowed
	switch {
	case pool == Large, pool == Overdraft, pool == Calls:
		return idle
	case pool == Elastic && l.IsCrowded():
		return 0
	default:
		return max(0, idle-l.common/headroomShare)
	}
}

func (l *Ledger) refusal(pool Pool, bytes int64) *fault.Error {
	free, limit, remedy := l.free(pool), l.pools[pool].limit, "retry later"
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
	pool   Pool
	bytes  int64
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
	if more > l.free(r.pool) {
		if bytes > l.pools[r.pool].limit {
			more = bytes // no retry can help
		}
		return l.refusal(r.pool, more)
	}
	l.add(r.pool, more)
	r.bytes = bytes
	if more < 0 && l.IsCrowded() {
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
	return &Reservation{ledger: r.ledger, pool: r.pool, bytes: bytes}
}

// Join undoes a Split, and leaves part empty.
func (r *Reservation) Join(part *Reservation) { r.bytes, part.bytes = r.bytes+part.bytes, 0 }
