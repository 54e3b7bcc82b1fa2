package parquet

import (
	"slices"

	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/chunk"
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

// An integerTable finds a dictionary's indices by a chunk's integers, for a window of them at one scale.
// Neighbouring series of a metric use a small part of it, which stays in the fastest cache.
type integerTable struct {
	scale chunk.Scale
	first int64 // of the window
	used  bounds[int64]
	// indices holds one more than each index, so that 0 means an integer that has not come yet.
	indices [windowIntegers]uint16
}

const windowIntegers = 1 << 16

func (t *integerTable) covers(integer int64) bool { return uint64(integer-t.first) < windowIntegers }

// aim moves the window to a piece if need be, and reports whether it lies there.
func (t *integerTable) aim(integers []int64, scale chunk.Scale) bool {
	const longPiece = 256 // a shorter one would not repay clearing the table
	switch {
	case scale == chunk.FloatBits:
		return false
	case t.used.any && scale == t.scale && t.covers(integers[0]):
		return true
	case t.used.any && len(integers) < longPiece:
		return false
	}
	t.reset()
	t.scale, t.first = scale, integers[0]-windowIntegers/2
	return true
}

// find fills in indices for as long as the integers are in t, and returns how many were.
func (t *integerTable) find(indices []int32, integers []int64) (found int) {
	indices = indices[:len(integers)]
	first := t.first
	for ; found < len(integers)-3; found += 4 {
		x, out := (*[4]int64)(integers[found:]), (*[4]int32)(indices[found:])
		p, q, r, s := x[0]-first, x[1]-first, x[2]-first, x[3]-first
		a, b := int32(t.indices[uint16(p)])-1, int32(t.indices[uint16(q)])-1
		c, d := int32(t.indices[uint16(r)])-1, int32(t.indices[uint16(s)])-1
		if a|b|c|d < 0 || uint64(p|q|r|s) >= windowIntegers {
			break
		}
		out[0], out[1], out[2], out[3] = a, b, c, d
	}
	for ; found < len(integers) && t.covers(integers[found]) && t.indices[integers[found]-first] > 0; found++ {
		indices[found] = int32(t.indices[integers[found]-first]) - 1
	}
	return found
}

func (t *integerTable) add(integer int64, index int32) {
	t.indices[integer-t.first] = uint16(index + 1)
	t.used.add(integer - t.first)
}

func (t *integerTable) reset() {
	clear(t.indices[t.used.low : t.used.high+1])
	t.used = bounds[int64]{}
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
	done := 0
	if d.shortcut.aim(integers, scale) {
		done = d.indexByInteger(dst[start:], words, integers)
	}
	d.indexByHash(dst[start+done:], words[done:])
	return dst
}

// indexByInteger goes on until an integer lies outside the window, and returns how many it did.
func (d *dictionary) indexByInteger(indices []int32, words []uint64, integers []int64) (done int) {
	for ; ; done++ {
		done += d.shortcut.find(indices[done:], integers[done:])
		if done == len(words) || !d.shortcut.covers(integers[done]) {
			return done
		}
		indices[done] = d.findOrAdd(words[done])
		d.shortcut.add(integers[done], indices[done])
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
