package chunk

import (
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

// probe returns a few evenly spread values in space, but none that every scale or no scale holds.
func probe(space *[probeCount]float64, values []float64) []float64 {
	probed := space[:0]
	for i := 0; i < len(values); i += (len(values) + probeCount - 1) / probeCount {
		if v := values[i]; v != 0 && math.Abs(v) <= math.MaxFloat64 {
			probed = append(probed, v)
		}
	}
	return probed
}

// guessScale picks a scale that divides, or FloatBits. If loose is set, values
// that need corrections or the multiplied form of the scale count as held.
func guessScale(values []float64, loose bool) Scale {
	probed := probe(new([probeCount]float64), values)
	spare := min(len(values), probeCount) / 4
	plain := fewestDecimals(probed, spare, 0, largestDecimal, loose)
	if plain == 0 {
		return plain
	}
	narrow := fewestDecimals(probed, spare, narrowed, largestNarrowed, loose)
	if narrow != FloatBits && narrow-narrowed < plain {
		return narrow
	}
	return plain
}

// fewestDecimals returns the first scale from first on that suits all but a spare
// few of the values probed, with integers below limit, or else FloatBits.
func fewestDecimals(probed []float64, spare int, first Scale, limit float64, loose bool) Scale {
	best := first
	for _, v := range probed {
		if s, found := best.firstToSuit(v, limit, loose); found {
			best = s
		} else {
			spare--
		}
		if spare < 0 {
			return FloatBits
		}
	}
	return best
}

// firstToSuit returns the first scale from s on that suits v with an integer below limit.
func (s Scale) firstToSuit(v, limit float64, loose bool) (_ Scale, found bool) {
	if s == 0 && float64(int64(v)) == v {
		return s, true
	}
	if !isCorrection(ulpsApart(v, s.narrow(v))) {
		return 0, false
	}
	for ; s&decimalsMask <= maxDecimals; s++ {
		divisor := s.divisor()
		scaled := v * divisor
		size := math.Abs(scaled)
		if size >= limit {
			break
		}
		integer := float64(vector.Nearest(scaled))
		if math.Abs(scaled-integer) > size/(1<<22) {
			continue // so far off that it needs no division to tell
		}
		nearest := s.narrow(integer / divisor)
		corrected := size < largestCorrected && isCorrection(ulpsApart(v, nearest))
		product := s&narrowed != 0 && size < largestProduct && isNear(v, nearest)
		if nearest == v || loose && s != 0 && (corrected || product) {
			return s, true
		}
	}
	return 0, false
}

// ulpsApart returns by how many units of the last place a lies beyond b.
func ulpsApart(a, b float64) int64 { return int64(math.Float64bits(a) - math.Float64bits(b)) }

// isNear reports whether a and b differ by no more than the last bit of a float32.
func isNear(a, b float64) bool { return math.Abs(a-b) <= math.Abs(a)/(1<<23) }

// guessMultiplied appends to dst the multiplied forms of scale that hold the first few
// values that scale itself misses. decoded is what scale made of the values.
func guessMultiplied(dst []Scale, values, decoded []float64, scale Scale) []Scale {
	var space [8]float64
	missed := space[:0]
	for i := 0; i < len(values) && len(missed) < len(space); i++ {
		if v := values[i]; v != decoded[i] && isNear(v, decoded[i]) {
			missed = append(missed, v)
		}
	}
	if len(missed) == 0 {
		return dst
	}
	if plain := scale.times(1); plain.holdsAll(missed) {
		dst = append(dst, plain)
	}

	// A factor of 0.05 leaves only multiples of 5.
	var common int64
	for _, v := range probe(new([probeCount]float64), values) {
		common = gcd(common, vector.Nearest(v*scale.divisor()))
	}
	for _, v := range missed {
		common = gcd(common, vector.Nearest(v*scale.divisor()))
	}
	if common > 1 && common <= maxMultiplier && scale.times(common).holdsAll(missed) {
		dst = append(dst, scale.times(common))
	}
	return dst
}

// holdsAll reports whether s, a multiplied scale, has each of the values.
func (s Scale) holdsAll(values []float64) bool {
	factor := s.factor()
	for _, v := range values {
		if s.narrow(float64(vector.Nearest(v/factor))*factor) != v {
			return false
		}
	}
	return true
}
