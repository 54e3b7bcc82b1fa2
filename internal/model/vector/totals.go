package vector

import "math"

// Extremes returns the least and the greatest value that is no NaN, or +Inf and -Inf if there is none. A zero is returned as +0.
func Extremes(values []float64) (low, high float64) { return fastest.extremes(values) }

func extremes(values []float64) (low, high float64) {
	low, high = math.Inf(1), math.Inf(-1)
	for _, v := range values {
		if v < low {
			low = v
		}
		if v > high {
			high = v
		}
	}
	return low + 0, high + 0
}

// IsFinite reports whether v is neither an infinity nor a NaN.
func IsFinite(v float64) bool { return math.Abs(v) <= math.MaxFloat64 }

// TwoSum returns the rounded sum, and exactly what the rounding dropped.
func TwoSum(a, b float64) (sum, lost float64) {
	sum = a + b
	part := sum - a
	return sum, (a - (sum - part)) + (b - part)
}

// AddExactly adds terms[i] to the pair high[i] and low[i], and returns for how many i it has.
// It stops where a pair cannot hold the exact sum, and at a term whose size is not below limit.
func AddExactly(high, low, terms []float64, limit float64) (done int) {
	return fastest.addExactly(high[:len(terms)], low[:len(terms)], terms, limit)
}

func addExactly(high, low, terms []float64, limit float64) (done int) {
	high, low = high[:len(terms)], low[:len(terms)]
	for i, x := range terms {
		h, dropped := TwoSum(high[i], x)
		l, lost := TwoSum(low[i], dropped)
		if lost != 0 || math.Abs(x) >= limit { // any NaN reaches lost
			return i
		}
		high[i], low[i] = h, l
	}
	return len(terms)
}

// Sums are four compensated sums: each as it was rounded, and the sum of what the roundings dropped.
type Sums struct{ Rounded, Lost [4]float64 }

// SumSideBySide adds up four runs of n values, each in its order. One alone would wait for each addition in turn.
func SumSideBySide(sums *Sums, values []float64, starts [4]int, n int) {
	run := func(i int) []float64 { return values[starts[i]:][:n] }
	fastest.sumSideBySide(sums, run(0), run(1), run(2), run(3))
}

func sumSideBySide(sums *Sums, a, b, c, d []float64) {
	for i, run := range [...][]float64{a, b, c, d} {
		var sum, lost, dropped float64
		for _, v := range run {
			sum, dropped = TwoSum(sum, v)
			lost += dropped
		}
		sums.Rounded[i], sums.Lost[i] = sum, lost
	}
}
