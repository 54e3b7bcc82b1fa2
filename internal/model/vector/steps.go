package vector

import (
	"math"

	"kestrelgrid.example/sluice/internal/model/series"
)

// These loops work on PromQL's columns, in which the staleness marker stands for a step without a point.

var absent = math.Float64frombits(series.StaleNaN)

// CountPoints adds 1 to the count of each step that has a point. A step without a count has had none.
func CountPoints(counts, values []float64) { fastest.countPoints(counts[:len(values)], values) }

func countPoints(counts, values []float64) {
	for i, v := range values {
		switch {
		case series.IsStale(v):
		case series.IsStale(counts[i]):
			counts[i] = 1
		default:
			counts[i]++
		}
	}
}

// KeepLeast lowers each of held to its step's point. Any number replaces a NaN, and -0 is less than 0.
func KeepLeast(held, values []float64) { fastest.keepLeast(held[:len(values)], values) }

// KeepGreatest is the opposite of KeepLeast.
func KeepGreatest(held, values []float64) { fastest.keepGreatest(held[:len(values)], values) }

func keepLeast(held, values []float64) {
	keep(held, values, func(a, b float64) float64 { return min(a, b) })
}

func keepGreatest(held, values []float64) {
	keep(held, values, func(a, b float64) float64 { return max(a, b) })
}

func keep(held, values []float64, better func(a, b float64) float64) {
	for i, v := range values {
		switch {
		case series.IsStale(v):
		case math.IsNaN(held[i]):
			held[i] = v
		case !math.IsNaN(v):
			held[i] = better(held[i], v)
		}
	}
}

// Compute sets dst to left + - * or / right, as op says, at the steps where both have a point.
// It is open which of two NaNs comes out.
func Compute(dst, left, right []float64, op byte) {
	fastest.compute(dst, left[:len(dst)], right[:len(dst)], uint64(op))
}

func compute(dst, left, right []float64, op uint64) {
	switch op {
	case '+':
		ComputeWith(dst, left, right, func(a, b float64) float64 { return a + b })
	case '-':
		ComputeWith(dst, left, right, func(a, b float64) float64 { return a - b })
	case '*':
		ComputeWith(dst, left, right, func(a, b float64) float64 { return a * b })
	default:
		ComputeWith(dst, left, right, func(a, b float64) float64 { return a / b })
	}
}

// ComputeWith is Compute for any function.
func ComputeWith(dst, left, right []float64, f func(a, b float64) float64) {
	for i := range dst {
		if a, b := left[i], right[i]; series.IsStale(a) || series.IsStale(b) {
			dst[i] = absent
		} else {
			dst[i] = f(a, b)
		}
	}
}

// A Relation is the set of the outcomes of comparing two floats for which it holds.
type Relation uint64

// Unordered is the outcome if either is a NaN.
const (
	Less Relation = 1 << iota
	Equal
	Greater
	Unordered
)

// Compare sets dst to kept where left is in a relation to right, and to otherwise at the other steps where both have a point.
func Compare(dst, left, right, kept []float64, holds Relation, otherwise float64) {
	fastest.compare(dst, left[:len(dst)], right[:len(dst)], kept[:len(dst)], uint64(holds), otherwise)
}

func compare(dst, left, right, kept []float64, holds uint64, otherwise float64) {
	for i := range dst {
		a, b, outcome := left[i], right[i], Unordered
		switch {
		case a < b:
			outcome = Less
		case a > b:
			outcome = Greater
		case a == b:
			outcome = Equal
		}
		switch {
		case series.IsStale(a) || series.IsStale(b):
			dst[i] = absent
		case Relation(holds)&outcome != 0:
			dst[i] = kept[i]
		default:
			dst[i] = otherwise
		}
	}
}

// Extrapolations finds the factors by which PromQL's rate extends the change between a range's first and last sample
// to the whole range, and divides them by divisor. Each range is so many milliseconds wide, and has so many
// before its first sample and after its last, between which lie so many intervals.
// A factor starts as a limit: how many times the sampled time the range may be extended backwards.
func Extrapolations(factors []float64, before, after, intervals []int64, width int64, divisor float64) {
	n := len(factors)
	fastest.extrapolations(factors, before[:n], after[:n], intervals[:n], width, divisor)
}

// extrapolations does Prometheus's operations in their order, so that the bits agree.
func extrapolations(factors []float64, before, after, intervals []int64, width int64, divisor float64) {
	for i, reachBack := range factors {
		sampled, head, tail := float64(width-before[i]-after[i])/1000, float64(before[i])/1000, float64(after[i])/1000
		// A series that starts or ends well inside the range is extended by half an interval only.
		interval := sampled / float64(intervals[i])
		if head >= interval*1.1 {
			head = interval / 2
		}
		if tail >= interval*1.1 {
			tail = interval / 2
		}
		if limit := sampled * reachBack; limit < head {
			head = limit
		}
		factors[i] = (sampled + head + tail) / sampled / divisor
	}
}
