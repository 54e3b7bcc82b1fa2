package record_test

import (
	"math"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/check/oracle"
	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

func points(labels wire.Labels, timesAndValues ...int64) wire.Series {
	s := wire.Series{Labels: labels}
	for i := 0; i < len(timesAndValues); i += 2 {
		bits := math.Float64bits(float64(timesAndValues[i+1]))
		s.Samples = append(s.Samples, wire.Sample{Time: timesAndValues[i], Bits: bits})
	}
	return s
}

// The scene's three series are 0, 1 and 2 at the steps 10, 20 and 30, and in doubt at 40.
func TestPlantedFaultsInQueries(t *testing.T) {
	all := oracle.Read{Selector: wire.Selector{wire.Is("name", "a", "b", "c")}}
	sum := oracle.Aggregate{Op: "sum", Of: all}
	top := oracle.Ranking{Op: "topk", K: 1, Of: all}
	rest := oracle.Join{Op: "-", Left: oracle.Ranking{Op: "bottomk", K: 1, Of: all}, Right: sum}
	none, a, b := wire.Labels{}, named("a"), named("b")
	resumed := wire.Position{After: none, AfterTime: new(int64(20))}
	for _, tc := range []struct {
		name       string
		expr       oracle.Expr
		from       wire.Position
		lines      []wire.Series
		cut, wrong bool
	}{
		{name: "sum", expr: sum, lines: []wire.Series{points(none, 10, 0, 20, 3, 30, 6)}},
		{name: "any point in doubt", expr: sum, lines: []wire.Series{points(none, 10, 0, 20, 3, 30, 6, 40, 7)}},
		{name: "cut", expr: sum, lines: []wire.Series{points(none, 10, 0)}, cut: true},
		{name: "resumed", expr: sum, from: resumed, lines: []wire.Series{points(none, 30, 6)}},
		{name: "tie", expr: top, lines: []wire.Series{points(a, 10, 0, 20, 1, 30, 2)}},
		{name: "join", expr: rest, lines: []wire.Series{points(a, 10, 0, 20, -2, 30, -4)}},

		{name: "nothing", expr: sum, wrong: true},
		{name: "a shard left out", expr: sum, lines: []wire.Series{points(none, 10, 0, 20, 2, 30, 4)}, wrong: true},
		{name: "a shard twice", expr: sum, lines: []wire.Series{points(none, 10, 0, 20, 4)}, cut: true, wrong: true},
		{name: "a step left out", expr: sum, lines: []wire.Series{points(none, 10, 0, 30, 6)}, cut: true, wrong: true},
		{name: "no end", expr: sum, lines: []wire.Series{points(none, 10, 0, 20, 3)}, wrong: true},
		{name: "before the data", expr: sum, lines: []wire.Series{points(none, 0, 0)}, cut: true, wrong: true},
		{name: "resumed early", expr: sum, from: resumed, lines: []wire.Series{points(none, 20, 3, 30, 6)}, wrong: true},
		{name: "tie lost", expr: top, lines: []wire.Series{points(b, 10, 0, 20, 1, 30, 2)}, wrong: true},
		{name: "two winners", expr: top, lines: []wire.Series{points(a, 10, 0, 20, 1, 30, 2), points(b, 10, 0)}, wrong: true},
		{name: "strange series", expr: top, lines: []wire.Series{points(none, 10, 0)}, cut: true, wrong: true},
		{name: "sides swapped", expr: rest, lines: []wire.Series{points(a, 10, 0, 20, 2, 30, 4)}, wrong: true},
	} {
		t.Run(tc.name, func(t *testing.T) {
			s := newScene()
			evaluation := s.record.Evaluate("test", tc.expr, wire.Query{End: 40, Step: 10, From: tc.from})
			for _, line := range tc.lines {
				evaluation.Add(line)
			}
			if tc.cut {
				evaluation.Cut()
			} else {
				evaluation.Whole()
			}
			if v := s.tally.Verdict(record.Evaluated); (v.Violations > 0) != tc.wrong {
				t.Errorf("got the violations %q, want any: %t", v.Examples, tc.wrong)
			}
		})
	}
}
