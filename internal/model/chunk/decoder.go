package chunk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// ErrMalformed is wrapped by every error of a Decoder.
var ErrMalformed = errors.New("malformed chunk")

// A Decoder turns chunks into samples. The zero value is ready. It grows to
// about 25 KiB, or 37 with DecodeScaled, and then allocates nothing.
type Decoder struct {
	samples  Samples
	summary  Summary
	scaled   Scaled // the last chunk read
	integers []int64

	wanted  goal
	last    int64  // the time of the last sample so far
	src     []byte // the rest of the chunk
	problem string // the first one found; later reads return zeros
}

// A goal says what a Decoder's caller wants.
type goal struct{ samples, summary, integers bool }

// Decode returns the samples in src, which need not be trusted. It holds a chunk,
// or several in time order with MaxSamples samples in all. The samples are valid
// until the next call.
func (d *Decoder) Decode(src []byte) (Samples, error) {
	err := d.read(src, goal{samples: true})
	return d.samples, err
}

// DecodeAndSummarize is Decode and then Samples.Summarize, in less time.
func (d *Decoder) DecodeAndSummarize(src []byte) (Samples, Summary, error) {
	err := d.read(src, goal{samples: true, summary: true})
	return d.samples, d.summary, err
}

// Summarize is DecodeAndSummarize for a caller that has no use for the samples.
func (d *Decoder) Summarize(src []byte) (Summary, error) {
	err := d.read(src, goal{summary: true})
	return d.summary, err
}

// DecodeScaled is DecodeAndSummarize for a caller that can use the chunk's own
// integers, and times that are not listed. It returns their values too. If no
// one scale gives all the values, as with a staleness marker among decimals, the scale is FloatBits.
func (d *Decoder) DecodeScaled(src []byte) (Scaled, []float64, Summary, error) {
	if err := d.read(src, goal{summary: true, integers: true}); err != nil {
		return Scaled{}, nil, Summary{}, err
	}
	if d.scaled.Len() == d.samples.Len() {
		return d.scaled, d.samples.Values, d.summary, nil
	}
	samples, summary, err := d.DecodeAndSummarize(src) // several chunks
	return samples.bits(), samples.Values, summary, err
}

func (d *Decoder) read(src []byte, wanted goal) error {
	d.src, d.wanted, d.problem, d.summary = src, wanted, "", Summary{}
	d.samples.Reset()
	d.readChunk()
	for len(d.src) > 0 {
		d.readChunk()
	}
	if d.problem != "" {
		d.samples.Reset()
		return fmt.Errorf("%w: %s", ErrMalformed, d.problem)
	}
	return nil
}

func (d *Decoder) readChunk() {
	switch version, scale, count := d.byte(), Scale(d.byte()), d.uvarint(); {
	case version != Version:
		d.fail(fmt.Sprintf("version %d, but this program reads version %d", version, Version))
	case !scale.valid():
		d.fail("unknown scale")
	case count == 0 || count > uint64(MaxSamples-d.samples.Len()):
		d.fail("sample count out of range")
	default:
		d.readSamples(int(count), scale)
	}
}

func (d *Decoder) readSamples(count int, scale Scale) {
	at := d.samples.Len()
	d.samples = Samples{resize(d.samples.Times, at+count), resize(d.samples.Values, at+count)}
	times, values := d.samples.Times[at:], d.samples.Values[at:]
	s := &d.scaled
	*s = Scaled{Integers: asIntegers(values), Scale: scale}
	if d.wanted.integers && scale != FloatBits {
		d.integers = resize(d.integers, count)
		s.Integers = d.integers
	}
	if !d.readEvenTimes(s) {
		d.readColumn(times)
		s.Times = times
		if !vector.Rises(times[1:], times[0]) {
			d.fail("times do not rise")
		}
	}
	if at > 0 && s.Time(0) <= d.last {
		d.fail("times do not rise")
	}
	d.last = s.Time(count - 1)

	d.readColumn(s.Integers)
	if size := d.uvarint(); size > 0 || !d.wanted.summary {
		scale.floats(values, s.Integers)
		d.readExceptions(values, size)
		s.Integers, s.Scale = asIntegers(values), FloatBits
	}
	if d.wanted.summary {
		d.summary.join(s.summarize(values))
	}
	if d.wanted.samples {
		s.ListTimes(times)
	}
}

// readEvenTimes reads a column if it is one run that rises without wrapping around.
func (d *Decoder) readEvenTimes(s *Scaled) bool {
	column := d.src
	if len(column) < 2 || column[0] != noUnit || column[1] != 0 {
		return false
	}
	d.src = column[2:]
	start, step, n := d.varint(), d.varint(), d.uvarint()
	s.First, s.Step = start+step, step
	if n == uint64(s.Len()) && step > 0 && step < math.MaxInt64/MaxSamples && s.First <= s.Time(s.Len()-1) {
		return true
	}
	d.src = column
	return false
}

func (d *Decoder) readColumn(x []int64) {
	var origin, previous int64
	unit := int64(d.uvarint())
	if unit != noUnit {
		origin = d.varint()
	}
	for rest := x; len(rest) > 0; {
		tag, start, step := d.byte(), previous+d.varint(), d.varint()
		block := rest[:min(blockLen, len(rest))]
		switch tag {
		case 0:
			n := d.uvarint()
			if n == 0 || n > uint64(len(rest)) {
				d.fail("run length out of range")
				return
			}
			block = rest[:n]
			vector.FillLine(block, start, step)
		default:
			d.unpack(block, tag, start, step)
		}
		previous, rest = block[len(block)-1], rest[len(block):]
	}
	if unit != noUnit {
		vector.Stretch(x, origin, unit)
	}
}

func (d *Decoder) unpack(x []int64, tag byte, start, step int64) {
	width, packed := uint(tag&^deltaBit), d.src
	switch {
	case width == 0 || width > 64:
		d.fail("bit width out of range")
	case d.bytes(uint64(vector.PackedBytes(len(x), width))) == nil:
	case tag&deltaBit == 0:
		vector.UnpackLine(x, packed, width, start, step)
	default:
		vector.UnpackDeltas(x, packed, width, start, step)
	}
}

func (d *Decoder) readExceptions(values []float64, size uint64) {
	if size > uint64(len(d.src)) {
		d.fail("cut short")
		return
	}
	after := len(d.src) - int(size)
	for bits := series.StaleNaN; len(d.src) > after; {
		head := d.uvarint()
		if head&1 == 1 {
			if raw := d.bytes(8); raw != nil {
				bits = binary.LittleEndian.Uint64(raw)
			}
		}
		skip := head >> 1
		if skip >= uint64(len(values)) || len(d.src) < after {
			d.fail("exception out of range")
			return
		}
		values[skip], values = math.Float64frombits(bits), values[skip+1:]
	}
}

func (d *Decoder) fail(problem string) {
	if d.src = nil; d.problem == "" {
		d.problem = problem
	}
}

// bytes returns the next n bytes, or nil if there are fewer.
func (d *Decoder) bytes(n uint64) []byte {
	if n > uint64(len(d.src)) {
		d.fail("cut short")
		return nil
	}
	b := d.src[:n]
	d.src = d.src[n:]
	return b
}

func (d *Decoder) byte() byte {
	if b := d.bytes(1); b != nil {
		return b[0]
	}
	return 0
}

func (d *Decoder) uvarint() uint64 {
	v, n := binary.Uvarint(d.src)
	if n <= 0 {
		d.fail("cut short, or a number overflows")
		return 0
	}
	d.src = d.src[n:]
	return v
}

func (d *Decoder) varint() int64 {
	v := d.uvarint()
	return int64(v>>1) ^ -int64(v&1)
}
