package chunk

import (
	"math"

	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/vector"
)

// A Scale says which float each integer of a chunk stands for. The scales 0 to
// maxDecimals mean the integer divided by that power of ten.
type Scale uint8

const (
	// maxDecimals is the largest exponent whose power of ten a float64 holds exactly.
	maxDecimals Scale = 22
	// FloatBits means that the integer is the float's IEEE 754 bits.
	FloatBits Scale = 0xFF
	// narrowed, added to a decimal scale, rounds the quotient to a float32.
	narrowed Scale = 0x80
)

func (s Scale) valid() bool { return s == FloatBits || s&^narrowed <= maxDecimals }

// divisor returns a decimal scale's power of ten.
func (s Scale) divisor() float64 { return math.Pow10(int(s &^ narrowed)) }

// Floats returns what the integers stand for, in the integers' own memory.
func (s Scale) Floats(integers []int64) []float64 {
	values := asFloats(integers)
	s.floats(values, integers)
	return values
}

func asIntegers(values []float64) []int64 { return unsafecast.Slice[int64](values)[:len(values)] }
func asFloats(x []int64) []float64        { return unsafecast.Slice[float64](x)[:len(x)] }

// floats sets values, which may be the integers' own memory, to what the integers stand for.
func (s Scale) floats(values []float64, integers []int64) {
	switch s {
	case FloatBits:
		copy(values, asFloats(integers))
		return
	case 0:
		vector.Multiply(values, integers, 1)
	default:
		vector.Divide(values, integers, s.divisor())
	}
	if s&narrowed != 0 {
		vector.Narrow(values)
	}
}

// integers is the reverse of Floats, for the values that the scale can hold.
// For any other it gives an integer that stands for something else.
func (s Scale) integers(integers []int64, values []float64) {
	switch s {
	case FloatBits:
		copy(asFloats(integers), values)
	case 0:
		vector.Truncate(integers, values)
	default:
		vector.Round(integers, values, s.divisor())
	}
}

// holds reports whether v is a value of s, a decimal scale.
func (s Scale) holds(v float64) bool {
	if s == 0 {
		return float64(int64(v)) == v
	}
	nearest := float64(vector.Nearest(v*s.divisor())) / s.divisor()
	if s&narrowed != 0 {
		nearest = float64(float32(nearest))
	}
	return nearest == v
}

// guessScale picks a scale from a few of the values.
func guessScale(values []float64) Scale {
	// Past these sizes a decimal is no shorter than the float's own bits.
	const largestDecimal, largestNarrowed = 1 << 46, 1 << 23

	plain := fewestDecimals(values, 0, largestDecimal)
	if plain == 0 {
		return plain
	}
	if narrow := fewestDecimals(values, narrowed, largestNarrowed); narrow != FloatBits && narrow-narrowed < plain {
		return narrow
	}
	return plain
}

// fewestDecimals returns the first scale from first on that suits three quarters
// of the values probed, with integers below limit, or else FloatBits.
func fewestDecimals(values []float64, first Scale, limit float64) Scale {
	const probes = 16
	stride := (len(values) + probes - 1) / probes
	best, spare := first, len(values)/stride/4
probing:
	for i := 0; i < len(values); i += stride {
		v := values[i]
		if math.IsNaN(v) || math.IsInf(v, 0) || v == 0 {
			continue
		}
		for s := best; s <= first+maxDecimals && (s == 0 || math.Abs(v)*s.divisor() < limit); s++ {
			if s.holds(v) {
				best = s
				continue probing
			}
		}
		if spare--; spare < 0 {
			return FloatBits
		}
	}
	return best
}
