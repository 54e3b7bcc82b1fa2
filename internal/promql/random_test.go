package promql_test

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	prometheus "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/teststorage"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

var expressions = flag.Int("expressions", long.Count(1500, 300), "number of random expressions to compare with Prometheus's engine")

const minute = 60_000

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// awkwardData returns series with gaps, jitter, resets, staleness markers and special values,
// and with labels that sort before the name.
func awkwardData(r *rand.Rand, special bool) (all []stored) {
	for len(all) < 24 {
		set := map[string]string{
			"__name__": pick(r, "a", "a", "b", "b", "c"), "x": pick(r, "1", "2", "3"), "y": pick(r, "", "p", "q"),
			"le": pick(r, "", "", "1", "5", "+Inf"), "Zone": pick(r, "", "", "", "n"), "A": pick(r, "", "", "", "", "1"),
		}
		key, _ := series.KeyFromMap(set)
		if slices.ContainsFunc(all, func(s stored) bool { return bytes.Equal(s.key, key) }) {
			continue
		}
		s, value, interval := stored{key: key}, r.Float64()*100, pick[int64](r, 15_000, minute, 4*minute)
		isEven := r.IntN(3) == 0 // which takes a shorter path
		for t := r.Int64N(30) * minute; t < 90*minute; t += interval {
			if !isEven {
				t += pick[int64](r, 0, 0, 0, 1, 777)
			}
			value += r.Float64() * 10
			switch v, n := value, r.IntN(60); {
			case isEven && n < 2:
				value = r.Float64()
				s.Append(t, value)
			case n == 0:
				t += 11 * minute
			case n == 1:
				s.Append(t, math.Float64frombits(series.StaleNaN))
			case n == 2:
				value = r.Float64()
			case n == 3 && special:
				v = pick(r, math.NaN(), math.Inf(1), math.Inf(-1), 0, 1e300, -1e-300)
				fallthrough
			default:
				s.Append(t, v)
			}
		}
		all = append(all, s)
	}
	return all
}

// withSuccessors ends some series halfway, and continues each under another name, type or unit.
// If overlap is set, both have points for a while.
func withSuccessors(r *rand.Rand, all []stored, overlap bool) []stored {
	for _, i := range r.Perm(len(all))[:4] {
		set, change := all[i].key.Map(), pick(r, [2]string{"__name__", "b"}, [2]string{"__type__", "gauge"}, [2]string{"__unit__", "kw"})
		set[change[0]] = change[1]
		key, _ := series.KeyFromMap(set)
		if slices.ContainsFunc(all, func(s stored) bool { return bytes.Equal(s.key, key) }) {
			continue
		}
		resumed := int64(55 * minute)
		if overlap {
			resumed = 35 * minute
		}
		all = append(all, stored{key, all[i].Between(resumed, series.MaxTime)})
		all[i].Samples = all[i].Between(0, 35*minute-1)
	}
	return all
}

func toStorage(t *testing.T, all []stored) storage.Queryable {
	db := teststorage.New(t)
	appender := db.Appender(t.Context())
	for _, s := range all {
		for i, at := range s.Times {
			if _, err := appender.Append(0, labels.FromMap(s.key.Map()), at, s.Values[i]); err != nil {
				t.Fatal(err)
			}
		}
	}
	if err := appender.Commit(); err != nil {
		t.Fatal(err)
	}
	return db
}

// A grammar makes random expressions. Where Prometheus's answer depends on the order
// of series, as in the last bits of a sum or a tie in topk, it does not build on that answer.
type grammar struct {
	*rand.Rand
	// rounds says that the expression has a sum across series.
	rounds bool
}

func (g *grammar) selector() string {
	return pick(g.Rand, "a", "a", "b", "b", `c{x!="2"}`, `a{y="p"}`, `{__name__=~"a|b"}`, `{x="1"}`, "none")
}

func (g *grammar) shift() string {
	return pick(g.Rand, "", "", "", "", " offset 7m", " offset -90s", " @ 2400", " @ end()", " @ start() offset -1m")
}

func (g *grammar) labels() string {
	return pick(g.Rand, "()", "(x)", "(y)", "(x, y)", "(Zone, x)", "(le, A)")
}

func (g *grammar) scalar(depth int) string {
	if depth > 0 && g.IntN(4) == 0 {
		return "scalar(" + pick(g.Rand, "max", "count", "") + "(" + g.vector(depth-1) + "))"
	}
	return pick(g.Rand, "2", "0.5", "-3", "150", "(time() % 180)", "(time() / 5000)")
}

func (g *grammar) ranged(depth int) string {
	width := pick(g.Rand, "1m", "5m", "17m", "2h")
	if depth > 0 && g.IntN(2) == 0 {
		return fmt.Sprintf("(%s)[%s:%s]%s", g.vector(depth-1), width, pick(g.Rand, "", "47s", "3m", "3s"), g.shift())
	}
	return g.selector() + "[" + width + "]" + g.shift()
}

func (g *grammar) vector(depth int) string {
	if depth == 0 {
		return g.selector() + g.shift()
	}
	r, inner := g.Rand, func() string { return "(" + g.vector(g.IntN(depth)) + ")" }
	switch g.IntN(13) {
	case 0, 1, 2:
		return pick(r, "rate", "increase", "delta", "irate", "changes", "resets", "deriv", "sum_over_time", "avg_over_time",
			"min_over_time", "max_over_time", "count_over_time", "last_over_time", "stddev_over_time", "absent_over_time",
		) + "(" + g.ranged(depth) + ")"
	case 3:
		return pick(r, "rate", "delta") + "(" + g.selector() + "[9m] " + pick(r, "anchored", "smoothed") + ")"
	case 4:
		return pick(r, "abs", "floor", "sqrt", "-", "absent", "minute", "sort") + inner()
	case 5:
		return pick(r, "clamp_max("+inner()+", "+g.scalar(depth)+")", "predict_linear("+g.ranged(0)+", "+g.scalar(0)+")",
			"vector("+g.scalar(depth)+")", "timestamp("+g.selector()+")", "histogram_quantile(0.7, "+inner()+")")
	case 6:
		op := pick(r, " * ", " - ", " % ", " > ", " <= bool ")
		return pick(r, inner()+op+g.scalar(depth), g.scalar(depth)+op+inner())
	case 7:
		return pick(r, "min", "max", "count", "group") + pick(r, " by ", " without ") + g.labels() + inner()
	case 8:
		return pick(r, "quantile by "+g.labels()+" (0.3, "+inner()+")", `count_values without `+g.labels()+` ("v", floor(a / 200))`,
			pick(r, "topk", "bottomk")+" by "+g.labels()+" ("+pick(r, "1", "3", "time() % 180 / 60")+", a > 1 < 1e9)")
	case 9:
		return pick(r, `label_replace(`+inner()+`, "`+pick(r, "y", "A", "__name__")+`", "v$1", "x", "([12])")`,
			`label_join(`+inner()+`, "j", "-", "y", "x")`)
	case 10:
		return inner() + pick(r, " and ", " or ", " unless ") + pick(r, "", "on "+g.labels(), "ignoring "+g.labels()) + inner()
	case 11:
		return inner() + pick(r, " / ", " + ", " > ", " != bool ") + pick(r, "", "", "ignoring (y)") + inner()
	}
	op, one := pick(r, " * ", " < "), "(max by (x, y) "+inner()+")"
	return pick(r, inner()+op+"on (x, y) group_left "+one, one+op+`on (x) group_right (y) `+inner())
}

func (g *grammar) query() string {
	expr := g.vector(1 + g.IntN(3))
	if g.rounds = g.IntN(4) == 0; g.rounds {
		return pick(g.Rand, "sum", "avg", "stdvar") + pick(g.Rand, " by ", " without ") + g.labels() + "(" + expr + ")"
	}
	return expr
}

// TestRandomExpressions compares results with Prometheus's engine: to the bit, but for sums across series.
// What that engine refuses must be refused.
func TestRandomExpressions(t *testing.T) {
	t.Parallel()
	const perData = 100
	for seed := range uint64(*expressions / perData) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := &grammar{Rand: rand.New(rand.NewPCG(seed, 1))}
			special := seed%2 == 0
			all := awkwardData(g.Rand, special)
			if seed%3 > 0 {
				all = withSuccessors(g.Rand, all, seed%3 == 2)
			}
			sound := newTree(all, 1+g.IntN(4))
			db, compared := toStorage(t, sound.series), 0
			for range perData {
				req := stream.Query{PromQL: g.query(), Step: pick[int64](g.Rand, minute, 97_000, 10*minute), Request: stream.Request{Start: g.Int64N(40) * minute}}
				if strings.Contains(req.PromQL, "@") {
					req.Start += 500 // Prometheus misplaces @ in a subquery whose first step is the query's
				}
				req.End = req.Start + g.Int64N(70*minute)
				if g.IntN(20) == 0 && !strings.Contains(req.PromQL, ":") {
					req.Step = 1700 // several blocks
				}
				want, got := ask(t.Context(), defaultEngine, db, req), answer(sound, req)
				if problem := difference(want, got, g.rounds); problem != "" {
					t.Fatalf("%+v: %s", req, problem)
				}
				if problem := difference(got, answer(sound.harsh(g.Uint64(), 2000), req), false); problem != "" {
					t.Fatalf("%+v with passes and faults: %s", req, problem)
				}
				if matrix, _ := got.Value.(prometheus.Matrix); len(matrix) > 0 {
					compared++
				}
			}
			if compared < perData/3 {
				t.Errorf("only %d results had any series", compared)
			}
		})
	}
}

func difference(want, got *prometheus.Result, rounds bool) string {
	switch {
	case want.Err != nil && fault.Is(got.Err, fault.BadRequest):
		return ""
	case want.Err != nil || got.Err != nil:
		return fmt.Sprintf("got the error %v, want %v", got.Err, want.Err)
	}
	a, b := want.Value.(prometheus.Matrix), got.Value.(prometheus.Matrix)
	if len(a) != len(b) {
		return fmt.Sprintf("got %d series, want %d", len(b), len(a))
	}
	for i := range a {
		if !labels.Equal(a[i].Metric, b[i].Metric) || len(a[i].Floats) != len(b[i].Floats) {
			return fmt.Sprintf("got %v, want %v", b[i], a[i])
		}
		for j, p := range a[i].Floats {
			q := b[i].Floats[j]
			isNear := rounds && math.Abs(p.F-q.F) <= 1e-9*max(math.Abs(p.F), 1)
			if p.T != q.T || series.Bits(p.F+0) != series.Bits(q.F+0) && !isNear {
				return fmt.Sprintf("%v: got %v, want %v", a[i].Metric, q, p)
			}
		}
	}
	return ""
}

// Each sample lies in hundreds of ranges, so these functions carry what they know from step to step.
func TestRangesThatOverlapWidely(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for seed := range uint64(4) {
		r := rand.New(rand.NewPCG(seed, 2))
		sound := newTree(awkwardData(r, true), 2)
		db := toStorage(t, sound.series)
		for _, function := range []string{
			"min_over_time", "max_over_time", "increase", "irate", "idelta", "first_over_time", "present_over_time",
		} {
			for _, ranged := range []string{"a[3m]", "b[40m] offset 7m", "(-a)[9m:47s]"} {
				req := stream.Query{PromQL: function + "(" + ranged + ")", Step: 2700, Request: stream.Request{End: 100 * minute}}
				want := ask(t.Context(), defaultEngine, db, req)
				for _, tree := range []*tree{sound, sound.harsh(seed, 1<<30)} {
					if problem := difference(want, answer(tree, req), false); problem != "" || want.Err != nil {
						t.Fatalf("%s with seed %d: %s %v", req.PromQL, seed, problem, want.Err)
					}
				}
			}
		}
	}
}
