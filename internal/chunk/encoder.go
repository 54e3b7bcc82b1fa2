package chunk

import (
	"encoding/binary"
	"math"

	"kestrelgrid.example/sluice/internal/series"
)

const (
	// Version is the first byte of every chunk. The format is in docs/chunk-format.md.
	Version = 1
	// MaxBytes bounds the size of a chunk that an Encoder makes.
	MaxBytes = 30 << 10
)

// An Encoder turns samples into chunks. The zero value is ready. It grows to
// about 32 KiB, and then allocates nothing.
type Encoder struct {
	columns    columnWriter
	integers   []int64
	exceptions []byte
}

// Append appends the chunk for s, which holds 1 to MaxSamples samples, to dst.
func (e *Encoder) Append(dst []byte, s Samples) []byte {
	e.integers = resize(e.integers, s.Len())
	for _, scale := range [...]Scale{guessScale(s.Values), FloatBits} {
		if e.convert(s.Values, scale) {
			dst = e.AppendScaled(dst, Scaled{s.Times, e.integers, scale})
			return append(binary.AppendUvarint(dst[:len(dst)-1], uint64(len(e.exceptions))), e.exceptions...)
		}
	}
	// So many different NaNs are cheaper in the column.
	for i, v := range s.Values {
		e.integers[i] = int64(math.Float64bits(v))
	}
	return e.AppendScaled(dst, Scaled{s.Times, e.integers, FloatBits})
}

// AppendScaled is Append for a caller that has the values as integers already.
func (e *Encoder) AppendScaled(dst []byte, s Scaled) []byte {
	dst = binary.AppendUvarint(append(dst, Version, byte(s.Scale)), uint64(len(s.Times)))
	dst = e.columns.append(dst, s.Times, interval(s.Times))
	dst = e.columns.append(dst, s.Integers, 0)
	return append(dst, 0) // no exceptions
}

// convert fills e.integers, and e.exceptions with the values that have none.
// It gives up once the exceptions outweigh what the scale can save.
func (e *Encoder) convert(values []float64, scale Scale) bool {
	e.exceptions = e.exceptions[:0]
	integers, divisor := e.integers[:len(values)], scale.Divisor()
	next, last := 0, series.StaleNaN // the place after the last exception, and its value
	leading := 0
	for i, v := range values {
		n, exact := scale.integer(v, divisor)
		if exact {
			integers[i] = n
			continue
		}
		// An exception's place repeats a neighbour, which keeps its block narrow.
		if i == leading {
			leading++
		} else {
			integers[i] = integers[i-1]
		}
		if bits := math.Float64bits(v); bits == last {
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
