package chunk

import (
	"encoding/binary"
	"slices"
)

// A sensor whose steps are not round, such as 0.067 or 400/32767, repeats a few
// values that lie far apart on any scale. Its chunk lists those values once, in
// rising order, and has a column of indexes into that table.
const (
	// tableScale is the scale byte of such a chunk.
	tableScale = 0xFE
	// MaxEntries is the size of the largest table.
	MaxEntries = 512
	// A table rarely pays among fewer values, or if they take fewer bits each without it.
	minTabled, minTabledBits = 256, 2
	// It does gain a little among minTabledInDay, which is worth the time if the chunk spans most of a day.
	// Such a chunk is all that a slow meter will ever have for that day, while a shorter one is soon merged.
	minTabledInDay, mostOfADay = 48, Window * 3 / 4
	// A search for a table ends once it has found this many entries, and a third of the values seen besides.
	// Among few values, a third of them all takes the place of this number.
	earlyEntries = 64

	slotBits = 11
)

// A tableWriter finds the distinct values of a chunk.
type tableWriter struct {
	slots   [1 << slotBits]uint16 // a hash table of numbers in found, plus 1
	found   []int64               // the entries' bits, in the order of their first use
	numbers []uint16              // of each value's entry in found
	entries []int64               // the entries' bits, in order
}

// mostEntries returns the size of the largest table that is worth trying for count values, which span some time.
func mostEntries(count int, span int64) int {
	switch {
	case count >= minTabled:
		return min(MaxEntries, count/2)
	case count >= minTabledInDay && span >= mostOfADay:
		return count * 2 / 3
	default:
		return 0
	}
}

// isDense reports whether neighbours in x often differ by just their column's unit.
// A table would then hardly shorten the steps.
func isDense(x []int64, unit int64) bool {
	x = x[:min(len(x), 2*blockLen)]
	count := 0
	for i := 1; i < len(x) && count < 2; i++ {
		if delta := x[i] - x[i-1]; delta == unit || delta == -unit {
			count++
		}
	}
	return count == 2
}

// collect finds up to most entries for values. It gives up as soon as they seem to repeat too seldom.
func (t *tableWriter) collect(values []float64, most int) (ok bool) {
	clear(t.slots[:])
	t.found, t.numbers = t.found[:0], resize(t.numbers, len(values))
	early := min(earlyEntries, len(values)/3)
	for i, bits := range asIntegers(values) {
		slot := t.slot(bits)
		if *slot == 0 {
			if len(t.found) == most || len(t.found) > early+i/3 {
				return false
			}
			t.found = append(t.found, bits)
			*slot = uint16(len(t.found))
		}
		t.numbers[i] = *slot - 1
	}
	return true
}

func (t *tableWriter) sortEntries() {
	t.entries = resize(t.entries, len(t.found))
	for i, bits := range t.found {
		t.entries[i] = sortable(bits)
	}
	slices.Sort(t.entries)
	for i, key := range t.entries {
		t.entries[i] = sortable(key)
	}
}

// sortable turns a float's bits into an integer that is ordered as the float is, and back.
func sortable(bits int64) int64 { return bits ^ int64(uint64(bits>>63)>>1) }

// slot returns the slot that has the entry with these bits, or the free one for it.
func (t *tableWriter) slot(bits int64) *uint16 {
	const golden = 0x9E3779B97F4A7C15
	for at := uint64(bits^bits>>32) * golden >> (64 - slotBits); ; at++ {
		slot := &t.slots[at%uint64(len(t.slots))]
		if *slot == 0 || t.found[*slot-1] == bits {
			return slot
		}
	}
}

// append appends the values that were collected. It uses c as scratch.
func (t *tableWriter) append(dst []byte, c *conversion, columns *columnWriter) []byte {
	t.sortEntries()
	c.convert(asFloats(t.entries), true)
	dst = binary.AppendUvarint(dst, uint64(len(t.entries)))
	dst = c.append(append(dst, c.scaleByte()), columns)

	var ranks [MaxEntries]uint16
	for rank, bits := range t.entries {
		ranks[*t.slot(bits)-1] = uint16(rank)
	}
	indexes := resize(c.integers, len(t.numbers))
	for i, number := range t.numbers {
		indexes[i] = int64(ranks[number%MaxEntries])
	}
	return columns.append(dst, indexes, 0)
}

// readTable fills in the values of a chunk with a table.
func (d *Decoder) readTable(s *Scaled) {
	count := d.uvarint()
	if count == 0 || count > MaxEntries {
		d.fail("table size out of range")
		return
	}
	d.entries = resize(d.entries, int(count))
	entries, x, indexes := d.entries, s.Integers, s.Integers
	s.Scale = d.readValues(entries, d.byte())
	if d.wanted.integers {
		d.table = Table{resize(d.table.Values, len(entries)), resize(d.table.Indexes, len(x))}
		s.Scale.floats(d.table.Values, entries)
		s.Table, indexes = &d.table, d.table.Indexes
	}
	d.readColumn(indexes)
	for i, index := range indexes[:len(x)] {
		if uint64(index) >= uint64(len(entries)) {
			d.fail("index out of range")
			break
		}
		x[i] = entries[index]
	}
}
