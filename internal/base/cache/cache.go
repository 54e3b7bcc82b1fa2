// Package cache keeps immutable values in the memory that a ledger has idle.
//
// A [Cache] only borrows its memory, and drops all its values when a request needs that. So it never makes a request
// wait or fail, and a caller must always be able to compute a value again:
//
//	page, found := pages.Get(id)
//	if !found {
//		page = read(id)
//		pages.Put(id, page, len(page))
//	}
package cache

import (
	"hash/maphash"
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
	buckets []atomic.Pointer[entry[K, V]] // a sync.Map misses the processor's cache twice as often
	queue   []*entry[K, V]
	bytes   int64
	loan    *flow.Loan
}

type entry[K comparable, V any] struct {
	next   atomic.Pointer[entry[K, V]] // an older one in its bucket
	key    K
	value  V
	bytes  int64
	isUsed atomic.Bool
}

const (
	// entryBytes covers an entry with a small key and value, and its places in a bucket and the queue.
	entryBytes = 256
	// usualBytes is the size of the values of which a full cache has one in each bucket.
	usualBytes = 4 << 10
)

var seed = maphash.MakeSeed()

func (c *contents[K, V]) bucket(key K) *atomic.Pointer[entry[K, V]] {
	return &c.buckets[maphash.Comparable(seed, key)%uint64(len(c.buckets))]
}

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
	e := held.bucket(key).Load()
	for e != nil && e.key != key {
		e = e.next.Load()
	}
	if e == nil {
		return value, false
	}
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
		held = &contents[K, V]{buckets: make([]atomic.Pointer[entry[K, V]], 1+c.limit/usualBytes)}
		c.contents.Store(held)
		held.loan = c.ledger.NewLoan(func() { c.contents.CompareAndSwap(held, nil) })
	}
	for held.bytes+e.bytes > c.limit {
		held.evict()
	}
	if held.loan.Grow(e.bytes) {
		held.bytes, held.queue = held.bytes+e.bytes, append(held.queue, e)
		bucket := held.bucket(key)
		e.next.Store(bucket.Load())
		bucket.Store(e)
		unlink(&e.next, func(old *entry[K, V]) bool { return old.key == key }) // which stays in the queue, and is paid for, until its turn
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
	unlink(c.bucket(e.key), func(other *entry[K, V]) bool { return other == e })
	c.bytes -= e.bytes
	c.loan.Grow(-e.bytes)
}

// unlink takes the first entry that picks accepts out of a chain. A Get that has reached it still goes on from there.
func unlink[K comparable, V any](link *atomic.Pointer[entry[K, V]], picks func(*entry[K, V]) bool) {
	for e := link.Load(); e != nil; link, e = &e.next, e.next.Load() {
		if picks(e) {
			link.Store(e.next.Load())
			return
		}
	}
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
