package chunk

import (
	"math"

	"github.com/parquet-go/bitpack/unsafecast"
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
	values := unsafecast.Slice[float64](integers)[:len(integers)]
	done, divisor := 0, s.divisor()
	switch {
	case s == FloatBits:
		return values
	case s == 0:
		done = convertWhole(values, integers)
	case s&^narrowed <= maxQuickDecimals:
		done = divideQuickly(values, integers, divisor)
	}
	for i := done; i < len(integers); i++ {
		values[i] = float64(integers[i]) / divisor
	}
	if s&narrowed != 0 {
		for i, v := range values {
			values[i] = float64(float32(v))
		}
	}
	return values
}

// convertWhole converts integers four at a time, and returns how many it did.
func convertWhole(values []float64, x []int64) (done int) {
	values = values[:len(x)]
	for i := 0; i < len(x)-3; i += 4 {
		values[i], values[i+1], values[i+2], values[i+3] = float64(x[i]), float64(x[i+1]), float64(x[i+2]), float64(x[i+3])
	}
	return len(x) &^ 3
}

const maxQuickDecimals = 7

// divideQuickly divides by a power of ten in under half the time of a division,
// with the same result, for as long as the integers fit 32 bits. It returns how
// many it did.
//
// The reciprocal is split in two. The high part has 22 bits, so its product is
// exact, and the sum is within 2^-72 of the quotient before it is rounded. No
// quotient by 10^e lies nearer than 2^-54 / 5^e to a tie between two floats, so
// up to e = 7 both round alike, whether or not the compiler fuses the operations.
func divideQuickly(values []float64, x []int64, divisor float64) (done int) {
	high := math.Float64frombits(math.Float64bits(1/divisor) &^ (1<<31 - 1))
	low := (1 - high*divisor) / divisor
	values = values[:len(x)]
	for i := 0; i < len(x)-3; i += 4 {
		const half = 1 << 31
		if ((x[i]+half)|(x[i+1]+half)|(x[i+2]+half)|(x[i+3]+half))>>32 != 0 {
			return i
		}
		a, b, c, d := float64(x[i]), float64(x[i+1]), float64(x[i+2]), float64(x[i+3])
		values[i], values[i+1], values[i+2], values[i+3] = a*high+a*low, b*high+b*low, c*high+c*low, d*high+d*low
	}
	return len(x) &^ 3
}

// integers is the reverse of Floats, for the values that the scale can hold.
// For any other it gives an integer that stands for something else.
func (s Scale) integers(integers []int64, values []float64) {
	integers = integers[:len(values)]
	switch divisor := s.divisor(); s {
	case FloatBits:
		copy(integers, unsafecast.Slice[int64](values))
	case 0:
		for i, v := range values {
			integers[i] = int64(v)
		}
	default:
		for i, v := range values {
			integers[i] = int64(round(v * divisor))
		}
	}
}

// round rounds x, which is below 2^51, by pushing its fraction out of the
// mantissa. The conversion keeps the compiler from fusing in a product.
func round(x float64) float64 {
	const pusher = 3 << 51
	return float64(x) + pusher - pusher
}

// holds reports whether v is a value of s, a decimal scale.
func (s Scale) holds(v float64) bool {
	if s == 0 {
		return float64(int64(v)) == v
	}
	nearest := round(v*s.divisor()) / s.divisor()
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
