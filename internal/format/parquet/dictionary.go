package parquet

import (
	"bytes"
	"math/bits"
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

// A dictionary numbers values by their bits: in the order of their first use, until it is ranked.
type dictionary struct {
	// entries has each value at its index. An index that the ranking has passed over has the first value.
	entries [1 << 16]uint64
	size    int
	hasNaN  bool
	// slots is a hash table of indices, with linear probing. An empty slot is 0, so the
	// first entry is found at any of them. It never fills, since the user gives up at maxEntries.
	slots [slotCount]uint16
	// windows spare most values the hash table. A row group has room for a few scales, or distant levels.
	windows [4]integerWindow
	opened  int
	ranking ranking
	missed  [chunk.MaxSamples]byte // scratch space
}

// values returns the entries up to the last index that may be in use.
func (d *dictionary) values() []float64 {
	return unsafecast.Slice[float64](d.entries[:max(d.size, int(d.ranking.span))])
}

// appendIndices takes a piece, and the values that its integers stand for.
func (d *dictionary) appendIndices(dst []uint16, s *chunk.Scaled, values []float64) []uint16 {
	words := unsafecast.Slice[uint64](values)
	if d.size == 0 {
		d.entries[0], d.size, d.hasNaN = words[0], 1, vector.IsNaN(words[0])
	}
	start := len(dst)
	dst = slices.Grow(dst, len(values))[:start+len(values)]
	if s.Table != nil {
		d.indexByTable(dst[start:], s.Table)
	} else if w := d.windowFor(s.Integers, s.Scale); w != nil {
		d.indexByInteger(dst[start:], words, s.Integers, w)
	} else {
		d.indexByHash(dst[start:], words)
	}
	return dst
}

// indexByTable looks each distinct value up only once.
func (d *dictionary) indexByTable(indices []uint16, table *chunk.Table) {
	var known [chunk.MaxEntries]uint16
	d.indexByHash(known[:], unsafecast.Slice[uint64](table.Values))
	rest := table.Indexes
	for ; len(rest) > 4 && len(indices) > 4; rest, indices = rest[4:], indices[4:] {
		indices[0], indices[1] = known[uint(rest[0])%chunk.MaxEntries], known[uint(rest[1])%chunk.MaxEntries]
		indices[2], indices[3] = known[uint(rest[2])%chunk.MaxEntries], known[uint(rest[3])%chunk.MaxEntries]
	}
	for row, entry := range rest {
		indices[row] = known[entry]
	}
}

// windowFor returns a window that holds all of a piece, or nil.
func (d *dictionary) windowFor(integers []int64, scale chunk.Scale) *integerWindow {
	if scale == chunk.FloatBits {
		return nil
	}
	for i := range d.opened {
		if w := &d.windows[i]; w.scale == scale && w.holds(integers) {
			return w
		}
	}
	if d.opened == len(d.windows) || !d.windows[d.opened].open(integers, scale) {
		return nil
	}
	d.opened++
	return &d.windows[d.opened-1]
}

func (d *dictionary) indexByInteger(indices []uint16, words []uint64, integers []int64, w *integerWindow) {
	for row := 0; row < len(integers); {
		row += w.find(indices[row:], integers[row:])
		for end := min(row+findRows, len(integers)); row < end; row++ {
			index, found := w.get(integers[row])
			if !found {
				index = d.findOrAdd(words[row])
				w.set(integers[row], index)
			}
			indices[row] = index
		}
	}
}

func (d *dictionary) indexByHash(indices []uint16, words []uint64) {
	missed := d.missed[:len(words)]
	d.findFirst(indices, missed, words)
	for row := 0; ; row++ {
		next := bytes.IndexByte(missed[row:], 1)
		if next < 0 {
			return
		}
		row += next
		indices[row] = d.findOrAdd(words[row])
	}
}

// findFirst fills in the indices of the values that are in their first slots, and marks the other rows.
// It has no branch, so the processor waits for many slots at once, and never guesses wrong.
func (d *dictionary) findFirst(indices []uint16, missed []byte, words []uint64) {
	indices, missed = indices[:len(words)], missed[:len(words)]
	for row, word := range words {
		i, miss := d.slots[firstSlot(word)], byte(0)
		if d.entries[i] != word {
			miss = 1
		}
		indices[row], missed[row] = i, miss
	}
}

func (d *dictionary) findOrAdd(word uint64) (index uint16) {
	for slot := firstSlot(word); ; slot = (slot + 1) % slotCount {
		switch i := d.slots[slot]; {
		case d.entries[i] == word:
			return i
		case i == 0:
			index = d.ranking.next(d.size)
			d.entries[index], d.slots[slot] = word, index
			d.size, d.hasNaN = d.size+1, d.hasNaN || vector.IsNaN(word)
			return index
		}
	}
}

func firstSlot(word uint64) uint64 { return (word ^ word>>32) * 0x9E3779B97F4A7C15 >> (64 - slotBits) }

// pays reports whether d is worth going on with after this many rows.
func (d *dictionary) pays(rows int) bool {
	return d.size < trialEntries || d.size < maxEntries && d.size < rows-rows/32
}

// rank renumbers the entries by how often they are among rows, which are all so far, and those too.
func (d *dictionary) rank(rows []uint16) {
	const minRowsEach = 4 // fewer say too little
	if d.size*minRowsEach > len(rows) {
		return
	}
	moved := d.ranking.rank(rows, d.size)
	for row, index := range rows {
		rows[row] = moved[index]
	}
	for i := range d.opened {
		d.windows[i].renumber(moved)
	}

	old := d.entries[len(d.entries)-d.size:] // which lies beyond the span, since rows are at most a page and a piece
	copy(old, d.entries[:])
	vector.FillLine(unsafecast.Slice[int64](d.entries[:d.ranking.span]), int64(old[slices.Index(moved, 0)]), 0)
	clear(d.slots[:])
	for i, word := range old {
		slot := firstSlot(word)
		for d.slots[slot] != 0 {
			slot = (slot + 1) % slotCount
		}
		d.entries[moved[i]], d.slots[slot] = word, moved[i]
	}
}

// width returns the bits of an index.
func (d *dictionary) width() uint { return uint(max(1, bits.Len(uint(d.size-1)))) }

func (d *dictionary) reset() {
	d.size, d.hasNaN, d.ranking.span = 0, false, 0
	clear(d.slots[:])
	for ; d.opened > 0; d.opened-- {
		clear(d.windows[d.opened-1].indices[:])
	}
}
