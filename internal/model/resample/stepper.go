package resample

import (
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A stepper computes one series' points, a chunk at a time. One sample may stand
// for any number of points, so its methods stop when the chunk is full and are
// called again once it has been emptied.
type stepper struct {
	grid grid
	op   operation

	next int64 // the first time of the grid that is not decided yet

	newest      float64 // without aggregation: the last sample's value,
	newestUntil int64   // and the first time for which it does not stand
	aggregate   aggregate

	points chunk.Samples
	border int64 // where the chunk in points must end
}

// begin starts a series whose first point may be at the grid's time first.
func (s *stepper) begin(first int64) {
	s.next, s.newestUntil, s.aggregate = first, first, aggregate{}
}

// take consumes samples and returns how many: all, unless the chunk is full.
func (s *stepper) take(samples chunk.Samples) int {
	values := samples.Values[:len(samples.Times)]
	if s.op == opNewest {
		for i, t := range samples.Times {
			if t > s.next && !s.repeatNewest(t) {
				return i
			}
			s.newest, s.newestUntil = values[i], t+lookBack
			if series.IsStale(s.newest) {
				s.newestUntil = t
			}
		}
		return len(values)
	}
	for i, t := range samples.Times {
		if t >= s.next+s.grid.step && !s.closeStep(t) {
			return i
		}
		s.aggregate.add(s.op, values[i])
	}
	return len(values)
}

// finish adds the points that follow the series' last sample, and reports whether all fitted.
func (s *stepper) finish() bool {
	if s.op == opNewest {
		return s.repeatNewest(s.grid.last + 1)
	}
	return s.closeStep(s.grid.last)
}

// repeatNewest decides the points before t, and reports whether all fitted.
func (s *stepper) repeatNewest(t int64) bool {
	for until := min(t, s.newestUntil); s.next < until; s.next += s.grid.step {
		if !s.emit(s.newest) {
			return false
		}
	}
	if s.next < t {
		s.next = s.grid.after(t - 1)
	}
	return true
}

// closeStep ends the open step and opens the one that holds t, unless the point does not fit.
func (s *stepper) closeStep(t int64) bool {
	if s.aggregate.count > 0 && !s.emit(s.aggregate.result(s.op)) {
		return false
	}
	s.aggregate = aggregate{}
	if s.next += s.grid.step; t >= s.next+s.grid.step {
		s.next = s.grid.floor(t)
	}
	return true
}

// emit adds a point at s.next, unless it belongs to the next chunk.
func (s *stepper) emit(v float64) bool {
	if n := s.points.Len(); n == 0 {
		s.border = chunk.WindowStart(s.next) + chunk.Window
	} else if n == chunk.MaxSamples || s.next >= s.border {
		return false
	}
	s.points.Append(s.next, v)
	return true
}
