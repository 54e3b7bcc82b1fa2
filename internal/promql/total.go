package promql

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/util/kahansum"

	"kestrelgrid.example/sluice/internal/model/chunk"
	loops "kestrelgrid.example/sluice/internal/model/vector"
)

// A totalOp is a function that can take its range in parts.
type totalOp uint8

const (
	totalMin totalOp = iota
	totalMax
	totalAvg
	totalSum
	totalCount
	totalLast
)

var totals = map[string]totalOp{
	"min_over_time": totalMin, "max_over_time": totalMax, "avg_over_time": totalAvg,
	"sum_over_time": totalSum, "count_over_time": totalCount, "last_over_time": totalLast,
}

// A runningTotal is the state of a totalOp within one range.
type runningTotal struct {
	op           totalOp
	count        float64
	value        float64
	compensation float64 // what rounding has dropped from value
	// overflowed says that an average's sum passed the largest float, and that
	// value has been the running mean since.
	overflowed bool
}

func (r *runningTotal) add(values []float64) {
	if len(values) == 0 {
		return
	}
	if r.count == 0 && r.op != totalSum {
		r.count, r.value, values = 1, values[0], values[1:]
	}
	switch r.op {
	case totalMin:
		low, _ := loops.Extremes(values)
		r.takePeak(values, low, low < r.value)
	case totalMax:
		_, high := loops.Extremes(values)
		r.takePeak(values, high, high > r.value)
	case totalLast:
		if len(values) > 0 {
			r.value = values[len(values)-1]
		}
	case totalSum, totalAvg:
		r.addTerms(values)
		return
	}
	r.count += float64(len(values))
}

// takePeak follows Prometheus: of two zeros the first counts, and of nothing but NaNs the last.
func (r *runningTotal) takePeak(values []float64, peak float64, isBetter bool) {
	if len(values) == 0 || !isBetter && !math.IsNaN(r.value) {
		return
	}
	if r.value = peak; peak != 0 && loops.IsFinite(peak) {
		return
	}
	if i := slices.Index(values, peak); i >= 0 {
		r.value = values[i]
	} else {
		r.value = values[len(values)-1]
	}
}

// addTerms is Prometheus's compensated sum. While all stays finite it needs no branches.
func (r *runningTotal) addTerms(values []float64) {
	sum, compensation := r.value, r.compensation
	for _, v := range values {
		var lost float64
		sum, lost = loops.TwoSum(sum, v)
		compensation += lost
	}
	if !r.overflowed && loops.IsFinite(sum) && loops.IsFinite(compensation) {
		r.value, r.compensation, r.count = sum, compensation, r.count+float64(len(values))
		return
	}
	for _, v := range values {
		r.addTerm(v)
	}
}

func (r *runningTotal) addTerm(v float64) {
	r.count++
	if !r.overflowed {
		sum, compensation := kahansum.Inc(v, r.value, r.compensation)
		if r.op == totalSum || !math.IsInf(sum, 0) {
			r.value, r.compensation = sum, compensation
			return
		}
		r.overflowed = true
		r.value /= r.count - 1
		r.compensation /= r.count - 1
	}
	weight := (r.count - 1) / r.count
	r.value, r.compensation = kahansum.Inc(v/r.count, weight*r.value, weight*r.compensation)
}

// kernel counts what r holds already as part of the first range.
func (r *runningTotal) kernel(run chunk.Samples, ranges []indexRange, _ int, out []float64) {
	for i, samples := range ranges {
		r.add(run.Values[samples.lo:samples.hi])
		if r.count > 0 {
			out[i] = r.finish()
		}
	}
}

// sumKernel is kernel for sums and averages. It begins four ranges at once, as far as the shortest of them goes.
func (r *runningTotal) sumKernel() kernel {
	var sums loops.Sums
	return func(run chunk.Samples, ranges []indexRange, _ int, out []float64) {
		if r.count > 0 {
			r.kernel(run, ranges[:1], 0, out)
			ranges, out = ranges[1:], out[1:]
		}
		var starts [len(sums.Rounded)]int
		for len(ranges) > 1 {
			n, count := run.Len(), min(len(starts), len(ranges))
			for i := range starts {
				samples := ranges[min(i, count-1)]
				starts[i], n = int(samples.lo), min(n, int(samples.hi-samples.lo))
			}
			loops.SumSideBySide(&sums, run.Values, starts, n)
			for i, rest := range starts[:count] {
				if sum, lost := sums.Rounded[i], sums.Lost[i]; n > 0 && loops.IsFinite(math.Abs(sum)+math.Abs(lost)) {
					if rest += n; rest == int(ranges[i].hi) {
						out[i] = r.op.ofSum(sum, lost, float64(n))
						continue
					}
					r.count, r.value, r.compensation = float64(n), sum, lost
				}
				if r.add(run.Values[rest:ranges[i].hi]); r.count > 0 {
					out[i] = r.finish()
				}
			}
			ranges, out = ranges[count:], out[count:]
		}
		r.kernel(run, ranges, 0, out)
	}
}

// finish returns the result, and starts afresh.
func (r *runningTotal) finish() float64 {
	result := r.value
	switch {
	case r.op == totalCount:
		result = r.count
	case r.overflowed:
		result = r.value + r.compensation
	case r.op == totalSum && !math.IsInf(r.value, 0), r.op == totalAvg:
		result = r.op.ofSum(r.value, r.compensation, r.count)
	}
	*r = runningTotal{op: r.op}
	return result
}

// ofSum returns the sum or the average of so many terms, given their compensated sum.
func (op totalOp) ofSum(sum, compensation, count float64) float64 {
	if op == totalAvg {
		return sum/count + compensation/count
	}
	return sum + compensation
}
