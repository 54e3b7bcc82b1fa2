// Package cache keeps immutable values in the memory that a ledger has idle.
package cache

import (
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// A Cache holds values up to a limit, and forgets all of them when its ledger needs the memory.
// It is safe for concurrent use, and Get takes no lock. A nil Cache holds nothing.
//
// A full cache drops the oldest value that has not been asked for since its last turn. So values that are
// used only once do not displace those in steady use.
type Cache[K comparable, V any] struct {
	ledger   *flow.Ledger
	limit    int64
	contents atomic.Pointer[contents[K, V]] // nil while it is empty
	mu       sync.Mutex                     // for Put
}

// contents are all that one loan pays for.
type contents[K comparable, V any] struct {
	byKey sync.Map
	queue []*entry[K, V]
	bytes int64
	loan  *flow.Loan
}

type entry[K comparable, V any] struct {
	key    K
	value  V
	bytes  int64
	isUsed atomic.Bool
}

// entryBytes covers an entry with a small key and value, and its places in the map and the queue.
const entryBytes = 256

// New returns a cache of at most one part in share of the ledger, or nil without a ledger.
func New[K comparable, V any](ledger *flow.Ledger, share int64) *Cache[K, V] {
	if ledger == nil {
		return nil
	}
	return &Cache[K, V]{ledger: ledger, limit: ledger.Size() / share}
}

// Get returns the value of a key, if c has one.
func (c *Cache[K, V]) Get(key K) (value V, found bool) {
	if c == nil {
		return value, false
	}
	held := c.contents.Load()
	if held == nil {
		return value, false
	}
	stored, found := held.byKey.Load(key)
	if !found {
		return value, false
	}
	e := stored.(*entry[K, V])
	if !e.isUsed.Load() { // a store each time would take the line from other cores
		e.isUsed.Store(true)
	}
	return e.value, true
}

// Put offers a value that refers to so many bytes. If there is no room, the key may keep its old value.
func (c *Cache[K, V]) Put(key K, value V, bytes int) {
	if c == nil || int64(bytes+entryBytes) > c.limit {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	e, held := &entry[K, V]{key: key, value: value, bytes: int64(bytes + entryBytes)}, c.contents.Load()
	if held == nil {
		held = new(contents[K, V])
		c.contents.Store(held)
		held.loan = c.ledger.NewLoan(func() { c.contents.CompareAndSwap(held, nil) })
	}
	for held.bytes+e.bytes > c.limit {
		held.evict()
	}
	if held.loan.Grow(e.bytes) {
		held.bytes, held.queue = held.bytes+e.bytes, append(held.queue, e)
		held.byKey.Store(key, e) // an old value stays in the queue, and is paid for, until its turn
	}
}

// evict drops the oldest entry, or gives it another turn.
func (c *contents[K, V]) evict() {
	e := c.queue[0]
	c.queue[0], c.queue = nil, c.queue[1:]
	if e.isUsed.Swap(false) {
		c.queue = append(c.queue, e)
		return
	}
	c.byKey.CompareAndDelete(e.key, e)
	c.bytes -= e.bytes
	c.loan.Grow(-e.bytes)
}

// Clear drops all values.
func (c *Cache[K, V]) Clear() {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if held := c.contents.Load(); held != nil {
		held.loan.End()
	}
}
