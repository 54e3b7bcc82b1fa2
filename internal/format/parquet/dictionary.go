package parquet

import (
	"slices"

	"github.com/parquet-go/bitpack/unsafecast"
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
}

func (d *dictionary) values() []float64 { return unsafecast.Slice[float64](d.entries[:d.size]) }

// appendIndices takes from 1 to trialEntries values.
func (d *dictionary) appendIndices(dst []int32, values []float64) []int32 {
	words := unsafecast.Slice[uint64](values)
	if d.size == 0 {
		d.entries[0], d.size = words[0], 1
	}
	start := len(dst)
	dst = slices.Grow(dst, len(values))[:start+len(values)]
	indices := dst[start:]
	for row := 0; ; row++ {
		if row += d.findFirst(indices[row:], words[row:]); row == len(values) {
			return dst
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
}
