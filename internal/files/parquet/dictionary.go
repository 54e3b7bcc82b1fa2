package parquet

import (
	"math"
	"slices"

	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/chunk"
	"kestrelgrid.example/sluice/internal/series"
)

const (
	maxEntries = 48 << 10
	// trialEntries is how large a dictionary gets before it must have had repeats.
	trialEntries = 4 << 10
	slotCount    = 1 << 17
)

// A dictionary numbers values by their bits, in the order of their first use.
//
// A value's first slot is its decimal digits, so the values of a gauge lie side by
// side and never collide. Any others find their slot by a hash.
type dictionary struct {
	entries [1 << 16]uint64
	size    int
	// slots holds indices of entries. An empty slot is 0, so the first entry is found
	// at any of them. They never fill, since the user gives up at maxEntries.
	slots [slotCount]uint16
	shift float64 // the power of ten that makes the first values whole
}

func (d *dictionary) values() []float64 { return unsafecast.Slice[float64](d.entries[:d.size]) }

// appendIndices takes from 1 to trialEntries values.
func (d *dictionary) appendIndices(dst []int32, values []float64) []int32 {
	if d.size == 0 {
		d.entries[0], d.size, d.shift = math.Float64bits(values[0]), 1, chunk.GuessDivisor(values)
	}
	start := len(dst)
	dst = slices.Grow(dst, len(values))[:start+len(values)]
	indices := dst[start:]
	for row := 0; ; row++ {
		if row += d.findFirst(indices[row:], values[row:]); row == len(values) {
			return dst
		}
		indices[row] = d.findOrAdd(values[row])
	}
}

// findFirst fills in indices for as long as values are in their first slots, and
// returns how many were. It calls nothing, so that its loop stays in registers.
func (d *dictionary) findFirst(indices []int32, values []float64) (found int) {
	words, shift := unsafecast.Slice[uint64](values)[:len(values)], d.shift
	indices = indices[:len(values)]
	for row, v := range values {
		i := d.slots[firstSlot(v, shift)]
		if d.entries[i] != words[row] {
			return row
		}
		indices[row] = int32(i)
	}
	return len(values)
}

func (d *dictionary) findOrAdd(v float64) int32 {
	word := math.Float64bits(v)
	for slot, stride := firstSlot(v, d.shift), series.Mix(word)|1; ; slot = (slot + stride) % slotCount {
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

// firstSlot rounds by pushing the fraction out of the mantissa.
func firstSlot(v, shift float64) uint64 {
	return math.Float64bits(float64(v*shift)+3<<51) % slotCount
}

// pays reports whether d is worth going on with after this many rows.
func (d *dictionary) pays(rows int) bool {
	return d.size < trialEntries || d.size < maxEntries && d.size < rows-rows/32
}

func (d *dictionary) reset() {
	d.size = 0
	clear(d.slots[:])
}
