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

// A numberCache remembers the numbers of series by their IDs. It is divided by ID into parts of up to maxPartBytes,
// each of which grows by itself. So growing never holds up writes for long, and takes little memory twice.
type numberCache struct {
	bytes atomic.Int64
	// onCrowded, if set, is called whenever a good part of the series have found no free place. It must not block.
	onCrowded func()

	mu         sync.RWMutex
	generation uint64
	parts      []cachePart
	maxSlots   int  // of a part
	crowding   int  // counts the series that have found their part full
	isOff      bool // see turnOff
}

const (
	maxPartBytes = 24 << 20
	// A full cache takes in one of so many series that it has missed. Series report in turn, so taking each
	// would push out the ones that are about to be needed, and a cache of three quarters would find only half.
	admittedShare = 8
)

// init sets the most that the cache may hold.
func (c *numberCache) init(maxBytes int64) {
	c.parts = make([]cachePart, maxBytes/maxPartBytes+1)
	c.maxSlots = int(max(maxBytes/int64(len(c.parts))/cacheSlotBytes, 6))
	for i := range c.parts {
		c.parts[i].parts = uint64(len(c.parts))
	}
}

// capacity returns how many series fit.
func (c *numberCache) capacity() int { return len(c.parts) * capacityOf(c.maxSlots) }

func (c *numberCache) partOf(id series.ID) *cachePart {
	i, _ := bits.Mul64(id.Hi, uint64(len(c.parts)))
	return &c.parts[i]
}

// get sets numbers, and returns the indexes of those that it had to leave at 0.
func (c *numberCache) get(ids []series.ID, numbers []uint64) (missed []int) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	clear(numbers)
	for i, id := range ids {
		if i%touchedSlots == 0 {
			c.touch(ids[i:min(i+touchedSlots, len(ids))])
		}
		if p := c.partOf(id); p.used > 0 {
			numbers[i] = p.probe(id).number
		}
		if numbers[i] == 0 {
			missed = append(missed, i)
		}
	}
	return missed
}

const touchedSlots = 128

// touch loads the first slots of some series into the processor's cache. No branch depends on
// a slot, so the misses overlap. The sum keeps the compiler from removing the loads.
//
//go:noinline
func (c *numberCache) touch(ids []series.ID) (sum uint64) { //nolint:unparam // see above
	for _, id := range ids {
		if p := c.partOf(id); p.used > 0 {
			home := p.home(id)
			sum += p.slots[home].id.Lo + p.slots[min(home+2, len(p.slots)-1)].number + p.slots[min(home+5, len(p.slots)-1)].id.Hi
		}
	}
	return sum
}

// put remembers the numbers at some indexes, unless series have been dropped since they were found.
// areNew says that the series have just got those numbers.
func (c *numberCache) put(generation uint64, ids []series.ID, numbers []uint64, indexes []int, areNew bool) {
	if !slices.ContainsFunc(indexes, func(i int) bool { return numbers[i] != 0 }) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if generation != c.generation || c.isOff {
		return
	}
	for n, i := range indexes {
		if areNew && n%touchedSlots == 0 {
			c.touch(ids[i:min(i+touchedSlots, len(ids))])
		}
		if numbers[i] == 0 {
			continue
		}
		p := c.partOf(ids[i])
		if p.isFull() {
			c.grow(p, len(p.slots)+len(p.slots)/5)
		}
		if p.isFull() {
			if c.crowding++; !areNew && c.crowding%admittedShare != 0 {
				continue
			}
		}
		p.add(cacheSlot{ids[i], numbers[i]})
	}
	if c.crowding > c.capacity()/16 && c.onCrowded != nil {
		c.crowding = 0
		c.onCrowded()
	}
}

func (c *numberCache) grow(p *cachePart, slots int) {
	if slots = min(max(slots, 64), c.maxSlots); slots > len(p.slots) && !c.isOff {
		c.bytes.Add(int64(slots-len(p.slots)) * cacheSlotBytes)
		p.resize(slots)
	}
}

// expect makes room for so many series, and for a tenth more.
func (c *numberCache) expect(count int) {
	for i := range c.parts {
		c.mu.Lock()
		c.grow(&c.parts[i], count/len(c.parts)*4/3)
		c.mu.Unlock()
	}
}

// load adds series that were expected. It reports false, and adds none, if any have been dropped since they were found.
func (c *numberCache) load(generation uint64, found []cacheSlot) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if generation != c.generation {
		return false
	}
	for _, s := range found {
		if p := c.partOf(s.id); len(p.slots) > 0 { // or else the cache has been off since they were expected
			p.add(s)
		}
	}
	return true
}

// drop starts a generation without some series.
func (c *numberCache) drop(generation uint64, dropped version.NumberSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.generation = generation
	for i := range c.parts {
		c.parts[i].deleteFunc(dropped.Has)
	}
}

// forget frees the places of some series that still exist.
func (c *numberCache) forget(isUnwanted func(number uint64) bool) {
	for i := range c.parts {
		c.mu.Lock()
		c.parts[i].deleteFunc(isUnwanted)
		c.mu.Unlock()
	}
}

// turnOff frees all of the cache's memory. It remembers nothing until turnOn.
func (c *numberCache) turnOff() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.parts {
		c.parts[i].slots, c.parts[i].used = nil, 0
	}
	c.isOff = true
	c.bytes.Store(0)
}

func (c *numberCache) turnOn() (wasOff bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wasOff, c.isOff = c.isOff, false
	return wasOff
}

// A cachePart is a hash table with linear probing, whose slots are in the order of a table's IDs, so that
// loading one misses no cache. When it is full, a new series takes the place of the one in its first slot.
type cachePart struct {
	parts uint64 // in its cache
	slots []cacheSlot
	used  int
}

type cacheSlot struct {
	id     series.ID
	number uint64 // 0 in a free slot
}

const cacheSlotBytes = int64(unsafe.Sizeof(cacheSlot{}))

// capacityOf returns how many series fit in so many slots.
func capacityOf(slots int) int { return slots * 5 / 6 }

func (p *cachePart) isFull() bool { return p.used >= capacityOf(len(p.slots)) }

func (p *cachePart) home(id series.ID) int {
	i, _ := bits.Mul64(id.Hi*p.parts, uint64(len(p.slots))) // what choosing the part has left of the ID
	return int(i)
}

// probe returns the series' slot, or the free one that it would take.
func (p *cachePart) probe(id series.ID) *cacheSlot {
	for i := p.home(id); ; i++ {
		if i == len(p.slots) {
			i = 0
		}
		if s := &p.slots[i]; s.number == 0 || s.id == id {
			return s
		}
	}
}

func (p *cachePart) add(next cacheSlot) {
	switch s := p.probe(next.id); {
	case s.number != 0:
	case !p.isFull():
		*s = next
		p.used++
	case s != &p.slots[p.home(next.id)]:
		p.slots[p.home(next.id)] = next
	default:
		// Its first slot is free. Taking it for good would fill the table, so the end of the next run
		// of slots is freed instead, which cuts off no other series.
		*s = next
		p.freeEndOfRun(p.home(next.id) + 1)
	}
}

func (p *cachePart) at(i int) *cacheSlot { return &p.slots[i%len(p.slots)] }

// freeEndOfRun frees the last slot of the first run of used slots from i on.
func (p *cachePart) freeEndOfRun(i int) {
	for p.at(i).number == 0 || p.at(i+1).number != 0 {
		i++
	}
	*p.at(i) = cacheSlot{}
}

// deleteFunc takes each series out, and puts those that stay back in. It begins after a free
// slot, so a series can only move towards its first slot, among those that are done.
func (p *cachePart) deleteFunc(goes func(number uint64) bool) {
	free := slices.Index(p.slots, cacheSlot{})
	for _, part := range [][]cacheSlot{p.slots[free+1:], p.slots[:free+1]} {
		for i, s := range part {
			if s.number == 0 {
				continue
			}
			part[i] = cacheSlot{}
			if p.used--; !goes(s.number) {
				p.add(s)
			}
		}
	}
}

func (p *cachePart) resize(slots int) {
	old := p.slots
	p.slots = huge.Make[cacheSlot](slots)
	for _, s := range old {
		if s.number != 0 {
			*p.probe(s.id) = s
		}
	}
}
