package chunk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/parquet-go/bitpack"
	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/series"
)

// ErrMalformed is wrapped by every error of a Decoder.
var ErrMalformed = errors.New("malformed chunk")

// A Decoder turns chunks into samples. The zero value is ready. It grows to
// about 26 KiB, and then allocates nothing.
type Decoder struct {
	samples Samples
	padded  []byte

	src     []byte // the rest of the chunk
	problem string // the first one found; later reads return zeros
}

// Decode returns the samples in src, which need not be trusted. It holds a chunk,
// or several in time order with MaxSamples samples in all. The samples are valid
// until the next call.
func (d *Decoder) Decode(src []byte) (Samples, error) {
	d.src, d.problem = src, ""
	d.samples.Reset()
	d.readChunk()
	for len(d.src) > 0 {
		d.readChunk()
	}
	if d.problem != "" {
		return Samples{}, fmt.Errorf("%w: %s", ErrMalformed, d.problem)
	}
	return d.samples, nil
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
	if even := d.readColumn(times); !rising(times, even) || at > 0 && times[0] <= d.samples.Times[at-1] {
		d.fail("times do not rise")
	}
	integers := unsafecast.Slice[int64](values)
	d.readColumn(integers)
	scale.Floats(integers)
	d.readExceptions(values)
}

// rising reports whether times rise strictly. If they are evenly spaced, by too
// little to wrap around twice, their ends tell.
func rising(times []int64, even bool) bool {
	if even && len(times) > 1 && uint64(times[1]-times[0]) < math.MaxInt64/MaxSamples {
		return times[0] < times[len(times)-1]
	}
	previous := times[0]
	for _, t := range times[1:] {
		if t <= previous {
			return false
		}
		previous = t
	}
	return true
}

// readColumn fills x, and reports whether it was a single run.
func (d *Decoder) readColumn(x []int64) (even bool) {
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
				return false
			}
			block, even = rest[:n], int(n) == len(x)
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
	return even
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

func (d *Decoder) readExceptions(values []float64) {
	size := d.uvarint()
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
