package parquet

import (
	"slices"

	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/vector"
)

const (
	maxEntries = 48 << 10
	// trialEntries is how large a dictionary gets before it must have had repeats.
	trialEntries = 4 << 10
	slotBits     = 17
	slotCount    = 1 << slotBits
)

// A dictionary numbers values by their bits, in the order of their first use.
type dictionary struct {
	entries [1 << 16]uint64
	size    int
	// slots is a hash table of indices, with linear probing. An empty slot is 0, so the
	// first entry is found at any of them. It never fills, since the user gives up at maxEntries.
	slots [slotCount]uint16
	// shortcut spares most values the hash table.
	shortcut integerTable
}

// An integerTable finds a dictionary's indices by the low 16 bits of a chunk's integers. These
// identify a value as long as all integers have one scale, and lie within 65,536 of each other.
type integerTable struct {
	scale chunk.Scale
	seen  bounds[int64]
	// indices holds one more than each index, so that 0 means an integer that has not come yet.
	indices [1 << 16]uint16
}

// admit reports whether t can take the integers. It forgets those of earlier pieces to make room.
func (t *integerTable) admit(integers []int64, scale chunk.Scale) bool {
	// A short piece would not repay clearing the table.
	const longPiece = 256
	fits := func(low, high int64) bool { return uint64(high-low) < uint64(len(t.indices)) }
	low, high := vector.LineRange(integers, 0, 0)
	if !fits(low, high) {
		return false
	}
	if t.seen.any && (scale != t.scale || !fits(min(low, t.seen.low), max(high, t.seen.high))) {
		if len(integers) < longPiece {
			return false
		}
		t.reset()
	}
	t.scale = scale
	t.seen.add(low)
	t.seen.add(high)
	return true
}

// find fills in indices for as long as the integers are in t, and returns how many were.
func (t *integerTable) find(indices []int32, integers []int64) (found int) {
	indices = indices[:len(integers)]
	for ; found < len(integers)-3; found += 4 {
		x, out := (*[4]int64)(integers[found:]), (*[4]int32)(indices[found:])
		a, b := int32(t.indices[uint16(x[0])])-1, int32(t.indices[uint16(x[1])])-1
		c, d := int32(t.indices[uint16(x[2])])-1, int32(t.indices[uint16(x[3])])-1
		if a|b|c|d < 0 {
			break
		}
		out[0], out[1], out[2], out[3] = a, b, c, d
	}
	for ; found < len(integers) && t.indices[uint16(integers[found])] > 0; found++ {
		indices[found] = int32(t.indices[uint16(integers[found])]) - 1
	}
	return found
}

func (t *integerTable) reset() {
	if from, to := int(uint16(t.seen.low)), int(uint16(t.seen.high)); from <= to {
		clear(t.indices[from : to+1])
	} else {
		clear(t.indices[from:])
		clear(t.indices[:to+1])
	}
	t.seen = bounds[int64]{}
}

func (d *dictionary) values() []float64 { return unsafecast.Slice[float64](d.entries[:d.size]) }

// appendIndices takes from 1 to trialEntries values, and the integers that stand for them.
func (d *dictionary) appendIndices(dst []int32, values []float64, integers []int64, scale chunk.Scale) []int32 {
	words := unsafecast.Slice[uint64](values)
	if d.size == 0 {
		d.entries[0], d.size = words[0], 1
	}
	start := len(dst)
	dst = slices.Grow(dst, len(values))[:start+len(values)]
	if d.shortcut.admit(integers, scale) {
		d.indexByInteger(dst[start:], words, integers)
	} else {
		d.indexByHash(dst[start:], words)
	}
	return dst
}

func (d *dictionary) indexByInteger(indices []int32, words []uint64, integers []int64) {
	for row := 0; ; row++ {
		row += d.shortcut.find(indices[row:], integers[row:])
		if row == len(words) {
			return
		}
		indices[row] = d.findOrAdd(words[row])
		d.shortcut.indices[uint16(integers[row])] = uint16(indices[row] + 1)
	}
}

func (d *dictionary) indexByHash(indices []int32, words []uint64) {
	for row := 0; ; row++ {
		row += d.findFirst(indices[row:], words[row:])
		if row == len(words) {
			return
		}
		indices[row] = d.findOrAdd(words[row])
	}
}

// findFirst fills in indices for as long as values are in their first slots, and
// returns how many were. It calls nothing, so that its loop stays in registers.
func (d *dictionary) findFirst(indices []int32, words []uint64) (found int) {
	indices = indices[:len(words)]
	for row, word := range words {
		i := d.slots[firstSlot(word)]
		if d.entries[i] != word {
			return row
		}
		indices[row] = int32(i)
	}
	return len(words)
}

func (d *dictionary) findOrAdd(word uint64) int32 {
	for slot := firstSlot(word); ; slot = (slot + 1) % slotCount {
		switch i := d.slots[slot]; {
		case d.entries[i] == word:
			return int32(i)
		case i == 0:
			d.entries[d.size], d.slots[slot] = word, uint16(d.size)
			d.size++
			return int32(d.size - 1)
		}
	}
}

func firstSlot(word uint64) uint64 { return (word ^ word>>32) * 0x9E3779B97F4A7C15 >> (64 - slotBits) }

// pays reports whether d is worth going on with after this many rows.
func (d *dictionary) pays(rows int) bool {
	return d.size < trialEntries || d.size < maxEntries && d.size < rows-rows/32
}

func (d *dictionary) reset() {
	d.size = 0
	clear(d.slots[:])
	d.shortcut.reset()
}
