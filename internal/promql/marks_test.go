package promql_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// marked returns an expression in which names, types and units come and go.
func (g *grammar) marked(depth int) string {
	r := g.Rand
	if depth == 0 {
		return pick(r, "a", "b", "abs(a)", "-b", "(a + a)", "rate(b[5m])", "vector(1)", "absent(a > 150)", "hour()",
			"absent_over_time(c[1m])", "timestamp(a)", "(a > bool 99)", "(a >= a)", `count_values without () ("v", a > bool 99)`)
	}
	inner := func() string { return "(" + g.marked(max(depth-1-g.IntN(5)/4, 0)) + ")" }
	switch g.IntN(12) {
	case 0, 1, 2:
		return inner() + " or " + pick(r, "", "", "on (x) ", "on (__unit__, x) ") + inner()
	case 3, 4, 5:
		return fmt.Sprintf(`label_replace(%s, %q, "u", %s)`, inner(), pick(r, "__unit__", "__unit__", "__type__", "__name__", "z"),
			pick(r, `"", ""`, `"x", "[12]"`, `"y", "p"`, `"y", ".*"`))
	case 6:
		return pick(r, inner()+" > 150", "200 > "+inner(), "sort"+inner(), "+"+inner(),
			`label_join(`+inner()+`, "`+pick(r, "j", "__type__", "__name__")+`", "-", "x")`)
	case 7:
		return inner() + pick(r, " and ", " unless ") + pick(r, "", "on (y) ") + inner()
	case 8:
		return pick(r, "max", "count") + pick(r, " by (__unit__)", " by (__unit__, __name__, x)", " by (x)", " without (y)") + inner()
	case 9:
		return pick(r, "topk(100, ", "quantile by (__unit__, y) (0.5, ") + inner() + ")"
	case 10:
		return inner() + pick(r, " * ", " < ", " < bool ") + "on (x) group_left (__unit__) max by (x, __unit__) " + inner()
	}
	return g.endOfRange(inner())
}

func (g *grammar) endOfRange(inner string) string {
	return pick(g.Rand, "last", "first") + "_over_time((" + inner + ")[" + pick(g.Rand, "1m:1m", "9m:2m", "5m:1m") + "])"
}

func TestRandomExpressionsDropTheNamesThatPrometheusDoes(t *testing.T) {
	t.Parallel()
	const perData = 50
	for seed := range uint64(*expressions / perData / 3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := &grammar{Rand: rand.New(rand.NewPCG(seed, 2))}
			all := awkwardData(g.Rand, seed%2 == 0)
			if seed%3 > 0 {
				all = withSuccessors(g.Rand, all, false)
			}
			sound := newTree(all, 1+g.IntN(4))
			db := toStorage(t, sound.series)
			for range perData {
				req := stream.Query{PromQL: g.endOfRange(g.marked(2 + g.IntN(3))), Step: 7 * minute, Request: stream.Request{Start: g.Int64N(40) * minute}}
				req.End = req.Start + g.Int64N(2)*g.Int64N(70*minute)
				if g.IntN(25) == 0 { // several blocks
					req.PromQL, req.End = "last_over_time(("+g.marked(2)+")[70m:2s])", req.Start
				}
				want, got := ask(t.Context(), defaultEngine, db, req), answer(sound, req)
				if problem := difference(want, got, false); problem != "" {
					t.Errorf("%s from %d to %d: %.300s", req.PromQL, req.Start, req.End, problem)
				}
				if problem := difference(got, answer(sound.harsh(g.Uint64(), 1<<20), req), false); problem != "" {
					t.Fatalf("%+v with passes and faults: %s", req, problem)
				}
			}
		})
	}
}

func TestMarksInDeepSubqueriesAreRefusedAtOnce(t *testing.T) {
	t.Parallel()
	query := strings.Repeat(`last_over_time(label_replace(`, 50) + "abs(a) or b" + strings.Repeat(`, "__unit__", "u", "", "")[1m:1m])`, 50)
	if _, err := promql.Compile(stream.Query{PromQL: query}, selector.Unlimited()); !fault.Is(err, fault.BadRequest) {
		t.Errorf("the query gives %v", err)
	}
}
