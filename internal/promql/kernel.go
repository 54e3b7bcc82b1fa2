package promql

import (
	"slices"
	"time"

	prometheus "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

// A kernel computes some steps, from first on, given each one's range of run. out starts as absent.
//
// The common functions have kernels of our own, which are several times as fast as a call
// into Prometheus's table. They do the same operations in the same order, so the bits agree.
type kernel func(run chunk.Samples, ranges []indexRange, first int, out []float64)

// An evenKernel computes steps among evenly spaced samples, and needs no list of their ranges: each is the one before,
// moved on by perStep samples. It returns how many steps it has done, and leaves those that are not simple to the kernel.
type evenKernel func(run chunk.Samples, first indexRange, perStep int, out []float64) (done int)

// A stepFunc computes one step from the samples in its range, of which there are some. It may return absent.
type stepFunc func(times []int64, values []float64, step int) float64

func (f stepFunc) kernel(run chunk.Samples, ranges []indexRange, first int, out []float64) {
	for i, r := range ranges {
		if r.lo < r.hi {
			out[i] = f(run.Times[r.lo:r.hi], run.Values[r.lo:r.hi], first+i)
		}
	}
}

func (s *slider) chooseKernel() {
	switch op, isTotal := totals[s.Function]; {
	case s.Function == selectValue:
		s.kernel = newestValues
	case s.Function == timeWeighted:
		s.weigher = &weigher{slider: s}
	case s.Function == selectTime:
		s.kernel = stepFunc(newestTime).kernel
	case s.Function == selectSmoothed:
		s.kernel = stepFunc(s.smoothed).kernel
	case s.Function == "quantile_over_time":
		s.kernel = s.onCopy(func(values []float64, step int) (float64, error) {
			return quantileOf(s.env, s.Args[0].at(step), values)
		}).kernel
	case s.Function == "mad_over_time":
		s.kernel = s.onCopy(func(values []float64, _ int) (float64, error) {
			return medianDeviation(s.env, values)
		}).kernel
	case s.Function == "max_over_time" && s.overlapsWidely():
		s.kernel = s.landmarks.peak(1).kernel
	case s.Function == "min_over_time" && s.overlapsWidely():
		s.kernel = s.landmarks.peak(-1).kernel
	case isTotal:
		s.total = &runningTotal{op: op}
		if s.kernel = s.total.kernel; op == totalSum || op == totalAvg {
			s.kernel = s.total.sumKernel()
		}
	case s.extrapolates():
		s.kernel, s.evenKernel, s.coverages = s.extrapolate, s.extrapolateEven, new(coverages)
	default:
		s.kernel = s.fromTable().kernel
	}
}

// newestValues needs no test for a staleness marker, which is the absent value.
func newestValues(run chunk.Samples, ranges []indexRange, _ int, out []float64) {
	for i, r := range ranges {
		if r.lo < r.hi {
			out[i] = run.Values[r.hi-1]
		}
	}
}

// selectValues is newestValues for evenly spaced steps, which it spares their ranges. It fills out from the step whose
// range ends at end, for as long as the ranges end by known, and returns how far. run has a sample up to end.
func (w *window) selectValues(run chunk.Samples, end, known int64, perStep int, out []float64) int {
	times, values, step := run.Times, run.Values, w.Grid.Step
	out = out[:(min(known, end+int64(len(out)-1)*step)-end)/step+1]
	done, newest := 0, 0
	if perStep > 0 && len(times) > 1 { // each step finds a sample of the same age
		interval := times[1] - times[0]
		if first := (end - times[0]) / interval; first < int64(len(times)) && end-times[first] < w.Range {
			done = copyEvery(out, values[first:], perStep)
			newest = int(first) + (done-1)*perStep
		}
	}
	for end += int64(done) * step; done < len(out); {
		part := out[done:min(done+stepsPerTrial, len(out))]
		newest = firstAfter(times, end, newest, 1) - 1
		if step <= w.Range && isOneToOne(times[newest:], end, step, len(part)) {
			newest += copy(part, values[newest:]) - 1
		} else {
			newest = w.selectEach(run, newest, end, part)
		}
		done, end = done+len(part), end+int64(len(part))*step
	}
	return len(out)
}

// stepsPerTrial is how many steps selectValues tries to copy at once. A gap among them leaves only those to the slow way.
const stepsPerTrial = 128

// selectEach is selectValues for any samples. It takes the index of the first step's sample, and returns that of the last step's.
func (w *window) selectEach(run chunk.Samples, newest int, end int64, out []float64) int {
	moved := 0
	for i := range out {
		before := newest
		newest = firstAfter(run.Times, end, newest+1, moved) - 1 // it most likely moves as far as for the last step
		if moved = newest - before; end-run.Times[newest] < w.Range {
			out[i] = run.Values[newest]
		}
		end += w.Grid.Step
	}
	return newest
}

// copyEvery is copy for every nth element of src.
func copyEvery(dst, src []float64, n int) int {
	if n == 1 {
		return copy(dst, src)
	}
	dst = dst[:min(len(dst), (len(src)+n-1)/n)]
	for i := range dst {
		dst[i] = src[i*n]
	}
	return len(dst)
}

func (w *window) smoothed(times []int64, values []float64, step int) float64 {
	return interpolate(times, values, w.end(step))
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

// onCopy is for the functions that sort their range. Prometheus's own cannot be
// interrupted, and make a new copy at each step that is three times as large as the range.
func (s *slider) onCopy(f func(values []float64, step int) (float64, error)) stepFunc {
	var scratch []float64
	return func(_ []int64, values []float64, step int) (result float64) {
		if s.interrupted == nil {
			scratch = append(scratch[:0], values...)
			result, s.interrupted = f(scratch, step)
		}
		return result
	}
}

// endsUsed has the functions that look only at so many samples at the start of their range, or else at its end.
var endsUsed = map[string]struct{ first, last int }{
	"first_over_time": {first: 1}, "ts_of_first_over_time": {first: 1},
	"present_over_time": {last: 1}, "ts_of_last_over_time": {last: 1}, "irate": {last: 2}, "idelta": {last: 2},
}

// fromTable calls Prometheus's own function.
func (w *window) fromTable() stepFunc {
	var (
		function = prometheus.FunctionCalls[w.Function]
		selector = &parser.VectorSelector{Anchored: w.Anchored, Smoothed: w.Smoothed}
		ranged   = &parser.MatrixSelector{VectorSelector: selector}
		exprs    = slices.Repeat(parser.Expressions{ranged}, 1+len(w.Args))
		helper   = &prometheus.EvalNodeHelper{LookbackDelta: milliseconds(w.Lookback)}
		matrix   = make(prometheus.Matrix, 1)
		args     = make([]prometheus.Vector, len(w.Args))
		ends     = endsUsed[w.Function]
		usesTime = w.usesTimeOfStep()
	)
	return func(times []int64, values []float64, step int) float64 {
		start, end := w.bounds(step)
		if w.hasAnchors() { // of a long look-back, only the last sample counts
			within, _ := slices.BinarySearch(times, start+1)
			times, values = times[max(within-1, 0):], values[max(within-1, 0):]
		}
		if ends.first > 0 {
			times = times[:ends.first]
		} else if from := len(times) - ends.last; ends.last > 0 && from > 0 {
			times, values = times[from:], values[from:]
		}
		points := slices.Grow(matrix[0].Floats[:0], len(times))
		for i, t := range times {
			points = append(points, prometheus.FPoint{T: t, F: values[i]})
		}
		matrix[0].Floats = points
		for i, arg := range w.Args {
			args[i] = append(args[i][:0], prometheus.Sample{F: arg.at(step)})
		}
		// The range's end stands for the step's time where it can, since an offset of centuries fits no time.Duration.
		if helper.Ts = end; usesTime {
			helper.Ts = w.Grid.Time(step)
		}
		ranged.Range = milliseconds(end - start)
		out, _ := function(args, matrix, exprs, helper)
		helper.Out = out[:0]
		if len(out) == 0 {
			return absent
		}
		return out[0].F
	}
}

func milliseconds(n int64) time.Duration { return time.Duration(n) * time.Millisecond }
