package flow

// A Lease takes memory out of a ledger for minutes or hours, as a store's memtables need it. Unlike a Loan it is never
// recalled. The ledger acts as a smaller one meanwhile: each pool keeps its share of the rest, so every kind of request
// goes on. One goroutine uses a lease at a time. A nil Lease has no bytes, and gets none.
type Lease struct {
	ledger *Ledger
	bytes  int64
}

const (
	// Leases leave a ledger so many bytes and so many percent of its size, whichever is more.
	unleasedBytes, unleasedPercent = 48 << 20, 40
)

// NewLease returns a lease of no bytes, or nil if l is.
func (l *Ledger) NewLease() *Lease {
	if l == nil {
		return nil
	}
	return &Lease{ledger: l}
}

// Max returns the most that all leases of the ledger can hold together.
func (e *Lease) Max() int64 {
	if e == nil {
		return 0
	}
	size := e.ledger.size
	return max(size-max(unleasedBytes, size*unleasedPercent/100), 0)
}

// Resize changes the lease's size, as far as Max allows, and returns the new size. It does not
// grow while a claim waits, or if the requests that hold memory now would not fit the rest.
func (e *Lease) Resize(bytes int64) int64 {
	if e == nil {
		return 0
	}
	l := e.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	more := min(max(bytes, 0)-e.bytes, e.Max()-l.leased)
	if more == 0 || more > 0 && l.IsCrowded() {
		return e.bytes
	}
	l.leased += more
	if l.divide(); more > 0 && l.borrowed > l.common-l.common/headroomShare {
		l.leased -= more
		l.divide()
		return e.bytes
	}
	e.bytes += more
	l.recallIfNeeded()
	l.admit()
	return e.bytes
}
