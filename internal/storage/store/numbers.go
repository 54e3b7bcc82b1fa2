package store

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// findNumbers sets numbers to those of the series with the given IDs, or to 0 for a new one.
func (s *Store) findNumbers(v *view, ids []series.ID, numbers []uint64) error {
	missed := s.cache.get(ids, numbers)
	if len(missed) == 0 {
		return nil
	}
	// A series that was dropped and has come back is in two parts of the table, so the newest is asked first.
	for _, m := range slices.Backward(slices.Collect(v.memtables)) {
		for _, i := range missed {
			if numbers[i] == 0 {
				numbers[i] = m.series.Number(ids[i])
			}
		}
	}
	var wanted []int
	for _, f := range slices.Backward(v.Tables) {
		filter, err := s.filterOf(v, f)
		if err != nil {
			return err
		}
		wanted = wanted[:0]
		for _, i := range missed {
			if numbers[i] == 0 && filter.MayContain(ids[i]) {
				wanted = append(wanted, i)
			}
		}
		// In the file's order, each page is read once.
		slices.SortFunc(wanted, func(a, b int) int { return cmp.Compare(ids[a].Hi, ids[b].Hi) })
		finder := f.open().Finder()
		for _, i := range wanted {
			numbers[i], err = finder.Number(ids[i])
			if err != nil {
				return err
			}
		}
	}
	for _, i := range missed {
		if v.isDropped(numbers[i]) {
			numbers[i] = 0
		}
	}
	s.cache.put(v.generation(), ids, numbers, missed, s.budget.cache())
	return nil
}

// filterOf returns a table's filter if there is room for it, and otherwise the empty one.
func (s *Store) filterOf(v *view, f *tableFile) (table.Filter, error) {
	if filter := f.filter.Load(); filter != nil {
		return *filter, nil
	}
	if f.damaged.Load() || v.filterBytes()+int64(f.Filter.Size) > s.budget.filters() {
		return nil, nil
	}
	filter, err := f.open().ReadFilter()
	if err != nil {
		return nil, err
	}
	f.filter.Store(&filter)
	return filter, nil
}

// A numberCache remembers the numbers of series by their IDs. It is a hash table with linear
// probing. Once it may not grow, a new series takes the place of the one in its first slot.
type numberCache struct {
	bytes atomic.Int64

	mu         sync.RWMutex
	generation uint64
	slots      []cacheSlot
	used       int
}

type cacheSlot struct {
	id     series.ID
	number uint64 // 0 in a free slot
}

const cacheSlotBytes = int64(unsafe.Sizeof(cacheSlot{}))

func (c *numberCache) home(id series.ID) int {
	i, _ := bits.Mul64(id.Lo, uint64(len(c.slots)))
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
		if i%warmSlots == 0 && c.used > 0 {
			c.warm(ids[i:min(i+warmSlots, len(ids))])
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

const warmSlots = 128

// warm loads the first slots of some series into the processor's cache. The loop has
// no branch, so its misses overlap. The sum keeps the compiler from removing the loads.
//
//go:noinline
func (c *numberCache) warm(ids []series.ID) (sum uint64) {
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
		if c.full() {
			c.grow(int(max(maxBytes/cacheSlotBytes, 4)))
		}
		c.add(cacheSlot{ids[i], numbers[i]})
	}
}

func (c *numberCache) full() bool { return c.used >= len(c.slots)*3/4 }

func (c *numberCache) add(next cacheSlot) {
	switch s := c.probe(next.id); {
	case s.number != 0:
	case !c.full():
		*s = next
		c.used++
	case s != &c.slots[c.home(next.id)]:
		c.slots[c.home(next.id)] = next
	default:
		// Its first slot is free. Taking it for good would fill the table, so the end of the next run
		// of slots is freed instead, which cuts off no other series.
		*s = next
		c.freeEndOfRun(c.home(next.id) + 1)
	}
}

// freeEndOfRun frees the last slot of the first run of used slots from i on.
func (c *numberCache) freeEndOfRun(i int) {
	at := func(i int) *cacheSlot { return &c.slots[i%len(c.slots)] }
	for at(i).number == 0 || at(i+1).number != 0 {
		i++
	}
	*at(i) = cacheSlot{}
}

func (c *numberCache) grow(maxSlots int) {
	if size := min(max(len(c.slots)*2, 64), maxSlots); size > len(c.slots) {
		c.rebuild(size, numberSet{})
	}
}

func (c *numberCache) rebuild(size int, dropped numberSet) {
	old := c.slots
	c.slots, c.used = make([]cacheSlot, size), 0
	c.bytes.Store(int64(size) * cacheSlotBytes)
	for _, s := range old {
		if s.number != 0 && !dropped.has(s.number) {
			c.add(s)
		}
	}
}

// drop starts a generation without some series.
func (c *numberCache) drop(generation uint64, dropped numberSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.generation = generation
	c.rebuild(len(c.slots), dropped)
}
