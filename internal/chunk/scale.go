package chunk

import "math"

// A Scale says which float each integer of a chunk stands for. The scales 0 to
// MaxDecimals mean the integer divided by that power of ten.
type Scale uint8

const (
	// MaxDecimals is the largest exponent whose power of ten a float64 holds exactly.
	MaxDecimals Scale = 22
	// FloatBits means that the integer is the float's IEEE 754 bits.
	FloatBits Scale = 0xFF
	// narrowed, added to a decimal scale, rounds the quotient to a float32.
	narrowed Scale = 0x80
)

func (s Scale) valid() bool { return s == FloatBits || s&^narrowed <= MaxDecimals }

// Divisor returns a decimal scale's power of ten.
func (s Scale) Divisor() float64 { return math.Pow10(int(s &^ narrowed)) }

// Floats sets each of values to what the integer in the same place stands for.
func (s Scale) Floats(values []float64, integers []int64) {
	values = values[:len(integers)]
	switch divisor := s.Divisor(); {
	case s == FloatBits:
		for i, n := range integers {
			values[i] = math.Float64frombits(uint64(n))
		}
	case s == 0:
		for i, n := range integers {
			values[i] = float64(n)
		}
	case s&narrowed != 0:
		for i, n := range integers {
			values[i] = float64(float32(float64(n) / divisor))
		}
	default:
		for i, n := range integers {
			values[i] = float64(n) / divisor
		}
	}
}

// integer returns the integer that stands for v, if one does to the bit. NaNs
// never have one: as exceptions, they don't widen their neighbours' block.
func (s Scale) integer(v, divisor float64) (n int64, exact bool) {
	if s == FloatBits {
		return int64(math.Float64bits(v)), !math.IsNaN(v)
	}
	// The conversion of the product forbids a fused multiply-add.
	scaled := float64(v * divisor)
	if s != 0 {
		scaled += math.Copysign(0.5, scaled)
	}
	n = int64(scaled)
	back := float64(n) / divisor
	if s&narrowed != 0 {
		back = float64(float32(back))
	}
	return n, math.Float64bits(back) == math.Float64bits(v)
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
		for s := best; s <= first+MaxDecimals && (s == 0 || math.Abs(v)*s.Divisor() < limit); s++ {
			if _, exact := s.integer(v, s.Divisor()); exact {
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
