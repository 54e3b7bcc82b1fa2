package promql

import (
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"kestrelgrid.example/sluice/internal/model/calendar"
)

// followsCalendar reports whether the steps' ranges may differ in length, or in how far apart they are.
func (w *window) followsCalendar() bool { return w.Zone != nil || !w.Grid.AreEven() && w.At == nil }

// mayGoBack reports whether a step's range can lie before that of an earlier step.
// When the clocks go back, "this time yesterday" does too.
func (w *window) mayGoBack() bool { return w.Zone != nil && w.At == nil && w.Grid.Steps > 1 }

// isDisjoint reports whether no two steps' ranges overlap.
func (w *window) isDisjoint() bool {
	isSure := !w.followsCalendar() || w.Zone == nil && w.Range%calendar.Day == 0 || w.Grid.Months != 0
	return w.Grid.Steps == 1 || w.At == nil && w.Range <= w.Grid.Step && isSure
}

// bounds returns a step's range: the times after start, up to and including end.
func (w *window) bounds(step int) (start, end int64) {
	switch g := w.Grid; {
	case w.At != nil:
		return w.boundsAt(*w.At)
	case g.Months != 0: // only an aggregate of each step has these
		return g.Time(step) - 1, g.Time(step+1) - 1
	case g.Zone != nil:
		return w.boundsIn(g.Zone, g.Start, int64(step)*g.Step/calendar.Day)
	}
	return w.boundsAt(w.Grid.Time(step))
}

func (w *window) boundsAt(t int64) (start, end int64) {
	if w.Zone != nil {
		return w.boundsIn(w.Zone, t, 0)
	}
	return t - w.Offset - w.Range, t - w.Offset
}

// boundsIn returns the range of the step that lies some days after t.
func (w *window) boundsIn(zone *calendar.Zone, t, days int64) (start, end int64) {
	offsetDays, offset := splitDays(w.Offset)
	rangeDays, length := splitDays(w.Range)
	days -= offsetDays
	return zone.AddDays(t, days-rangeDays) - offset - length, zone.AddDays(t, days) - offset
}

// end returns the end of a step's range.
func (w *window) end(step int) int64 {
	_, end := w.bounds(step)
	return end
}

// reach returns the times of the samples that a step needs: those after start, up to and including end.
func (w *window) reach(step int) (start, end int64) { return w.widen(w.bounds(step)) }

func (w *window) widen(start, end int64) (_, _ int64) {
	if w.Anchored || w.Smoothed || w.Function == timeWeighted {
		start -= w.Lookback
	}
	if w.Smoothed {
		end += w.Lookback
	}
	return start, end
}

// lastUnneeded returns the time up to which neither a step nor any later one needs a sample.
func (w *window) lastUnneeded(step int) int64 {
	start, _ := w.reach(step)
	if w.mayGoBack() {
		if _, change := w.Zone.Changes(w.Grid.Time(step)); change <= w.Grid.Time(w.Grid.Steps-1) {
			again, _ := w.widen(w.boundsAt(change))
			start = min(start, again)
		}
	}
	return start
}

// needs returns the first and the last time of the samples that any step needs.
func (w *window) needs() (first, last int64) {
	_, last = w.reach(w.Grid.Steps - 1)
	if w.mayGoBack() {
		if change, _ := w.Zone.Changes(w.Grid.Time(w.Grid.Steps - 1)); change > w.Grid.Start {
			_, before := w.widen(w.boundsAt(change - 1))
			last = max(last, before)
		}
	}
	return w.lastUnneeded(0) + 1, last
}

// splitDays finds the days of the calendar in a duration. It has some only if it is whole days, give or take the
// millisecond by which an offset turns a range that includes its end into one that includes its start.
func splitDays(duration int64) (days, rest int64) {
	for rest := int64(-1); rest <= 1; rest++ {
		if (duration-rest)%calendar.Day == 0 {
			return (duration - rest) / calendar.Day, rest
		}
	}
	return 0, duration
}

func hasDays(duration int64) bool {
	days, _ := splitDays(duration)
	return days != 0
}

// place sets w's Offset and At, once it has its Range, and makes their days follow the query's calendar.
func (c *compiler) place(w *window, offset time.Duration, at *int64) {
	w.Offset, w.At = offset.Milliseconds(), c.at(at)
	if c.zone == nil {
		return
	}
	if (hasDays(w.Offset) || hasDays(w.Range)) && !w.followsCalendar() {
		w.Zone = c.zone
	}
	c.usesZone = c.usesZone || w.followsCalendar()
}

// padOffsets makes up for rounding in the offsets that expr computes. Prometheus works
// them out in floating point and cuts off the rest, so it takes (1ms - 389d) for (2ms - 389d).
func padOffsets(expr parser.Expr) {
	pad := func(offset *parser.DurationExpr) *parser.DurationExpr {
		if offset == nil {
			return nil
		}
		place := offset.PositionRange()
		factor := &parser.NumberLiteral{Val: 1 + 1e-14, PosRange: place}
		return &parser.DurationExpr{Op: parser.MUL, LHS: offset, RHS: factor, StartPos: place.Start, EndPos: place.End}
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch e := node.(type) {
		case *parser.VectorSelector:
			e.OriginalOffsetExpr = pad(e.OriginalOffsetExpr)
		case *parser.SubqueryExpr:
			e.OriginalOffsetExpr = pad(e.OriginalOffsetExpr)
		}
		return nil
	})
}
