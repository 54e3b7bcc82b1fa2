package promql

import (
	"math"

	"github.com/prometheus/prometheus/util/kahansum"

	"kestrelgrid.example/sluice/internal/model/chunk"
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
	value := r.value
	switch r.op {
	case totalMin:
		for _, v := range values {
			if v < value || math.IsNaN(value) {
				value = v
			}
		}
	case totalMax:
		for _, v := range values {
			if v > value || math.IsNaN(value) {
				value = v
			}
		}
	case totalLast:
		if len(values) > 0 {
			value = values[len(values)-1]
		}
	case totalSum, totalAvg:
		r.addTerms(values)
		return
	}
	r.value, r.count = value, r.count+float64(len(values))
}

// addTerms is Prometheus's compensated sum. While all stays finite it needs no branches.
func (r *runningTotal) addTerms(values []float64) {
	sum, compensation := r.value, r.compensation
	for _, v := range values {
		var lost float64
		sum, lost = twoSum(sum, v)
		compensation += lost
	}
	if !r.overflowed && isFinite(sum) && isFinite(compensation) {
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

// finish returns the result, and starts afresh.
func (r *runningTotal) finish() float64 {
	result := r.value
	switch {
	case r.op == totalCount:
		result = r.count
	case r.op == totalSum && !math.IsInf(r.value, 0), r.overflowed:
		result = r.value + r.compensation
	case r.op == totalAvg:
		result = r.value/r.count + r.compensation/r.count
	}
	*r = runningTotal{op: r.op}
	return result
}
