package promql

import (
	"cmp"
	"math"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	loops "kestrelgrid.example/sluice/internal/model/vector"
)

// timeWeighted is the Function of a window for the time-weighted mean. PromQL has no such function.
const timeWeighted = "time_weighted_mean"

// weightScale is a power of two that makes all of a step's weights add up to less than 1. So no sum of finite
// values overflows, and scaling rounds nothing.
const weightScale = 0x1p-42

// A weigher computes the time-weighted mean of each step, for one series after another.
//
// A sample holds from its time until the next sample, a staleness marker, or the end of the look-back. Each stretch
// of time adds its value, times its length, to the steps that it touches. With a look-back of 30 minutes:
//
//	samples   09:50 = 100    10:10 = 400    10:20 = stale    10:50 = 100
//	10:00 to 11:00 has 10 minutes of 100, 10 of 400 and 10 of 100, so its mean is 200
//
// It keeps one sample and one sum, however long a step is. The terms are added in the order of time, so
// the bits of a mean do not depend on how the samples are cut into pieces, or on where a stream is resumed.
type weigher struct {
	*slider

	// The slider's step covers the times from start up to, but without, end.
	start, end int64
	// sum and lost are a compensated sum of the step's weighted values, and millis the time that they cover.
	sum, lost float64
	millis    int64
	// last is the value of the step's last term.
	last float64

	// newest is the last sample so far. It is absent at the beginning of a series.
	newestTime  int64
	newestValue float64

	// gaps counts the times between two samples, and far those that outlast the look-back. shortestFar is the least of those.
	gaps, far   int
	shortestFar int64
}

// begin prepares for a series.
func (w *weigher) begin() {
	*w = weigher{slider: w.slider, newestValue: absent}
	w.moveTo(0)
}

func (w *weigher) moveTo(step int) {
	if w.step = step; step >= w.Grid.Steps {
		w.start, w.end = math.MaxInt64, math.MaxInt64
		return
	}
	before, last := w.bounds(step)
	w.start, w.end = before+1, min(last+1, w.Until)
}

// add takes the series' next samples.
func (w *weigher) add(run chunk.Samples) error {
	times, values := run.Times, run.Values
	w.gaps += len(times)
	for i := 0; i < len(times); {
		if err := w.holdNewest(times[i]); err != nil {
			return err
		}
		if times[i] >= w.start {
			i += w.addSteady(times[i:], values[i:])
		}
		w.newestTime, w.newestValue = times[i], values[i]
		i++
	}
	return nil
}

// addSteady is a faster holdNewest for the usual samples, which are numbers, and hold until the next, in the same step or
// the one after. It adds the first samples as far as they are such, and returns their number.
func (w *weigher) addSteady(times []int64, values []float64) int {
	var out []float64 // has the steps that it may finish: the next must be a whole step, in the same column
	if i := w.step - w.column.first; w.Grid.AreEven() && i >= 0 && i < len(w.column.values) {
		out = w.column.values[i:max(min(len(w.column.values), w.Grid.Steps-2-w.column.first), i)]
	}
	sum, lost, end, step, lookback := w.sum, w.lost, w.end, w.Grid.Step, w.Lookback
	at, nexts, n, finished := times[0], times[1:], 0, 0
	since := at - w.millis // as if the step's time so far had no gap
	values = values[:len(nexts)]
	for n < len(nexts) {
		for ; n < len(nexts) && nexts[n] < end && nexts[n]-at <= lookback && !math.IsNaN(values[n]); n++ {
			var dropped float64
			sum, dropped = loops.TwoSum(sum, weighted(values[n], nexts[n]-at))
			lost, at = lost+dropped, nexts[n]
		}
		if n == len(nexts) || finished == len(out) {
			break
		}
		next, v := nexts[n], values[n]
		whole, dropped := loops.TwoSum(sum, weighted(v, end-at))
		if next-at > lookback || next >= end+step || at >= end || !loops.IsFinite(whole) {
			break
		}
		out[finished] = finiteMean(whole+(lost+dropped), end-since, v)
		sum, lost, at, since, end = weighted(v, next-end), 0, next, end, end+step
		n, finished = n+1, finished+1
	}
	if n > 0 {
		w.sum, w.lost, w.millis, w.last = sum, lost, at-since, values[n-1]
	}
	if finished > 0 {
		w.step, w.start, w.end = w.step+finished, end-step, end
	}
	return n
}

// finiteMean divides a sum of weighted values. A mean that differs from the last value only by rounding becomes
// that value, so that a steady 230.4 does not turn into 230.40000000000003.
func finiteMean(sum float64, millis int64, last float64) float64 {
	if mean := sum / (float64(millis) * weightScale); math.Abs(mean-last) > 0x1p-51*math.Abs(mean) {
		return mean
	}
	return last
}

// weighted rounds its product, which the compiler could otherwise fuse with a sum on some processors.
func weighted(v float64, millis int64) float64 { return float64(v * (float64(millis) * weightScale)) }

// holdNewest adds the newest sample to each step in which it holds, given the time of the next.
func (w *weigher) holdNewest(next int64) error {
	if series.IsStale(w.newestValue) {
		return nil
	}
	from, to := w.newestTime, min(next, w.newestTime+w.Lookback)
	if to < next && next != math.MaxInt64 {
		w.far, w.shortestFar = w.far+1, min(cmp.Or(w.shortestFar, next-from), next-from)
	}
	for to > w.start {
		if from < w.end {
			millis := min(to, w.end) - max(from, w.start)
			sum, dropped := loops.TwoSum(w.sum, weighted(w.newestValue, millis))
			w.sum, w.lost, w.millis, w.last = sum, w.lost+dropped, w.millis+millis, w.newestValue
		}
		if to < w.end {
			break
		}
		if err := w.finishStep(); err != nil {
			return err
		}
		if w.moveTo(w.step + 1); from >= w.end {
			w.moveTo(max(w.step+1, w.Grid.after(from)-1))
		}
	}
	return nil
}

// finishStep gives the step its point, if any sample has held in it.
func (w *weigher) finishStep() error {
	if w.millis == 0 {
		return nil
	}
	if i := w.step - w.column.first; i < 0 || i >= len(w.column.values) {
		if err := w.startColumn(); err != nil {
			return err
		}
	}
	mean := w.sum // which may be infinite
	if loops.IsFinite(w.sum) {
		mean = finiteMean(w.sum+w.lost, w.millis, w.last)
	} else if math.IsNaN(w.sum) {
		mean = math.NaN() // the bits of a computed NaN differ between processors
	}
	w.column.values[w.step-w.column.first] = mean
	w.sum, w.lost, w.millis = 0, 0, 0
	return nil
}

// endSeries decides the remaining steps. It warns of a series that mostly reports less often than the look-back.
func (w *weigher) endSeries() error {
	if 2*w.far >= w.gaps && w.far > 0 && w.env.Sparse != nil {
		w.env.Sparse(milliseconds(w.shortestFar))
	}
	if err := w.holdNewest(math.MaxInt64); err != nil {
		return err
	}
	return w.finishStep()
}
