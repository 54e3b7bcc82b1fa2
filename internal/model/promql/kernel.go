package promql

import (
	"math"
	"slices"
	"time"

	prometheus "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/kahansum"
)

// A kernel computes one step from the samples in its range. It may return absent.
//
// The common functions have kernels of our own, which are several times as fast as a call
// into Prometheus's table. They do the same operations in the same order, so the bits agree.
type kernel func(times []int64, values []float64, step int) float64

func (s *slider) chooseKernel() {
	switch op, isTotal := totals[s.Function]; {
	case s.Function == selectValue:
	case s.Function == selectTime:
		s.kernel = newestTime
	case s.Function == selectSmoothed:
		s.kernel = func(times []int64, values []float64, step int) float64 {
			return interpolate(times, values, s.end(step))
		}
	case isTotal:
		s.total = &runningTotal{op: op}
		s.kernel = s.total.finish
	case !s.Anchored && !s.Smoothed && slices.Contains([]string{"rate", "increase", "delta"}, s.Function):
		s.kernel = s.extrapolation()
	default:
		s.kernel = s.fromTable()
	}
}

func newestTime(times []int64, values []float64, _ int) float64 {
	if isAbsent(values[len(values)-1]) {
		return absent
	}
	return float64(times[len(times)-1]) / 1000
}

// interpolate returns the value at t on the line between the samples around it.
func interpolate(times []int64, values []float64, t int64) float64 {
	switch i, found := slices.BinarySearch(times, t); {
	case found:
		return values[i]
	case i == 0:
		return absent
	case i == len(times):
		return values[i-1]
	default:
		return values[i-1] + (values[i]-values[i-1])*float64(t-times[i-1])/float64(times[i]-times[i-1])
	}
}

// fromTable calls Prometheus's own function.
func (w *window) fromTable() kernel {
	var (
		function = prometheus.FunctionCalls[w.Function]
		selector = &parser.VectorSelector{Anchored: w.Anchored, Smoothed: w.Smoothed}
		ranged   = &parser.MatrixSelector{VectorSelector: selector, Range: milliseconds(w.Range)}
		exprs    = slices.Repeat(parser.Expressions{ranged}, 1+len(w.Args))
		helper   = &prometheus.EvalNodeHelper{LookbackDelta: milliseconds(w.Lookback)}
		matrix   = make(prometheus.Matrix, 1)
		args     = make([]prometheus.Vector, len(w.Args))
	)
	return func(times []int64, values []float64, step int) float64 {
		points := matrix[0].Floats[:0]
		for i, t := range times {
			points = append(points, prometheus.FPoint{T: t, F: values[i]})
		}
		matrix[0].Floats = points
		for i, arg := range w.Args {
			args[i] = append(args[i][:0], prometheus.Sample{F: arg.at(step)})
		}
		helper.Ts = w.Grid.time(step)
		selector.Offset = milliseconds(helper.Ts - w.end(step))
		out, _ := function(args, matrix, exprs, helper)
		helper.Out = out[:0]
		if len(out) == 0 {
			return absent
		}
		return out[0].F
	}
}

func milliseconds(n int64) time.Duration { return time.Duration(n) * time.Millisecond }

// extrapolation is rate, increase and delta.
func (w *window) extrapolation() kernel {
	isCounter, isRate, seconds := w.Function != "delta", w.Function == "rate", milliseconds(w.Range).Seconds()
	return func(times []int64, values []float64, step int) float64 {
		last := len(values) - 1
		if last == 0 {
			return absent
		}
		change := values[last] - values[0]
		if isCounter {
			for i, v := range values[1:] {
				if v < values[i] {
					change += values[i]
				}
			}
		}
		end := w.end(step)
		sampled := float64(times[last]-times[0]) / 1000
		before := float64(times[0]-(end-w.Range)) / 1000
		after := float64(end-times[last]) / 1000
		// A series that starts or ends well inside the range is extended by half an interval only.
		interval := sampled / float64(last)
		if before >= interval*1.1 {
			before = interval / 2
		}
		if after >= interval*1.1 {
			after = interval / 2
		}
		// A counter is not extended below zero.
		if isCounter && change > 0 && values[0] >= 0 {
			if toZero := sampled * (values[0] / change); toZero < before {
				before = toZero
			}
		}
		factor := (sampled + before + after) / sampled
		if isRate {
			factor /= seconds
		}
		return change * factor
	}
}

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

// finish is a kernel: it adds the rest of a range, and starts afresh.
func (r *runningTotal) finish(_ []int64, values []float64, _ int) float64 {
	r.add(values)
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
