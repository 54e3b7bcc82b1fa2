package promql

import (
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	loops "kestrelgrid.example/sluice/internal/model/vector"
)

// extrapolates reports whether w is rate, increase or delta over ranges of one length.
func (w *window) extrapolates() bool {
	return !w.Anchored && !w.Smoothed && !w.followsCalendar() && slices.Contains([]string{"rate", "increase", "delta"}, w.Function)
}

// coverages say how the samples lie in each of a kernel's ranges, as loops.Extrapolations takes that.
type coverages struct {
	before, after, intervals [rangesPerCall]int64
	factors                  [rangesPerCall]float64
}

// set takes the ith range, which ends at end, and has at least two samples.
func (c *coverages) set(i int, w *window, times []int64, end int64) {
	last := len(times) - 1
	c.before[i], c.after[i], c.intervals[i], c.factors[i] = times[0]-(end-w.Range), end-times[last], int64(last), math.Inf(1)
}

// extrapolations returns the factors of the first n ranges.
func (c *coverages) extrapolations(w *window, n int) []float64 {
	divisor := 1.0
	if w.Function == "rate" {
		divisor = milliseconds(w.Range).Seconds()
	}
	loops.Extrapolations(c.factors[:n], c.before[:], c.after[:], c.intervals[:], w.Range, divisor)
	return c.factors[:n]
}

// extrapolate is the kernel of rate, increase and delta.
func (s *slider) extrapolate(run chunk.Samples, ranges []indexRange, first int, out []float64) {
	w, c, isCounter, times, values := s.window, s.coverages, s.Function != "delta", run.Times, run.Values
	if isCounter {
		s.landmarks.noteResets(run.Slice(int(ranges[0].lo), int(ranges[len(ranges)-1].hi)))
	}
	hasResets := s.landmarks.all.Len() > 0
	end, stride := w.end(first), w.end(first+1)-w.end(first)
	for i, r := range ranges {
		lo, hi := int(r.lo), int(r.hi)
		if hi-lo < 2 {
			continue
		}
		oldest := values[lo]
		change := values[hi-1] - oldest
		if hasResets {
			change = s.landmarks.addResets(change, times[lo], times[hi-1])
		}
		c.set(i, w, times[lo:hi], end+int64(i)*stride)
		// A counter is not extrapolated back below zero. That can happen only if it starts below twice its change.
		if out[i] = change; oldest < 2*change && isCounter && oldest >= 0 {
			c.factors[i] = oldest / change
		}
	}
	loops.Compute(out, out, c.extrapolations(w, len(ranges)), '*')
}

// extrapolateEven is the evenKernel of extrapolate. It stops at a counter's reset, and where a counter is near zero.
func (s *slider) extrapolateEven(run chunk.Samples, first indexRange, perStep int, out []float64) (done int) {
	lo, last, isCounter := int(first.lo), int(first.hi)-1, s.Function != "delta"
	if last <= lo {
		return 0
	}
	values := run.Values[:last+(len(out)-1)*perStep+1]
	if isCounter {
		values = values[:lo+leadingRise(values[lo:])]
	}
	if last >= len(values) {
		return 0
	}
	s.coverages.set(0, s.window, run.Times[lo:last+1], s.end(s.step))
	factor := s.coverages.extrapolations(s.window, 1)[0]
	newest := values[last:]
	oldest := values[lo:][:len(newest)]
	for i := 0; i < len(newest); i += perStep {
		change := newest[i] - oldest[i]
		if isCounter && oldest[i] < 2*change {
			break
		}
		out[done] = change * factor
		done++
	}
	return done
}

// leadingRise counts the values before the first that is less than its predecessor.
func leadingRise(values []float64) int {
	previous := math.Inf(-1)
	for i, v := range values {
		if v < previous {
			return i
		}
		previous = v
	}
	return len(values)
}
