package chunk

import (
	"bytes"
	"encoding/binary"

	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/vector"
)

const (
	// Version is the first byte of every chunk. The format is in docs/chunk-format.md.
	Version = 1
	// MaxBytes bounds the size of a chunk that an Encoder makes.
	MaxBytes = 30 << 10
)

// An Encoder turns samples into chunks. The zero value is ready. It grows to
// about 45 KiB, and then allocates nothing.
type Encoder struct {
	columns    columnWriter
	integers   []int64
	decoded    []int64
	exceptions []byte
}

// Append appends the chunk for s, which holds 1 to MaxSamples samples, to dst.
func (e *Encoder) Append(dst []byte, s Samples) []byte {
	e.integers = resize(e.integers, s.Len())
	for _, scale := range [...]Scale{guessScale(s.Values), FloatBits} {
		if e.convert(s.Values, scale) {
			return e.append(dst, s.Times, e.integers, scale, e.exceptions)
		}
	}
	// So many different NaNs are cheaper in the column.
	FloatBits.integers(e.integers, s.Values)
	return e.append(dst, s.Times, e.integers, FloatBits, nil)
}

// AppendScaled is Append for a caller that has the values as integers already.
func (e *Encoder) AppendScaled(dst []byte, s *Scaled) []byte {
	if s.Times != nil {
		return e.append(dst, s.Times, s.Integers, s.Scale, nil)
	}
	dst = appendRun(append(appendPreamble(dst, s.Scale, s.Len()), noUnit), s.First-s.Step, s.Step, s.Len())
	return e.appendValues(dst, s.Integers, nil)
}

func (e *Encoder) append(dst []byte, times, integers []int64, scale Scale, exceptions []byte) []byte {
	dst = e.columns.append(appendPreamble(dst, scale, len(times)), times, interval(times))
	return e.appendValues(dst, integers, exceptions)
}

func appendPreamble(dst []byte, scale Scale, count int) []byte {
	return binary.AppendUvarint(append(dst, Version, byte(scale)), uint64(count))
}

func (e *Encoder) appendValues(dst []byte, integers []int64, exceptions []byte) []byte {
	dst = e.columns.append(dst, integers, 0)
	return append(binary.AppendUvarint(dst, uint64(len(exceptions))), exceptions...)
}

// convert fills e.integers, and e.exceptions with the values that would not come
// back to the bit. NaNs are always exceptions, or they would widen their blocks.
// It gives up once the exceptions outweigh what the scale can save.
func (e *Encoder) convert(values []float64, scale Scale) bool {
	e.exceptions = e.exceptions[:0]
	integers := e.integers
	scale.integers(integers, values)
	e.decoded = append(e.decoded[:0], integers...)
	decoded := unsafecast.Slice[uint64](scale.Floats(e.decoded))[:len(values)]
	if scale != FloatBits && bytes.Equal(unsafecast.Slice[byte](decoded), unsafecast.Slice[byte](values)) {
		return true
	}
	next, last := 0, series.StaleNaN // the place after the last exception, and its value
	leading := 0
	for i, bits := range unsafecast.Slice[uint64](values) {
		if bits == decoded[i] && !vector.IsNaN(bits) {
			continue
		}
		// An exception's place repeats a neighbour, which keeps its block narrow.
		if i == leading {
			leading++
		} else {
			integers[i] = integers[i-1]
		}
		if bits == last {
			e.exceptions = binary.AppendUvarint(e.exceptions, uint64(i-next)<<1)
		} else {
			e.exceptions = binary.AppendUvarint(e.exceptions, uint64(i-next)<<1|1)
			e.exceptions, last = binary.LittleEndian.AppendUint64(e.exceptions, bits), bits
		}
		if next = i + 1; len(e.exceptions) > 2*len(values)+16 {
			return false
		}
	}
	var first int64
	if leading < len(values) {
		first = integers[leading]
	}
	for i := range leading {
		integers[i] = first
	}
	return true
}

// interval estimates the time between samples, as the median of three spans so
// that a gap doesn't count. Near a whole second it is taken to be one.
func interval(times []int64) int64 {
	n := len(times)
	span := min(8, n/3)
	if span == 0 {
		return 0
	}
	mean := func(i int) int64 { return (times[i+span] - times[i]) / int64(span) }
	a, b, c := mean(0), mean((n-span)/2), mean(n-1-span)
	median := max(min(a, b), min(max(a, b), c))
	if second := (median + 500) / 1000 * 1000; max(second-median, median-second) < second/200 {
		return second
	}
	return median
}
