package promql

import "sort"

// An anchorWatch finds the silences that cost an anchored or smoothed range the sample beyond one of its ends.
//
// Say a register is read at 20:00 and then at 07:00, and the look-back is two hours. The range that starts at midnight
// has no anchor, so it starts at the reading of 07:00, and no range has what the register rose in between.
//
// The zero value is ready for a series.
type anchorWatch struct {
	hasSeen bool
	last    int64 // the newest sample's time
}

// add takes the next times of the series, and returns the longest such silence before any of them, or 0.
func (a *anchorWatch) add(w *window, times []int64) (longest int64) {
	for _, t := range times {
		if silence := t - a.last; a.hasSeen && silence > max(longest, w.Lookback) && w.losesAnchor(a.last, t) {
			longest = silence
		}
		a.hasSeen, a.last = true, t
	}
	return longest
}

// losesAnchor reports whether some step's range has one of two neighbouring samples, needs the other, and cannot reach it.
func (w *window) losesAnchor(earlier, later int64) bool {
	// Of the ranges that start before the later sample, the last one reaches back least far.
	step := sort.Search(w.Grid.Steps, func(step int) bool { start, _ := w.bounds(step); return start >= later }) - 1
	if step >= 0 {
		if start, end := w.bounds(step); later <= end && earlier <= start-w.Lookback {
			return true
		}
	}
	step = sort.Search(w.Grid.Steps, func(step int) bool { return w.end(step) > earlier })
	if !w.Smoothed || step == w.Grid.Steps {
		return false
	}
	start, end := w.bounds(step)
	return start < earlier && later > end+w.Lookback
}
