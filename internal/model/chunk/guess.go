package chunk

import (
	"iter"
	"math"

	"kestrelgrid.example/sluice/internal/model/vector"
)

// The encoder guesses a scale from a few values. It then checks every value, so
// a wrong guess can cost bytes, but never a bit.

const (
	probeCount = 16
	// Past these sizes a decimal is no shorter than the float's own bits.
	largestDecimal, largestNarrowed = 1 << 46, 1 << 23
	// Past these sizes an arbitrary float64, or float32, too often lies near a decimal by chance.
	largestCorrected, largestProduct = 1 << 32, 1 << 19
)

func probeStride(values []float64) int { return (len(values) + probeCount - 1) / probeCount }

// probes yields a few evenly spread values, but none that every scale or no scale holds.
func probes(values []float64) iter.Seq[float64] {
	return func(yield func(float64) bool) {
		for i, stride := 0, probeStride(values); i < len(values); i += stride {
			if v := values[i]; v != 0 && !math.IsNaN(v) && !math.IsInf(v, 0) && !yield(v) {
				return
			}
		}
	}
}

// guessScale picks a scale that divides, or FloatBits. If loose is set, values
// that need corrections or the multiplied form of the scale count as held.
func guessScale(values []float64, loose bool) Scale {
	plain := fewestDecimals(values, 0, largestDecimal, loose)
	if plain == 0 {
		return plain
	}
	narrow := fewestDecimals(values, narrowed, largestNarrowed, loose)
	if narrow != FloatBits && narrow-narrowed < plain {
		return narrow
	}
	return plain
}

// fewestDecimals returns the first scale from first on that suits three quarters
// of the values probed, with integers below limit, or else FloatBits.
func fewestDecimals(values []float64, first Scale, limit float64, loose bool) Scale {
	best, spare := first, len(values)/probeStride(values)/4
probing:
	for v := range probes(values) {
		for s := best; s <= first+maxDecimals && (s == 0 || math.Abs(v)*s.divisor() < limit); s++ {
			if s.suits(v, loose) {
				best = s
				continue probing
			}
		}
		spare--
		if spare < 0 {
			return FloatBits
		}
	}
	return best
}

func (s Scale) suits(v float64, loose bool) bool {
	nearest := s.nearest(v)
	switch {
	case nearest == v:
		return true
	case !loose || s == 0 || math.Abs(v)*s.divisor() >= largestCorrected:
		return false
	case isCorrection(int64(math.Float64bits(v) - math.Float64bits(nearest))):
		return true
	default:
		return s&narrowed != 0 && math.Abs(v)*s.divisor() < largestProduct && isNear(v, nearest)
	}
}

// isNear reports whether a and b differ by no more than the last bit of a float32.
func isNear(a, b float64) bool { return math.Abs(a-b) <= math.Abs(a)/(1<<23) }

// guessMultiplied looks for a multiplied form of scale that holds the first few
// values that scale itself misses. decoded is what scale made of the values.
func guessMultiplied(values, decoded []float64, scale Scale) (_ Scale, ok bool) {
	var space [8]float64
	missed := space[:0]
	for i := 0; i < len(values) && len(missed) < len(space); i++ {
		if v := values[i]; v != decoded[i] && isNear(v, decoded[i]) {
			missed = append(missed, v)
		}
	}
	if len(missed) == 0 {
		return 0, false
	}

	// A factor of 0.05 leaves only multiples of 5.
	var common int64
	for v := range probes(values) {
		common = gcd(common, vector.Nearest(v*scale.divisor()))
	}
	for _, v := range missed {
		common = gcd(common, vector.Nearest(v*scale.divisor()))
	}
	for _, multiplier := range [...]int64{1, min(max(common, 1), maxMultiplier)} {
		if candidate := scale.times(multiplier); candidate.holdsAll(missed) {
			return candidate, true
		}
	}
	return 0, false
}

func (s Scale) holdsAll(values []float64) bool {
	for _, v := range values {
		if s.nearest(v) != v {
			return false
		}
	}
	return true
}
