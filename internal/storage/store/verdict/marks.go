package verdict

import (
	"math/bits"
	"sync"

	"kestrelgrid.example/sluice/internal/model/vector"
)

// marks bound the times that items have claimed, for each series and day. They may report an overlap that is none,
// but miss none. It is a hash table with linear probing: Go's map would double what the log's goroutine pays for a sample.
type marks struct {
	slots *[]mark // their count is a power of two
	used  int
}

type mark struct {
	key         uint64 // 0 in a free slot
	first, last uint32
}

const markBytes = 16

// idleSlots holds tables by the logarithm of their size.
var idleSlots [bits.UintSize]sync.Pool

func (c *itemRange) key() uint64 { return (c.id.Lo+uint64(c.day))*0x9E3779B97F4A7C15 | 1 }

func (m *marks) home(key uint64) uint64 {
	i, _ := bits.Mul64(key, uint64(len(*m.slots)))
	return i
}

// warm loads the slots of a group of claims into the processor's cache.
func (m *marks) warm(claims []itemRange) {
	if m.slots == nil {
		return
	}
	var homes [GroupItems]*byte
	for i := range claims {
		homes[i] = vector.FirstByte(&(*m.slots)[m.home(claims[i].key())])
	}
	vector.Touch(homes[:len(claims)])
}

// probe returns the slot of a key, or the free one that it would take.
func (m *marks) probe(key uint64) *mark {
	slots := *m.slots
	for i := m.home(key); ; i = (i + 1) & uint64(len(slots)-1) {
		if s := &slots[i]; s.key == key || s.key == 0 {
			return s
		}
	}
}

func (s *mark) overlaps(c *itemRange) bool {
	return s.key != 0 && s.first <= c.last && c.first <= s.last
}

// overlap reports whether an earlier claim may have one of c's times.
func (m *marks) overlap(c *itemRange) bool { return m.used > 0 && m.probe(c.key()).overlaps(c) }

// add marks a claim, for which room must be reserved. It returns what overlap would have.
func (m *marks) add(c *itemRange) (overlaps bool) {
	s := m.probe(c.key())
	if s.key == 0 {
		*s = mark{c.key(), c.first, c.last}
		m.used++
		return false
	}
	overlaps = s.overlaps(c)
	s.first, s.last = min(s.first, c.first), max(s.last, c.last)
	return overlaps
}

// reserve makes room for so many more claims.
func (m *marks) reserve(more int) {
	size := bits.Len(uint(2 * (m.used + more)))
	if m.slots != nil && len(*m.slots) >= 1<<size {
		return
	}
	old := *m
	if m.slots, _ = idleSlots[size].Get().(*[]mark); m.slots == nil {
		m.slots = new(make([]mark, 1<<size))
	}
	clear(*m.slots)
	if old.slots == nil {
		return
	}
	for _, s := range *old.slots {
		if s.key != 0 {
			*m.probe(s.key) = s
		}
	}
	old.release()
}

func (m *marks) release() {
	if m.slots != nil {
		idleSlots[bits.TrailingZeros(uint(len(*m.slots)))].Put(m.slots)
	}
	*m = marks{}
}
