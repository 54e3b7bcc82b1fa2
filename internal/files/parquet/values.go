package parquet

import (
	"math"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/plain"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/format"
)

// A valueColumn begins each row group with a dictionary, which suits gauges and
// states, and goes on with plain values if they turn out not to repeat. Series
// come sorted by name, so a row group seldom mixes kinds.
type valueColumn struct {
	column
	known   dictionary
	indices []int32 // of the page being filled, while the dictionary is in use
	plain   []byte  // likewise, afterwards
	packed  []byte
	isPlain bool

	bounds bounds[float64]
	sawNaN bool
}

func (c *valueColumn) add(values []float64) {
	for part := range slices.Chunk(values, trialEntries) {
		c.addPart(part)
	}
}

// addPart takes few enough values that the dictionary can't overflow.
func (c *valueColumn) addPart(values []float64) {
	if !c.isPlain {
		before := len(c.known.values)
		c.indices = c.known.appendIndices(c.indices, values)
		c.observe(c.known.values[before:])
		if giveUp := !c.known.pays(int(c.rows) + len(c.indices)); giveUp || len(c.indices) >= pageSamples {
			c.endPage()
			c.isPlain = giveUp
		}
		return
	}
	c.observe(values)
	if c.plain = appendPlain(c.plain, values); len(c.plain) >= 8*pageSamples {
		c.endPage()
	}
}

func (c *valueColumn) observe(values []float64) {
	low, high := math.Inf(1), math.Inf(-1)
	for _, v := range values {
		if v < low {
			low = v
		}
		if v > high {
			high = v
		} else if math.IsNaN(v) {
			c.sawNaN = true
		}
	}
	if low <= high {
		c.bounds.add(low)
		c.bounds.add(high)
	}
}

func (c *valueColumn) endPage() {
	if len(c.indices) > 0 {
		// The library's DictionaryEncoding would search the indices for their width.
		encoding := rle.Encoding{BitWidth: bits.Len(uint(len(c.known.values)))}
		var err error
		c.packed, err = encoding.EncodeInt32(c.packed, c.indices)
		must(err)
		c.scratch = append(append(c.scratch[:0], byte(encoding.BitWidth)), c.packed...)
		c.addPage(format.RLEDictionary, len(c.indices), c.scratch, appendLiteral)
	}
	if len(c.plain) > 0 {
		c.addPage(format.Plain, len(c.plain)/8, c.plain, appendSnappyFloats)
	}
	c.indices, c.plain = c.indices[:0], c.plain[:0]
}

func (c *valueColumn) end() {
	c.endPage()
	c.scratch = appendPlain(c.scratch[:0], c.known.values)
	c.setDictionary(len(c.known.values), c.scratch, appendSnappyFloats)
	// Readers disagree on where NaN sorts, so bounds beside one would hide rows.
	if !c.sawNaN {
		// The format asks that a bound of zero cover both zeros.
		if c.bounds.low == 0 {
			c.bounds.low = math.Copysign(0, -1)
		}
		if c.bounds.high == 0 {
			c.bounds.high = 0
		}
		c.statistics = c.bounds.statistics(func(v float64) []byte { return appendPlain(nil, []float64{v}) })
	}
	c.known.reset()
	c.isPlain, c.sawNaN, c.bounds = false, false, bounds[float64]{}
}

func appendPlain(dst []byte, values []float64) []byte {
	start := len(dst)
	dst = slices.Grow(dst, 8*len(values))[:start+8*len(values)]
	_, err := new(plain.Encoding).EncodeDouble(dst[start:start], values) // in place, as there is room
	must(err)
	return dst
}

const (
	maxEntries = 48 << 10
	// trialEntries is how large a dictionary gets before it must have had repeats.
	trialEntries = 4 << 10
	slotBits     = 17
)

// A dictionary numbers values by their bits, in the order of their first use.
type dictionary struct {
	values []float64
	// slots is a hash table with linear probing. A slot holds an index plus one.
	// It never fills, since its user gives up on the dictionary at maxEntries.
	slots [1 << slotBits]uint16
}

func (d *dictionary) appendIndices(dst []int32, values []float64) []int32 {
	start, known := len(dst), d.values
	dst = slices.Grow(dst, len(values))[:start+len(values)]
	indices := dst[start:][:len(values)]
	for row, v := range values {
		word := math.Float64bits(v)
		for slot := (word ^ word>>32) * 0x9E3779B97F4A7C15 >> (64 - slotBits); ; slot = (slot + 1) % (1 << slotBits) {
			i := int(d.slots[slot]) - 1
			if i < 0 {
				i, known = len(known), append(known, v)
				d.slots[slot] = uint16(len(known))
			} else if math.Float64bits(known[i]) != word {
				continue
			}
			indices[row] = int32(i)
			break
		}
	}
	d.values = known
	return dst
}

// pays reports whether d is worth going on with after this many rows.
func (d *dictionary) pays(rows int) bool {
	n := len(d.values)
	return n < trialEntries || n < maxEntries && n < rows-rows/32
}

func (d *dictionary) reset() {
	d.values = d.values[:0]
	clear(d.slots[:])
}
