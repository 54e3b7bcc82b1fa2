package chunk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/parquet-go/bitpack"
	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/series"
)

// ErrMalformed is wrapped by every error of a Decoder.
var ErrMalformed = errors.New("malformed chunk")

// A Decoder turns chunks into samples. The zero value is ready. It grows to
// about 26 KiB, and then allocates nothing.
type Decoder struct {
	samples Samples
	summary Summary
	padded  []byte

	wanted  goal
	last    int64  // the time of the last sample so far
	src     []byte // the rest of the chunk
	problem string // the first one found; later reads return zeros
}

// A goal says what a Decoder's caller wants.
type goal struct{ samples, summary bool }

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
	s := Scaled{Integers: unsafecast.Slice[int64](values)[:count], Scale: scale}
	if !d.readEvenTimes(&s) {
		d.readColumn(times)
		if s.Times = times; !rising(times) {
			d.fail("times do not rise")
		}
	}
	if at > 0 && s.Time(0) <= d.last {
		d.fail("times do not rise")
	}
	d.last = s.Time(count - 1)

	d.readColumn(s.Integers)
	if size := d.uvarint(); size > 0 || !d.wanted.summary {
		d.readExceptions(scale.Floats(s.Integers), size)
		s.Scale = FloatBits
	}
	if d.wanted.summary {
		d.summary.join(s.Summarize())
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

func rising(times []int64) bool {
	previous := times[0]
	for _, t := range times[1:] {
		if t <= previous {
			return false
		}
		previous = t
	}
	return true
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
		switch {
		case tag == 0:
			n := d.uvarint()
			if n == 0 || n > uint64(len(rest)) {
				d.fail("run length out of range")
				return
			}
			block = rest[:n]
			fillRun(block, start, step)
		case tag&deltaBit == 0:
			d.unpack(block, uint(tag))
			addLine(block, start, step)
		default:
			d.unpack(block, uint(tag&^deltaBit))
			addDeltas(block, start, step)
		}
		previous, rest = block[len(block)-1], rest[len(block):]
	}
	if unit != noUnit {
		for i := range x {
			x[i] = origin + unit*x[i]
		}
	}
}

func (d *Decoder) unpack(x []int64, width uint) {
	if width == 0 || width > 64 {
		d.fail("bit width out of range")
		return
	}
	packed, size := d.src, bitpack.ByteCount(width*uint(len(x)))
	if d.bytes(uint64(size)) == nil {
		return
	}
	if len(packed) < size+bitpack.PaddingInt64 { // the unpacker reads past the end
		d.padded = resize(d.padded, size+bitpack.PaddingInt64)
		copy(d.padded, packed)
		packed = d.padded
	}
	bitpack.Unpack(x, packed, width)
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
