package store

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"kestrelgrid.example/sluice/internal/base/huge"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A numberCache remembers the numbers of series by their IDs. It is a hash table with linear probing, whose slots
// are in the order of a table's IDs, so that loading one misses no cache. Once it may not grow, a new series takes
// the place of the one in its first slot.
type numberCache struct {
	bytes atomic.Int64
	// onCrowded, if set, is called whenever a good part of the series have lost their places. It must not block.
	onCrowded func()

	mu            sync.RWMutex
	generation    uint64
	slots         []cacheSlot
	used, evicted int
}

type cacheSlot struct {
	id     series.ID
	number uint64 // 0 in a free slot
}

const cacheSlotBytes = int64(unsafe.Sizeof(cacheSlot{}))

func slotsIn(bytes int64) int { return int(max(bytes/cacheSlotBytes, 4)) }

// capacityOf returns how many series fit in so many slots.
func capacityOf(slots int) int { return slots * 3 / 4 }

func (c *numberCache) home(id series.ID) int {
	i, _ := bits.Mul64(id.Hi, uint64(len(c.slots)))
	return int(i)
}

// probe returns the series' slot, or the free one that it would take.
func (c *numberCache) probe(id series.ID) *cacheSlot {
	for i := c.home(id); ; i++ {
		if i == len(c.slots) {
			i = 0
		}
		if s := &c.slots[i]; s.number == 0 || s.id == id {
			return s
		}
	}
}

// get sets numbers, and returns the indexes of those that it had to leave at 0.
func (c *numberCache) get(ids []series.ID, numbers []uint64) (missed []int) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	clear(numbers)
	for i, id := range ids {
		if i%touchedSlots == 0 && c.used > 0 {
			c.touch(ids[i:min(i+touchedSlots, len(ids))])
		}
		if c.used > 0 {
			numbers[i] = c.probe(id).number
		}
		if numbers[i] == 0 {
			missed = append(missed, i)
		}
	}
	return missed
}

const touchedSlots = 128

// touch loads the first slots of some series into the processor's cache. The loop has
// no branch, so its misses overlap. The sum keeps the compiler from removing the loads.
//
//go:noinline
func (c *numberCache) touch(ids []series.ID) (sum uint64) {
	for _, id := range ids {
		home := c.home(id)
		sum += c.slots[home].id.Lo + c.slots[min(home+2, len(c.slots)-1)].number
	}
	return sum
}

// put remembers the numbers at some indexes, unless series have been dropped since they were found.
func (c *numberCache) put(generation uint64, ids []series.ID, numbers []uint64, indexes []int, maxBytes int64) {
	if !slices.ContainsFunc(indexes, func(i int) bool { return numbers[i] != 0 }) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if generation != c.generation {
		return
	}
	for _, i := range indexes {
		if numbers[i] == 0 {
			continue
		}
		if c.isFull() {
			c.grow(min(max(len(c.slots)*2, 64), slotsIn(maxBytes)))
		}
		c.add(cacheSlot{ids[i], numbers[i]})
	}
	if c.evicted > c.used/16 && c.onCrowded != nil {
		c.evicted = 0
		c.onCrowded()
	}
}

// expect makes room for so many series, and for a fifth more.
func (c *numberCache) expect(count int, maxBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.grow(min(max(count*8/5, 64), slotsIn(maxBytes)))
}

// load adds series that were expected. It reports false, and adds none, if any have been dropped since they were found.
func (c *numberCache) load(generation uint64, found []cacheSlot) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if generation != c.generation {
		return false
	}
	for _, s := range found {
		c.add(s)
	}
	return true
}

func (c *numberCache) isFull() bool { return c.used >= capacityOf(len(c.slots)) }

func (c *numberCache) add(next cacheSlot) {
	switch s := c.probe(next.id); {
	case s.number != 0:
	case !c.isFull():
		*s = next
		c.used++
	case s != &c.slots[c.home(next.id)]:
		c.slots[c.home(next.id)] = next
		c.evicted++
	default:
		// Its first slot is free. Taking it for good would fill the table, so the end of the next run
		// of slots is freed instead, which cuts off no other series.
		*s = next
		c.freeEndOfRun(c.home(next.id) + 1)
		c.evicted++
	}
}

func (c *numberCache) at(i int) *cacheSlot { return &c.slots[i%len(c.slots)] }

// freeEndOfRun frees the last slot of the first run of used slots from i on.
func (c *numberCache) freeEndOfRun(i int) {
	for c.at(i).number == 0 || c.at(i+1).number != 0 {
		i++
	}
	*c.at(i) = cacheSlot{}
}

func (c *numberCache) grow(size int) {
	if size <= len(c.slots) {
		return
	}
	old := c.slots
	c.slots, c.used = huge.Make[cacheSlot](size), 0
	c.bytes.Store(int64(size) * cacheSlotBytes)
	for _, s := range old {
		if s.number != 0 {
			c.add(s)
		}
	}
}

// drop starts a generation without some series.
func (c *numberCache) drop(generation uint64, dropped version.NumberSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.generation = generation
	c.deleteFunc(dropped.Has)
}

// forget frees the places of some series that still exist.
func (c *numberCache) forget(isUnwanted func(number uint64) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deleteFunc(isUnwanted)
}

// deleteFunc takes each series out, and puts those that stay back in. It begins after a free
// slot, so a series can only move towards its first slot, among those that are done.
func (c *numberCache) deleteFunc(goes func(number uint64) bool) {
	free := slices.Index(c.slots, cacheSlot{})
	for _, part := range [][]cacheSlot{c.slots[free+1:], c.slots[:free+1]} {
		for i, s := range part {
			if s.number == 0 {
				continue
			}
			part[i] = cacheSlot{}
			if c.used--; !goes(s.number) {
				c.add(s)
			}
		}
	}
}
