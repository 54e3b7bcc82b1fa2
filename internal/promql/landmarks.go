package promql

import (
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

// landmarks are the few samples of a range that decide its function. They go on from step to step, so each
// sample is looked at once, however many ranges hold it. The ranges' two ends must never go back.
type landmarks struct {
	all   chunk.Samples
	first int   // of those that are still in the range
	seen  int64 // the time of the last sample that was looked at
}

// forget readies l for the next series.
func (l *landmarks) forget() {
	l.all.Reset()
	l.first, l.seen = 0, math.MinInt64
}

// moveTo drops the landmarks before a range, which is not empty. It returns the index of the range's first new sample.
func (l *landmarks) moveTo(times []int64) (unseen int) {
	l.dropBefore(times[0])
	unseen, _ = slices.BinarySearch(times, l.seen+1)
	l.seen = times[len(times)-1]
	return unseen
}

func (l *landmarks) dropBefore(t int64) {
	for l.first < l.all.Len() && l.all.Times[l.first] < t {
		l.first++
	}
	if l.first > l.all.Len()/2 {
		l.all = chunk.Samples{Times: slices.Delete(l.all.Times, 0, l.first), Values: slices.Delete(l.all.Values, 0, l.first)}
		l.first = 0
	}
}

// noteResets makes a landmark of each time at which a counter falls, with the value before that.
func (l *landmarks) noteResets(run chunk.Samples) {
	if run.Len() == 0 {
		return
	}
	for i, values := max(l.moveTo(run.Times), 1), run.Values; i < len(values); i++ {
		if values[i] < values[i-1] {
			l.all.Append(run.Times[i], values[i-1])
		}
	}
}

// addResets adds to change what the counter had reached at each reset between two samples.
func (l *landmarks) addResets(change float64, oldest, newest int64) float64 {
	l.dropBefore(oldest + 1)
	for i := l.first; i < l.all.Len() && l.all.Times[i] <= newest; i++ {
		change += l.all.Values[i]
	}
	return change
}

// minOverlap is the number of ranges that a sample must lie in for landmarks to find their peaks faster than a plain loop.
const minOverlap = 64

// overlapsWidely reports whether each sample lies in at least minOverlap ranges.
func (w *window) overlapsWidely() bool {
	return w.At == nil && !w.mayGoBack() && min(w.Range/w.Grid.Step, int64(w.Grid.Steps)) >= minOverlap
}

// peak returns max_over_time for a sign of 1, and min_over_time for -1. A landmark is a sample that no later one beats.
func (l *landmarks) peak(sign float64) stepFunc {
	return func(times []int64, values []float64, _ int) float64 {
		for i := l.moveTo(times); i < len(values); i++ {
			n, v := l.all.Len(), values[i]
			for n > l.first && sign*v > sign*l.all.Values[n-1] {
				n--
			}
			if l.all = l.all.Slice(0, n); !math.IsNaN(v) {
				l.all.Append(times[i], v)
			}
		}
		if l.first == l.all.Len() { // all are NaN
			return values[len(values)-1]
		}
		return l.all.Values[l.first]
	}
}
