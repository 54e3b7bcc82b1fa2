package record

import (
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/dev/check/oracle"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// An Evaluation judges one response to a PromQL query. It holds the response until that has ended, since only then is
// it known which writes could have shown in it.
type Evaluation struct {
	record *Record
	name   string
	expr   oracle.Expr
	query  wire.Query
	began  Tick
	shown  []wire.Series
}

// Evaluate starts to judge a response to a query for expr. Call it before the request is sent.
func (r *Record) Evaluate(name string, expr oracle.Expr, query wire.Query) *Evaluation {
	return &Evaluation{record: r, name: name, expr: expr, query: query, began: r.Now()}
}

// Add takes the next line of points.
func (e *Evaluation) Add(line wire.Series) {
	if n := len(e.shown); n > 0 && e.shown[n-1].Labels.Compare(line.Labels) == 0 {
		e.shown[n-1].Samples = append(e.shown[n-1].Samples, line.Samples...)
	} else {
		e.shown = append(e.shown, line)
	}
}

// Position returns how far the response has come.
func (e *Evaluation) Position() wire.Position {
	if len(e.shown) == 0 {
		return e.query.From
	}
	last := e.shown[len(e.shown)-1]
	return wire.Position{After: last.Labels, AfterTime: new(last.Samples[len(last.Samples)-1].Time)}
}

// Cut ends a response that has failed, and returns how many points it judged. They must be right as far as they go.
func (e *Evaluation) Cut() (judged int) {
	if len(e.shown) == 0 {
		return 0
	}
	position := e.Position()
	return e.judge(position.Passed)
}

// Whole ends a response that claims to be complete, and returns how many points it judged.
func (e *Evaluation) Whole() (judged int) {
	return e.judge(func(wire.Labels) int64 { return e.query.End })
}

// End is Whole for a response with a trailer.
func (e *Evaluation) End(trailer wire.Trailer) (judged int) {
	var digest wire.Digest
	for _, s := range e.shown {
		digest.Add(s)
	}
	e.record.tally.Require(Trailed, trailer.Totals == digest.Totals() && trailer.Status == "complete",
		"%s of %s: the trailer says %+v, but the lines make %+v", e.name, e.expr, trailer, digest.Totals())
	if e.query.From.After != nil {
		e.record.tally.Checked(1, Resumed)
	}
	return e.Whole()
}

// judge walks the oracle's result beside the response, which is due up to a time in each series.
func (e *Evaluation) judge(until func(wire.Labels) int64) (judged int) {
	defer func() { e.record.tally.Checked(judged, Evaluated) }()
	in := oracle.Input{Select: e.stored, Start: e.query.Start, End: e.query.End, Step: e.query.Step}
	shown := e.shown
	for _, want := range oracle.Evaluate(e.expr, in) {
		var samples []wire.Sample
		if len(shown) > 0 && shown[0].Labels.Compare(want.Labels) == 0 {
			samples, shown = shown[0].Samples, shown[1:]
		}
		n, err := e.compare(want, samples, until(want.Labels))
		judged += n
		if err != nil {
			e.broken(want.Labels, err.Error())
			return judged
		}
	}
	if len(shown) > 0 {
		e.broken(shown[0].Labels, "is doubled, out of order or unknown")
	}
	return judged
}

// compare returns how many shown points were certain and right, and the first difference.
func (e *Evaluation) compare(want oracle.Series, shown []wire.Sample, until int64) (judged int, err error) {
	passed := e.query.From.Passed(want.Labels)
	for i, p := range want.Points {
		t := e.query.Start + int64(i)*e.query.Step
		if t <= passed || t > until {
			continue
		}
		if len(shown) == 0 || shown[0].Time != t {
			if p.State == oracle.Present {
				return judged, fmt.Errorf("lacks the point %v at %d", p.Value, t)
			}
			continue
		}
		if p.State == oracle.Absent || p.State == oracle.Present && shown[0].Bits != p.Bits() {
			return judged, fmt.Errorf("has the bits %d at %d, where %+v with the bits %d is due", shown[0].Bits, t, p, p.Bits())
		}
		if p.State == oracle.Present {
			judged++
		}
		shown = shown[1:]
	}
	if len(shown) > 0 {
		return judged, fmt.Errorf("has a point at %d, which is doubled, out of order or not asked for", shown[0].Time)
	}
	return judged, nil
}

func (e *Evaluation) broken(labels wire.Labels, how string) {
	e.record.tally.Broken(Evaluated, "%s of %q, begun at tick %d: %.200s %s", e.name, e.query.Flags(), e.began, labels, how)
}

// stored returns the series that a selector matches, with the values that were saved before the query began.
func (e *Evaluation) stored(selector wire.Selector) []oracle.Stored {
	q := wire.Query{Match: []wire.Selector{selector}}
	matching := slices.DeleteFunc(slices.Clone(e.record.series), func(s *Series) bool { return !q.Selects(s.Labels) })
	stored := make([]oracle.Stored, len(matching))
	for i, s := range matching {
		stored[i].Labels = s.Labels
		stored[i].Window = func(dst []uint64, first, last int64) ([]uint64, bool) {
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.values(dst, first, last, e.began)
		}
	}
	return stored
}
