package chunk

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// Values are stored as a column of integers on a scale. One that arithmetic has
// left a few last bits away from the scale gets a correction, which is added to
// its bits. Any other is an exception, and is stored whole.
const (
	// correctedBit, in the scale byte of a decimal scale, says that a column of corrections follows the integers.
	correctedBit = 0x20
	// maxCorrection is the greatest correction that an Encoder makes.
	maxCorrection = 1 << 10
)

func isCorrection(difference int64) bool { return uint64(difference+maxCorrection) <= 2*maxCorrection }

// A conversion is values in the form that a chunk stores.
type conversion struct {
	scale    Scale
	integers []int64
	// corrections is empty or their running total, whose deltas a column then stores.
	corrections []int64
	exceptions  []byte

	decoded []int64 // the bits that the integers stand for; the corrections take over its memory
}

// convert sets c to values. It uses multiplied scales and corrections only if loose is set.
func (c *conversion) convert(values []float64, loose bool) {
	scale := guessScale(values, loose)
	if scale != FloatBits && c.convertDecimals(values, scale, loose) {
		return
	}
	if scale != FloatBits && loose {
		c.convert(values, false)
		return
	}
	c.begin(values, FloatBits)
	if !c.patch(values, false) {
		c.begin(values, FloatBits) // so many different NaNs are cheaper in the column
	}
}

func (c *conversion) convertDecimals(values []float64, scale Scale, loose bool) (ok bool) {
	if c.begin(values, scale) {
		return true
	}
	if !loose {
		return c.patch(values, false)
	}
	products := guessMultiplied(make([]Scale, 0, 2), values, asFloats(c.decoded), scale)
	if len(products) == 0 {
		return c.patch(values, c.worthCorrecting(values))
	}
	best, fewest := scale, len(values)/4 // a product that misses more is a wrong guess
	for _, product := range products {
		if c.begin(values, product) {
			return true
		}
		if misses := c.misses(values); misses < fewest {
			best, fewest = product, misses
		}
	}
	if c.scale != best {
		c.begin(values, best)
	}
	return c.patch(values, c.worthCorrecting(values))
}

// misses counts the numbers among values that do not come back to the bit.
func (c *conversion) misses(values []float64) (count int) {
	for i, v := range asFloats(c.decoded)[:len(values)] {
		if v != values[i] && !math.IsNaN(values[i]) {
			count++
		}
	}
	return count
}

// begin puts values on a scale, and reports whether they all come back to the bit.
func (c *conversion) begin(values []float64, scale Scale) (exact bool) {
	c.scale, c.corrections, c.exceptions = scale, nil, c.exceptions[:0]
	c.integers, c.decoded = resize(c.integers, len(values)), resize(c.decoded, len(values))
	scale.integers(c.integers, values)
	scale.floats(asFloats(c.decoded), c.integers)
	return scale == FloatBits || bytes.Equal(unsafecast.Slice[byte](c.decoded), unsafecast.Slice[byte](values))
}

// worthCorrecting reports whether a column of corrections would be smaller than the exceptions that it replaces.
func (c *conversion) worthCorrecting(values []float64) bool {
	enough, count := 2+len(values)/blockLen, 0
	for i, bits := range asIntegers(values) {
		if difference := bits - c.decoded[i]; difference != 0 && isCorrection(difference) {
			count++
			if count == enough {
				return true
			}
		}
	}
	return false
}

// patch finds the exceptions, and if told to, the corrections. NaNs are always exceptions,
// or they would widen their blocks. It gives up once the exceptions outweigh what the scale can save.
func (c *conversion) patch(values []float64, correct bool) (ok bool) {
	integers, decoded := c.integers[:len(values)], c.decoded[:len(values)]
	var tolerance, total int64
	if correct {
		tolerance, c.corrections = maxCorrection, decoded
	}
	next, last := 0, series.StaleNaN // the place after the last exception, and its value
	leading := 0                     // how many values are exceptions before one is not
	for i, bits := range unsafecast.Slice[uint64](values)[:len(values)] {
		difference := int64(bits) - decoded[i]
		if uint64(difference+tolerance) <= uint64(2*tolerance) && !vector.IsNaN(bits) {
			total += difference
			decoded[i] = total
			continue
		}
		decoded[i] = total
		// An exception's place repeats a neighbour, which keeps its block narrow.
		if i == leading {
			leading++
		} else {
			integers[i] = integers[i-1]
		}
		c.exceptions = appendException(c.exceptions, i-next, bits, last)
		next, last = i+1, bits
		if len(c.exceptions) > 2*len(values)+16 {
			return false
		}
	}
	var first int64
	if leading < len(values) {
		first = integers[leading]
	}
	vector.FillLine(integers[:leading], first, 0)
	return true
}

func appendException(dst []byte, skip int, bits, previous uint64) []byte {
	if bits == previous {
		return binary.AppendUvarint(dst, uint64(skip)<<1)
	}
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint(dst, uint64(skip)<<1|1), bits)
}

func (c *conversion) scaleByte() byte {
	if len(c.corrections) > 0 {
		return byte(c.scale) | correctedBit
	}
	return byte(c.scale)
}

// append appends c's values, without their scale byte.
func (c *conversion) append(dst []byte, columns *columnWriter) []byte {
	if c.scale.isMultiplied() {
		dst = binary.AppendUvarint(dst, c.scale.multiplier())
	}
	dst = columns.append(dst, c.integers, 0)
	if len(c.corrections) > 0 {
		dst = columns.append(dst, c.corrections, 0)
	}
	return append(binary.AppendUvarint(dst, uint64(len(c.exceptions))), c.exceptions...)
}

// isVersion1 reports whether version 1 has this scale byte.
func isVersion1(scaleByte byte) bool {
	scale := Scale(scaleByte)
	return scale == FloatBits || scale&^narrowed <= maxDecimals
}

// readValues fills x with values as integers, and returns their scale. That is
// FloatBits if there are corrections or exceptions.
func (d *Decoder) readValues(x []int64, scaleByte byte) Scale {
	scale, corrected := d.readScale(scaleByte)
	d.readColumn(x)
	if corrected {
		scale.Floats(x)
		scale = FloatBits
		d.readCorrections(x)
	}
	if size := d.uvarint(); size > 0 {
		d.readExceptions(scale.Floats(x), size)
		scale = FloatBits
	}
	return scale
}

func (r *reader) readScale(scaleByte byte) (_ Scale, corrected bool) {
	if isVersion1(scaleByte) {
		return Scale(scaleByte), false
	}
	scale := Scale(scaleByte &^ correctedBit)
	if r.version == 1 || scale&decimalsMask > maxDecimals {
		r.fail("unknown scale")
		return FloatBits, false
	}
	if scale&multiplied != 0 {
		multiplier := r.uvarint()
		if multiplier == 0 || multiplier > maxMultiplier {
			r.fail("multiplier out of range")
			return FloatBits, false
		}
		scale = scale.times(int64(multiplier))
	}
	return scale, scaleByte&correctedBit != 0
}

func (d *Decoder) readCorrections(bits []int64) {
	d.corrections = resize(d.corrections, len(bits))
	d.readColumn(d.corrections)
	var previous int64
	for i, total := range d.corrections[:len(bits)] {
		bits[i] += total - previous
		previous = total
	}
}

func (r *reader) readExceptions(values []float64, size uint64) {
	if size > uint64(len(r.src)) {
		r.fail("cut short")
		return
	}
	after := len(r.src) - int(size)
	for bits := series.StaleNaN; len(r.src) > after; {
		head := r.uvarint()
		if head&1 == 1 {
			if raw := r.bytes(8); raw != nil {
				bits = binary.LittleEndian.Uint64(raw)
			}
		}
		skip := head >> 1
		if skip >= uint64(len(values)) || len(r.src) < after {
			r.fail("exception out of range")
			return
		}
		values[skip], values = math.Float64frombits(bits), values[skip+1:]
	}
}
