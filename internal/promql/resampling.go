package promql

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// maxAggregatedRange keeps a series' points a fair share of its samples. A caller divides its work
// by the samples that it holds, and a year's daily means would leave it with a handful of rows each time.
const maxAggregatedRange = 2 * calendar.Day

// A Resampling is all the work of a plan that only moves each stored series to one block of evenly spaced steps.
//
// Plan.Open would encode each series' points as a chunk, which a caller that writes files decodes again at once.
// Such a caller can instead ask the tree for the stored samples that Read describes, and pass their pieces to Resamplers.
// The points, their checksum and the plan's warnings are the same.
type Resampling struct {
	plan   *Plan
	window window
	span   span
	// resumeAfter is the position in the stored samples that corresponds to the span's beginning.
	resumeAfter series.Cursor
}

// Resampling returns the work of answering req, or nil if the plan does more than that. It accepts a nil plan.
func (p *Plan) Resampling(req stream.Request) *Resampling {
	if p == nil || !p.hasOneWindow() {
		return nil
	}
	w := *p.result.stage.Operations[0].Window
	if w.At != nil || w.followsCalendar() || w.Grid.Steps == 0 || w.Grid.Steps > blockSteps {
		return nil
	}
	first, last := w.needs()
	_, isTotal := totals[w.Function]
	selects := w.Function == selectValue && w.Grid.Step <= w.Range
	aggregates := (isTotal || w.Function == timeWeighted) && w.isDisjoint() && !w.Anchored && !w.Smoothed && last-first < maxAggregatedRange
	if !selects && !aggregates {
		return nil
	}
	r := &Resampling{plan: p, window: w, span: spanOf(req)}
	if after := r.span.after; !after.IsZero() {
		r.resumeAfter = series.Cursor{Key: after.Key, Time: series.EndOfSeries}
		if step := w.Grid.after(after.Time); step < w.Grid.Steps {
			r.resumeAfter.Time = w.lastUnneeded(step)
		}
	}
	if read := r.Read(req); read.Start > read.End {
		return nil
	}
	return r
}

// hasOneWindow reports whether each series of the result is one window over the stored series with the same labels.
func (p *Plan) hasOneWindow() bool {
	assumes := func(o *origin) bool { return len(o.assumed) > 0 }
	if p.combines || p.allowsPartial || p.rawRange != nil || p.streams > 1 || len(p.prepare)+len(p.hidden) > 0 || slices.ContainsFunc(p.origins, assumes) {
		return false
	}
	return len(p.result.stage.Relabels) == 0 && len(p.result.stage.Operations) == 1
}

// Read returns the request for the stored samples from which the answer to req is computed.
func (r *Resampling) Read(req stream.Request) stream.Request {
	read := templateOf(req)
	read.Thin, read.ShardCount, read.Confirmed = req.Thin, req.ShardCount, req.Confirmed
	read.Selectors, read.After, read.Through = r.plan.scope.Narrow(r.plan.result.selectors), r.resumeAfter, r.span.through
	first, last := r.plan.timesOf(&r.window)
	read.Start, read.End = max(first, series.MinTime), min(last, r.plan.latest)
	return read
}

// Aggregates reports whether each point sums up a step's samples. The result may then be far smaller than what is read.
func (r *Resampling) Aggregates() bool { return !r.window.selectsNewest() }

// MostPoints bounds the points that a stored piece gives.
func (r *Resampling) MostPoints(piece chunk.Summary) int {
	w := &r.window
	start, end := w.reach(0)
	reached := (piece.MaxTime-piece.MinTime+end-start-1)/w.Grid.Step + 1
	return int(min(reached, int64(piece.Count)*((end-start-1)/w.Grid.Step+1), int64(w.Grid.Steps)))
}
