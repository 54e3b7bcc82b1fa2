package promql

import (
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

// extrapolates reports whether w is rate, increase or delta over ranges of one length.
func (w *window) extrapolates() bool {
	return !w.Anchored && !w.Smoothed && !w.followsCalendar() && slices.Contains([]string{"rate", "increase", "delta"}, w.Function)
}

// extrapolate is the kernel of rate, increase and delta.
func (s *slider) extrapolate(run chunk.Samples, ranges []indexRange, first int, out []float64) {
	w, isCounter, times, values := s.window, s.Function != "delta", run.Times, run.Values
	if isCounter {
		s.landmarks.noteResets(run.Slice(int(ranges[0].lo), int(ranges[len(ranges)-1].hi)))
	}
	hasResets := s.landmarks.all.Len() > 0
	end, stride := w.end(first), w.end(first+1)-w.end(first)
	var last coverage
	var factor float64 // of last
	for i, r := range ranges {
		lo, hi, end := int(r.lo), int(r.hi), end+int64(i)*stride
		if hi-lo < 2 {
			continue
		}
		oldest := values[lo]
		change := values[hi-1] - oldest
		if hasResets {
			change = s.landmarks.addResets(change, times[lo], times[hi-1])
		}
		c := coverage{times[lo] - (end - w.Range), end - times[hi-1], hi - lo}
		// A counter is not extrapolated back below zero. That can happen only if it starts below twice its change.
		if oldest < 2*change && isCounter && oldest >= 0 {
			out[i] = change * w.factor(c, oldest/change)
			continue
		}
		// The factor takes seven divisions, and is the same at each step if the samples are evenly spaced.
		if c != last {
			last, factor = c, w.factor(c, math.Inf(1))
		}
		out[i] = change * factor
	}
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
	start, end := s.bounds(s.step)
	factor := s.factor(coverage{run.Times[lo] - start, end - run.Times[last], last + 1 - lo}, math.Inf(1))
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

// A coverage says how a range's samples lie in it: the milliseconds
// before the first and after the last, and their count.
type coverage struct {
	before, after int64
	samples       int
}

// factor extends the change between a range's first and last sample to the whole range,
// but no further back than reachBack times the time between those two.
func (w *window) factor(c coverage, reachBack float64) float64 {
	sampled, before, after := float64(w.Range-c.before-c.after)/1000, float64(c.before)/1000, float64(c.after)/1000
	// A series that starts or ends well inside the range is extended by half an interval only.
	interval := sampled / float64(c.samples-1)
	if before >= interval*1.1 {
		before = interval / 2
	}
	if after >= interval*1.1 {
		after = interval / 2
	}
	if limit := sampled * reachBack; limit < before {
		before = limit
	}
	factor := (sampled + before + after) / sampled
	if w.Function == "rate" {
		factor /= milliseconds(w.Range).Seconds()
	}
	return factor
}
