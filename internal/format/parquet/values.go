package parquet

import (
	"math"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/bytestreamsplit"
	"github.com/parquet-go/parquet-go/encoding/plain"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// A valueColumn begins each row group with a dictionary, which suits gauges and
// states, and goes on with split values if they turn out not to repeat. Series
// come sorted by name, so a row group seldom mixes kinds.
//
// A page of split values has all their first bytes, then all their second bytes,
// and so on. The bytes that a counter or a noisy float keeps thus form long runs.
type valueColumn struct {
	column
	known   dictionary
	indices []int32   // of the page being filled, while the dictionary is in use
	pending []float64 // likewise, afterwards
	packed  []byte
	gaveUp  bool // on the dictionary
	plain   bool // values are never split

	bounds   bounds[float64]
	sawNaN   bool
	extremes [2]int64 // scratch space
}

// add takes the values of one piece, and the integers that stand for them.
func (c *valueColumn) add(values []float64, integers []int64, scale chunk.Scale) {
	if c.gaveUp {
		c.observePiece(values, integers, scale)
		if len(c.pending)+len(values) > pageSamples { // a page that is one block of zstd is quicker
			c.endPage()
		}
		c.pending = append(c.pending, values...)
		return
	}
	before := c.known.size
	c.indices = c.known.appendIndices(c.indices, values, integers, scale)
	c.observe(c.known.values()[before:])
	c.gaveUp = !c.known.pays(int(c.rows) + len(c.indices))
	if c.gaveUp || len(c.indices) >= pageSamples {
		c.endPage()
	}
}

// observePiece is observe in less time. A scale keeps the order of its integers, and so
// do the bits of floats from zero to infinity.
func (c *valueColumn) observePiece(values []float64, integers []int64, scale chunk.Scale) {
	const infinity = 0x7FF << 52
	low, high := vector.LineRange(integers, 0, 0)
	if scale == chunk.FloatBits && (low < 0 || high > infinity) {
		c.observe(values)
		return
	}
	c.extremes = [2]int64{low, high}
	c.observe(scale.Floats(c.extremes[:]))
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
		encoding := rle.Encoding{BitWidth: max(1, bits.Len(uint(c.known.size-1)))}
		var err error
		c.packed, err = encoding.EncodeInt32(c.packed, c.indices)
		must(err)
		c.scratch = append(append(c.scratch[:0], byte(encoding.BitWidth)), c.packed...)
		c.addPage(format.RLEDictionary, len(c.indices), c.scratch)
	}
	if len(c.pending) > 0 {
		kind, encode := format.ByteStreamSplit, new(bytestreamsplit.Encoding).EncodeDouble
		if c.plain || mostlyHeld(c.pending) {
			kind, encode = format.Plain, new(plain.Encoding).EncodeDouble
		}
		var err error
		c.scratch, err = encode(c.scratch, c.pending)
		must(err)
		c.compressPage(kind, len(c.pending), c.scratch)
	}
	c.indices, c.pending = c.indices[:0], c.pending[:0]
}

// mostlyHeld guesses whether most values repeat the one before. Splitting would cut each such repeat in eight.
func mostlyHeld(values []float64) bool {
	const stride = 61
	held := 0
	for i := 1; i < len(values); i += stride {
		if values[i] == values[i-1] {
			held++
		}
	}
	return 2*held*stride > len(values)
}

func (c *valueColumn) end() {
	c.endPage()
	c.scratch = appendPlain(c.scratch[:0], c.known.values())
	c.setDictionary(c.known.size, c.scratch)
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
	c.gaveUp, c.sawNaN, c.bounds = false, false, bounds[float64]{}
}

func appendPlain(dst []byte, values []float64) []byte {
	start := len(dst)
	dst = slices.Grow(dst, 8*len(values))[:start+8*len(values)]
	_, err := new(plain.Encoding).EncodeDouble(dst[start:start], values) // in place, as there is room
	must(err)
	return dst
}
