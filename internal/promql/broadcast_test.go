package promql_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	prometheus "github.com/prometheus/prometheus/promql"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

var errSmallLeaf = &fault.Error{Code: fault.MemoryBudget, NeededBytes: 2, LimitBytes: 1}

func seriesOf(pairs ...string) stored {
	set := make(map[string]string)
	for i := 0; i < len(pairs); i += 2 {
		set[pairs[i]] = pairs[i+1]
	}
	key, _ := series.KeyFromMap(set)
	return stored{key: key}
}

// assets returns the readings kw of some meters over so many minutes, and tables about them:
//
//	asset    has each meter's feeder and owner. Meters move, and some have no row for a while.
//	row      is asset with one sample for each change, so that the old row never ends.
//	rating   has each feeder's limit, which changes now and then, and its substation.
//	twice    is asset, but has two rows for one meter in the last minutes.
func assets(r *rand.Rand, meters int, minutes int64) (all []stored) {
	for m := range meters {
		meter := fmt.Sprint(m)
		for _, phase := range []string{"a", "b"} {
			kw := seriesOf("__name__", "kw", "meter", meter, "phase", phase, "region", fmt.Sprint(m%3))
			for t := r.Int64N(9); t < minutes; t += pick[int64](r, 1, 1, 1, 1, 1, 1, 1, 9) {
				kw.Append(t*minute, pick(r, r.Float64()*100, r.Float64()*100, float64(r.IntN(50))))
			}
			all = append(all, kw)
		}
		from := pick[int64](r, 0, 0, 0, 20, minutes)
		for move := 0; from < minutes; move++ {
			to, pairs := min(from+pick(r, minutes, 1+r.Int64N(minutes)), minutes), []string{"meter", meter, "feeder", fmt.Sprint(r.IntN(5)), "move", fmt.Sprint(move)}
			pairs = append(pairs, "owner", pick(r, "", "east", "west"))
			for _, name := range []string{"asset", "twice", "row"} {
				s := seriesOf(append(pairs, "__name__", name)...)
				for t := from; t < to && (name != "row" || t == from); t++ {
					s.Append(t*minute, 1)
				}
				if name != "row" {
					s.Append(to*minute, math.Float64frombits(series.StaleNaN))
				}
				all = append(all, s)
			}
			from = to + pick[int64](r, 0, 0, 7)
		}
	}
	for _, feeder := range []string{"0", "1", "2", "3"} {
		rating, value := seriesOf("__name__", "rating", "feeder", feeder, "substation", pick(r, "x", "y")), 50.0
		for t := range minutes {
			if r.IntN(20) == 0 {
				value = pick(r, 0, 40, 75.5, -1, math.Inf(1))
			}
			rating.Append(t*minute, value)
		}
		all = append(all, rating)
	}
	for _, feeder := range []string{"8", "9"} {
		second := seriesOf("__name__", "twice", "meter", "1", "feeder", feeder)
		second.Append((minutes-9)*minute, 1)
		all = append(all, second)
	}
	return all
}

func (g *grammar) join() string {
	r := g.Rand
	many := pick(r, "kw", "kw", `kw{phase="a"}`, "rate(kw[5m])", "(kw > 30)", "(-kw)", `label_replace(kw, "p", "$1", "phase", "(a)")`,
		`label_replace(kw, "feeder", "$1", "phase", "(.*)")`, `label_replace(kw, "phase", "", "", "")`, "max_over_time(kw[9m:2m])")
	table := pick(r, "asset", "asset", `asset{owner="east"}`, "twice", "none", "(asset * time())", "(asset offset 9m)",
		"(topk by (meter) (1, ts_of_last_over_time(row[1d])) > bool 0)", "max by (meter, feeder) (asset)",
		"(ts_of_last_over_time(row[1d]) == on (meter) group_left max by (meter) (ts_of_last_over_time(row[1d])))")
	op, include := pick(r, " * ", " * ", " / ", " - ", " > ", " <= bool ", " ^ "), pick(r, "(feeder)", "(feeder)", "(feeder, owner)", "()", "(__name__)", "(region)", "(phase)")
	expr := pick(r,
		many+op+"on (meter) group_left "+include+table,
		table+op+"on (meter) group_right "+include+many,
		many+op+"ignoring (phase, p, region, feeder, owner, move) group_left "+include+table,
		many+pick(r, " and ", " unless ")+"on (meter) "+table,
		many+op+"on (region) group_left max by (region) (kw)",
		many+op+"on () group_left count(asset)",
	)
	for range r.IntN(3) {
		expr = fmt.Sprintf(pick(r, "(%s) / on (feeder) group_left (substation) rating", "(%s) and on (feeder) (rating > 45)",
			"(%s) / 1000", "((%s) > 0.7)", "abs(%s)", `label_join(%s, "j", "-", "feeder", "phase")`, `label_replace(%s, "meter", "", "", "")`,
			"max_over_time((%s)[7m:1m])", "(%s) or vector(1)", "clamp_max(%s, scalar(count(asset)))"), expr)
	}
	g.rounds = r.IntN(3) == 0
	if g.rounds {
		return pick(r, "sum", "avg") + " by (feeder) (clamp(" + expr + ", -1e3, 1e3))"
	}
	return fmt.Sprintf(pick(r, "%s", "%s", "max by (feeder, owner) (%s)", "count without (meter) (%s)", "quantile by (feeder) (0.4, %s)",
		"max(topk by (feeder) (2, %s))", `count_values("v", sgn(%s))`), expr)
}

// TestRandomJoins compares results and errors with Prometheus's, and those of leaves that join with those of the root.
func TestRandomJoins(t *testing.T) {
	t.Parallel()
	const perData = 50
	for seed := range uint64(*expressions / 2 / perData) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := &grammar{Rand: rand.New(rand.NewPCG(seed, 7))}
			sound := newTree(assets(g.Rand, 9, 90), 1+g.IntN(4))
			db, joinedBelow := toStorage(t, sound.series), 0
			for range perData {
				req := stream.Query{PromQL: g.join(), Step: pick[int64](g.Rand, minute, minute, 97_000, 10*minute)}
				req.Start = g.Int64N(40) * minute
				req.End = req.Start + pick(g.Rand, 0, 89*minute, g.Int64N(70*minute))
				if g.IntN(25) == 0 {
					req.Step = 2900 // two blocks
				}
				sound.tablesSent = 0
				want, got := ask(t.Context(), defaultEngine, db, req), answer(sound, req)
				if problem := difference(want, got, g.rounds); problem != "" {
					t.Fatalf("%+v: %s", req, problem)
				}
				if matrix, _ := got.Value.(prometheus.Matrix); len(matrix) > 0 && sound.tablesSent > 0 {
					joinedBelow++
				}
				harsh, mixed := sound.harsh(g.Uint64(), 2000), sound.harsh(g.Uint64(), 1<<30)
				requests := g.IntN(9) // a later one is that of a spare, amid the result
				mixed.refuses = func() error {
					if mixed.tablesSent <= requests {
						return nil
					}
					return errSmallLeaf
				}
				for name, tree := range map[string]*tree{"passes and faults": harsh, "leaves that refuse tables": mixed} {
					if problem := difference(got, answer(tree, req), false); problem != "" {
						t.Fatalf("%+v with %s: %s", req, name, problem)
					}
				}
			}
			if joinedBelow < perData/5 {
				t.Errorf("the leaves joined only %d results", joinedBelow)
			}
		})
	}
}

func TestTheSeriesOfAJoinWithATableStayInTheTree(t *testing.T) {
	t.Parallel()
	const meters = 10
	all := assets(rand.New(rand.NewPCG(1, 1)), meters, 30)
	for i := range 2000 {
		all = append(all, seriesOf("__name__", "kw", "meter", fmt.Sprint(i%meters), "phase", fmt.Sprint(i), "region", "0"))
		all[len(all)-1].Append(10*minute, float64(i))
	}
	for _, query := range []string{
		"sum by (feeder) (kw * on (meter) group_left (feeder) asset)",
		"avg by (owner) (asset * on (meter) group_right (owner) last_over_time(kw[9m]) / 1000)",
		"max by (substation) (kw * on (meter) group_left (feeder) asset / on (feeder) group_left (substation) rating)",
		"count(kw and on (meter) asset)",
		`count(kw unless on (meter) asset{owner="east"})`,
		"topk(2, kw / on (region) group_left sum by (region) (kw))",
	} {
		tree := newTree(all, 3)
		result, _, err := tree.query(stream.Query{PromQL: query, Step: minute, Request: stream.Request{End: 29 * minute}})
		if err != nil || len(result) == 0 || tree.atRoot > 400 {
			t.Errorf("%s: the root received %d records for %d series: %v", query, tree.atRoot, len(result), err)
		}
	}
}

func TestTheManualsJoinCountsAMeterThatMovesOnce(t *testing.T) {
	t.Parallel()
	kw, before, after := seriesOf("__name__", "kw", "meter", "1"), seriesOf("__name__", "asset", "meter", "1", "transformer", "a"),
		seriesOf("__name__", "asset", "meter", "1", "transformer", "b")
	for at := range int64(4) {
		kw.Append((1000+at)*minute, 7)
	}
	before.Append(minute, 1)
	after.Append(1002*minute, 1)
	snippets := e2e.Snippets(t, "docs/promql.md", "promql")
	recipe := snippets[slices.IndexFunc(snippets, func(s e2e.Snippet) bool { return strings.Contains(s.Text, "group_left") })]
	tree := newTree([]stored{kw, before, after}, 2)
	got, _, err := tree.query(stream.Query{PromQL: recipe.Text, Step: minute, Request: stream.Request{Start: 1000 * minute, End: 1003 * minute}})
	const want = `{transformer="a"} => 7 @[60000000] 7 @[60060000] {transformer="b"} => 7 @[60120000] 7 @[60180000]`
	if strings.Join(strings.Fields(got.String()), " ") != want || tree.tablesSent == 0 {
		t.Errorf("after %d tables were sent, it gives %v: %v", tree.tablesSent, got, err)
	}
}

func TestATableThatIsTooLargeIsJoinedOnTheRoot(t *testing.T) {
	t.Parallel()
	all := assets(rand.New(rand.NewPCG(2, 2)), 300, 30)
	req := stream.Query{PromQL: "sum by (feeder) (kw * on (meter) group_left (feeder) (asset * time()))", Step: minute, Request: stream.Request{End: 29 * minute}}
	large, small := newTree(all, 3), newTree(all, 3)
	small.rootBytes = 256 << 10
	if problem := difference(answer(large, req), answer(small, req), false); problem != "" {
		t.Error(problem)
	}
	if large.tablesSent == 0 || small.tablesSent > 0 {
		t.Errorf("a large root sent %d tables, and a small one %d", large.tablesSent, small.tablesSent)
	}
}

// The groups are few, many, or so many that a table takes passes. Some series have steps without a point.
func TestSubtotalsChangeNoResult(t *testing.T) {
	long.Only(t)
	t.Parallel()
	all := assets(rand.New(rand.NewPCG(3, 3)), 150, 1500)
	for _, form := range []string{"%s(kw > 99)", "%s by (meter) (kw > 90)", `%s by (g) (label_replace(kw, "g", "$1", "meter", ".*(.)"))`,
		"%s by (feeder) (kw * on (meter) group_left (feeder) asset)"} {
		for reducer := range strings.FieldsSeq("sum avg min count stdvar") {
			req := stream.Query{PromQL: fmt.Sprintf(form, reducer), Step: minute, Request: stream.Request{End: 1499 * minute}}
			if reducer == "stdvar" {
				req.Start = 1300 * minute
			}
			want := answer(newTree(all, 1), req)
			for _, tableBytes := range []int64{1 << 30, 2 << 20} {
				parallel := newTree(all, 1)
				parallel.workers, parallel.tableBytes = 3, tableBytes
				if problem := difference(want, answer(parallel, req), false); problem != "" || want.Err != nil {
					t.Errorf("%s: %s %v", req.PromQL, problem, want.Err)
				}
				if parallel.peak < 3<<20 {
					t.Errorf("%s: no worker was started", req.PromQL)
				}
			}
		}
	}
}
