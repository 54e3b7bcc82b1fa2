package admission

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
)

// A stream loses a turn that others wait for once it has not worked for idleTime, as with a slow reader, and after turnTime at the latest.
const idleTime, turnTime = 2 * time.Second, 30 * time.Second

// Tables orders the streams of other servers' queries that want more memory for their tables of groups than this server has.
// It is safe for concurrent use.
//
// A table that cannot grow makes its stream read its shards again for the groups that were left out. If forty streams share
// the memory that a few need, each takes dozens of passes, and the server ends next to none of them. So the streams of the
// oldest query may take all memory that is free, and the others wait until they are the oldest, or there is room for them too.
//
// This is the one wait below the root. It cannot deadlock: every server orders queries by their arrival at their root,
// so a query waits only for older ones, and the oldest waits nowhere.
type Tables struct {
	mu     sync.Mutex
	claims []*TableClaim // of the streams that have asked for more than their floor, by place
	floors int64         // of all streams
}

// A TableClaim is one stream's place among Tables. Its methods accept nil, which never has the turn and never waits.
type TableClaim struct {
	tables    *Tables
	place     int64
	floor     int64
	hasWorked atomic.Bool // since a waiting stream has last looked

	// These are under Tables.mu. The times are zero until another stream waits for this one's turn to end.
	awaitedSince, idleSince     time.Time
	hasAsked, isWaiting, isOver bool
}

// Admit adds a stream that computes, whose query has that flow.Ticket.Place. The caller ends the claim when the stream ends.
//
// While streams wait, it refuses a further query if the floors would take over maxLeafShare of the memory, and so leave the
// tables too little. A root holds its own queries to that share, but there may be many roots.
func (t *Tables) Admit(ledger *flow.Ledger, place, floor int64) (*TableClaim, error) {
	limit := int64(maxLeafShare * float64(ledger.Limit(flow.Large)))
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.floors > limit && slices.ContainsFunc(t.claims, func(c *TableClaim) bool { return c.isWaiting && c.place < place }) {
		return nil, fault.New(fault.MemoryBudget, "other queries are waiting for memory for their groups; retry later, or raise the server's memory")
	}
	t.floors += floor
	return &TableClaim{tables: t, place: place, floor: floor}, nil
}

// Worked says that the stream is computing.
func (c *TableClaim) Worked() {
	if c != nil {
		c.hasWorked.Store(true)
	}
}

// Ask says that the stream wants more than its floor, and reports whether it has the turn: whether no older query does.
func (c *TableClaim) Ask() (hasTurn bool) {
	if c == nil {
		return false
	}
	t := c.tables
	t.mu.Lock()
	defer t.mu.Unlock()
	if !c.hasAsked {
		at, _ := slices.BinarySearchFunc(t.claims, c, func(a, b *TableClaim) int { return cmp.Compare(a.place, b.place) })
		c.hasAsked, t.claims = true, slices.Insert(t.claims, at, c)
	}
	return !c.isOver && t.claims[0].place == c.place
}

// ShouldWait reports whether a stream that was refused memory should ask again, since it has yet to ask in its turn.
// It ends a turn that has lasted too long. That stream keeps what it has, and makes do with it.
func (c *TableClaim) ShouldWait() bool {
	if c == nil {
		return false
	}
	t := c.tables
	t.mu.Lock()
	defer t.mu.Unlock()
	if !c.hasAsked || c.isOver {
		return false
	}
	first, wasWaiting := t.claims[0], c.isWaiting
	if c.isWaiting = first.place != c.place; c.isWaiting && first.isOverdue(time.Now()) {
		first.endTurn()
	}
	return c.isWaiting || wasWaiting
}

func (c *TableClaim) isOverdue(now time.Time) bool {
	if c.awaitedSince.IsZero() {
		c.awaitedSince, c.idleSince = now, now
	}
	if c.hasWorked.Swap(false) {
		c.idleSince = now
	}
	return now.Sub(c.idleSince) >= idleTime || now.Sub(c.awaitedSince) >= turnTime
}

// End gives the turn to the next stream, if this one has it. It is called once.
func (c *TableClaim) End() {
	if c != nil {
		c.tables.mu.Lock()
		defer c.tables.mu.Unlock()
		c.tables.floors -= c.floor
		c.endTurn()
	}
}

func (c *TableClaim) endTurn() {
	c.isOver, c.tables.claims = true, slices.DeleteFunc(c.tables.claims, func(other *TableClaim) bool { return other == c })
}
