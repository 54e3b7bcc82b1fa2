package promql_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// A collider makes random series that are much alike, and expressions that drop, set and match on their labels.
type collider struct{ *rand.Rand }

func (c collider) data(hasMetadata, hasBuckets bool) (all []stored) {
	for r, n := c.Rand, 2+c.IntN(6); len(all) < n; {
		set := map[string]string{
			"__name__": pick(r, "a", "a", "b"), "x": pick(r, "1", "1", "2"), "y": pick(r, "", "p", "p"), "A": pick(r, "", "", "", "", "1"),
		}
		if hasMetadata {
			set["__unit__"], set["__type__"] = pick(r, "", "", "kw"), pick(r, "", "", "", "gauge")
		}
		if hasBuckets {
			set["le"] = pick(r, "1", "+Inf")
		}
		var s stored
		s.key, _ = series.KeyFromMap(set)
		from, length, value := r.Int64N(3)*20, pick[int64](r, 10, 10, 60), float64(r.IntN(100))
		for at := range length {
			s.Append((from+at)*minute, value)
		}
		if !slices.ContainsFunc(all, func(other stored) bool { return bytes.Equal(other.key, s.key) }) {
			all = append(all, s)
		}
	}
	return all
}

func (c collider) label() string {
	return pick(c.Rand, "x", "x", "y", "y", "A", "__name__", "__unit__", "__type__", "le", "j")
}

func (c collider) labels() string {
	return "(" + pick(c.Rand, "", "x", "x, y", c.label(), c.label()+", "+c.label(), "x, "+c.label(), "x, y, A, "+c.label()) + ")"
}

func (c collider) selector() string {
	return pick(c.Rand, "a", "a", "b", `{__name__=~"a|b"}`, `{x="1"}`, `a{y="p"}`, `{y!=""}`, `a{__unit__="kw"}`)
}

func (c collider) vector(depth int) string {
	r := c.Rand
	if depth == 0 {
		return c.selector() + pick(r, "", "", "", "", " offset 10m", " @ 900")
	}
	inner := func() string { return "(" + c.vector(max(depth-1-r.IntN(2), 0)) + ")" }
	matching := pick(r, "on ", "ignoring ") + c.labels()
	op, grouping := pick(r, " + ", " > ", " < bool "), pick(r, " by ", " without ")+c.labels()
	switch r.IntN(15) {
	case 0:
		return pick(r, "rate", "max_over_time", "last_over_time", "absent_over_time") + "(" + c.selector() + "[3m])"
	case 1:
		return pick(r, "delta", "max_over_time", "count_over_time") + "(" + inner() + pick(r, "[3m:1m]", "[20m:2m]") + ")"
	case 2:
		return pick(r, "abs", "-", "absent", "timestamp", "histogram_count") + inner()
	case 3:
		return inner() + pick(r, " * 2", " > 50", " > bool 50", " < 50")
	case 4, 5:
		return pick(r, "min", "max", "count") + grouping + inner()
	case 6, 7:
		return fmt.Sprintf("label_replace(%s, %q, %q, %q, %q)",
			inner(), c.label(), pick(r, "", "$1", "p", "1", "a"), c.label(), pick(r, "(.*)", "(1|p|a)", ""))
	case 8, 9:
		return inner() + pick(r, " and ", " or ", " or ", " unless ") + pick(r, "", matching) + inner()
	case 10:
		return inner() + op + pick(r, "", matching) + inner()
	case 11:
		return inner() + op + matching + pick(r, " group_left (", " group_right (") + pick(r, "", c.label()) + ")" + inner()
	case 12:
		on := c.labels()
		return inner() + op + "on " + on + " group_left (" + pick(r, "", c.label()) + ") max by " + on + inner()
	case 13:
		return pick(r, "topk", "quantile") + grouping + "(" + pick(r, "99", "0") + ", " + inner() + ")"
	}
	return pick(r, "histogram_quantile(0.5, "+inner()+")", "vector(scalar"+inner()+")", "clamp("+inner()+", 3, "+pick(r, "1", "50")+")",
		fmt.Sprintf("count_values %s (%q, %s)", grouping, c.label(), inner()))
}

func TestRandomCollisions(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const perData = 100
	for seed := range uint64(2 * *expressions / perData) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := collider{rand.New(rand.NewPCG(seed, 7))}
			sound := newTree(c.data(seed%2 == 0, seed%5 == 0), 1+c.IntN(3))
			db := toStorage(t, sound.series)
			for range perData {
				req := stream.Query{PromQL: c.vector(1 + c.IntN(4)), Step: 2 * minute, Request: stream.Request{Start: 500, End: 60 * minute}}
				want := ask(t.Context(), defaultEngine, db, req)
				for _, tree := range []*tree{sound, sound.harsh(c.Uint64(), 500)} {
					if problem := difference(want, answer(tree, req), false); problem != "" {
						t.Fatalf("%s, with tables of %d bytes: %s", req.PromQL, tree.tableBytes, problem)
					}
				}
			}
		})
	}
}

// checkWithFewRootPasses asks a root whose tables cannot hold all the series, of which none has a twin.
func checkWithFewRootPasses(t *testing.T, queries ...string) {
	all := []stored{level(t, `mixed{meter="new",__unit__="kW"}`, 0, 2, 1), level(t, `info{site="s",tariff="t"}`, 0, 2, 2)}
	for i := range 200 {
		for _, name := range []string{"kw", "mixed"} {
			all = append(all, level(t, fmt.Sprintf(`%s{meter="%s%d",feeder="f%d",site="s"}`, name, name, i, i%3), 0, 2, float64(i)))
		}
	}
	small := newTree(all, 2)
	small.tableBytes, small.rootPasses = 4000, 2
	db := toStorage(t, small.series)
	for _, query := range queries {
		req := stream.Query{PromQL: query, Step: minute, Request: stream.Request{End: minute}}
		if problem := difference(ask(t.Context(), defaultEngine, db, req), answer(small, req), true); problem != "" {
			t.Errorf("%s: %s", query, problem)
		}
	}
}

func TestLookingForDuplicatesTakesNoPassesOnTheRoot(t *testing.T) {
	t.Parallel()
	const withTariff = "kw * on (site) group_left (tariff) info"
	checkWithFewRootPasses(t,
		"sum by (tariff) ("+withTariff+" / 1000)",
		`sum by (id) (label_replace(`+withTariff+`, "id", "$1", "feeder", "f(.*)"))`,
		"sum(abs(kw or info))", "sum((kw or vector(0)) * 2)",
		`count(max_over_time(label_replace(kw, "feeder", "f", "", "")[2m:1m]))`,
		`avg by (meter) (label_replace(kw, "feeder", "f", "", ""))`,
		"sum by (meter) (abs(mixed))", "stddev by (meter) (abs(mixed) > 5)", "sum(topk by (meter) (1, abs(mixed)))",
		"count((abs(mixed) > 5) and on (site) info)",
	)
}

func TestLabelsThatAreSetOnTheRootTakeNoPassesThere(t *testing.T) {
	t.Parallel()
	checkWithFewRootPasses(t, `sum by (id) (label_replace(kw or info, "id", "$1", "feeder", "f(.*)"))`)
}

// readPart returns the last result of req, and the error that ends it. It stops after so many records.
func readPart(t *testing.T, below *tree, req stream.Query, records int) (last series.Cursor, err error) {
	req.Shards = []int{0}
	plan, err := promql.Compile(req, selector.Unlimited())
	if err != nil {
		t.Fatal(err)
	}
	source := plan.Open(below.env(), req.Request, below.below)
	defer source.Close()
	for range records {
		record, err := source.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return last, err
		}
		last = record.Position().Clone()
	}
	return last, nil
}

// The pair is in the first match group, and the only point that makes it an error is in the last.
func TestAResumedJoinStillRefusesADuplicate(t *testing.T) {
	t.Parallel()
	below := newTree([]stored{
		level(t, `cap{feeder="a",v="1"}`, 20, 21, 1), level(t, `cap{feeder="a",v="2"}`, 20, 21, 1),
		level(t, `cap{feeder="b"}`, 0, 1, 1), level(t, `kw{feeder="b"}`, 0, 1, 1),
		level(t, `cap{feeder="c"}`, 0, 1, 1), level(t, `kw{feeder="c"}`, 0, 1, 1), level(t, `kw{feeder="d"}`, 20, 21, 1),
	}, 1)
	req := stream.Query{PromQL: "kw / on (feeder) cap", Step: 10 * minute, Request: stream.Request{End: 20 * minute}}
	cursor, err := readPart(t, below, req, 1)
	if req.After = cursor; err == nil {
		_, err = readPart(t, below, req, 9)
	}
	if !fault.Is(err, fault.BadRequest) {
		t.Errorf("the stream and its resumption end with %v", err)
	}
	req.After, req.Through = series.Cursor{}, level(t, `{feeder="b"}`, 0, 0, 0).key
	if _, err := readPart(t, below, req, 9); !fault.Is(err, fault.BadRequest) {
		t.Errorf("the part with the pair ends with %v", err)
	}
}

func TestAFilterHidesNoDuplicateInAPartialResult(t *testing.T) {
	t.Parallel()
	for _, renamed := range []int64{0, 10} {
		below := newTree([]stored{level(t, `old{meter="m"}`, 0, 1, 1), level(t, `new{meter="m"}`, renamed, 11, 9)}, 1)
		for _, query := range []string{`abs({meter="m"}) > 5`, `label_replace(abs({meter="m"}) > 5, "meter", "n", "", "")`} {
			req := stream.Query{PromQL: query, Step: 10 * minute, Request: stream.Request{End: 10 * minute, AllowPartial: true}}
			last, err := readPart(t, below, req, 9)
			if overlaps := renamed == 0; overlaps != fault.Is(err, fault.BadRequest) || !overlaps && last.Time != 10*minute {
				t.Errorf("%s, with a new name from minute %d: ends at %v with %v", query, renamed, last, err)
			}
		}
	}
}

func TestASetOperatorLeavesTheRestOfAPlainSelector(t *testing.T) {
	t.Parallel()
	var all []stored
	for i := range 100 {
		all = append(all, level(t, fmt.Sprintf(`kw{meter="m%d"}`, i), 0, 1, 1))
	}
	for _, query := range []string{"none and kw", `kw{meter="m0"} unless kw > 0`} {
		read, err := runOnRoot(t, newTree(all, 1), stream.Query{PromQL: query}, func(int) error { return nil })
		if read > 10 || !errors.Is(err, io.EOF) {
			t.Errorf("%s reads %d records, and ends with %v", query, read, err)
		}
	}
}

func checkMarks(t *testing.T, inners ...string) {
	below := newTree([]stored{level(t, `kw{meter="m"}`, 0, 1, 1), level(t, `volts{meter="n",__unit__="V"}`, 0, 1, 2)}, 1)
	db := toStorage(t, below.series)
	for _, inner := range inners {
		req := stream.Query{PromQL: "last_over_time((" + inner + ")[2m:1m])", Step: minute}
		if problem := difference(ask(t.Context(), defaultEngine, db, req), answer(below, req), false); problem != "" {
			t.Errorf("%s: %s", req.PromQL, problem)
		}
	}
}

const unitCameBack = `label_replace(abs(kw), "__unit__", "kW", "", "")`

func TestLastOverTimeDropsAUnitThatCameBack(t *testing.T) {
	t.Parallel()
	checkMarks(t, unitCameBack, unitCameBack+" > 0", unitCameBack+" or vector(0)", unitCameBack+" and kw",
		"max by (__unit__) ("+unitCameBack+")", "topk(1, "+unitCameBack+")", unitCameBack+" >= on () group_left kw",
		`label_replace(`+unitCameBack+`, "__name__", "n", "", "")`, `label_replace(kw + kw, "__unit__", "kW", "", "")`,
		"kw < bool on () group_left (__name__, __unit__) volts", "kw * on () group_left (__unit__) volts", "volts or abs(kw)")
}

func TestLastOverTimeDropsAUnitThatCameBackOnOneSideOfOr(t *testing.T) {
	t.Parallel()
	mixed := "(" + unitCameBack + " or volts)"
	checkMarks(t, mixed, "volts or "+unitCameBack, mixed+" > 0", "max by (__unit__) "+mixed, "topk(2, "+mixed+")",
		`label_replace(`+mixed+`, "__name__", "n", "meter", "m")`, `label_replace(`+mixed+`, "__name__", "n", "meter", "n")`,
		"+"+mixed, `label_replace(last_over_time(`+mixed+`[1m:1m]), "__type__", "gauge", "", "")`,
		`count_values("__unit__", `+mixed+`) or `+unitCameBack,
		`label_replace(abs(kw) or (volts + volts), "__unit__", "kW", "", "")`,
		`label_replace(absent_over_time(none[1m]), "__unit__", "kW", "", "")`)
}

// The marks of a subquery are read apart from its values, so a write can come between the two.
func TestASeriesThatIsNewToOneReadingOfASubqueryKeepsNoUnit(t *testing.T) {
	t.Parallel()
	old := []stored{level(t, `kw{meter="m"}`, 0, 1, 1), level(t, `volts{meter="n",__unit__="V"}`, 0, 1, 2)}
	mixed := "(" + unitCameBack + " or volts)"
	for _, inner := range []string{mixed, mixed + " > 0", "max by (meter, __unit__) " + mixed} {
		for opens, written := 0, true; written; opens++ {
			below := newTree(slices.Clone(old), 1)
			left := opens
			written, below.onOpen = false, func() {
				if left--; left == -1 {
					written, below.series = true, newTree(append(slices.Clone(old), level(t, `kw{meter="new"}`, 0, 1, 1)), 1).series
				}
			}
			result, _, err := below.query(stream.Query{PromQL: "last_over_time((" + inner + ")[2m:1m])", Step: minute})
			if err != nil && (!written || !fault.Is(err, fault.Unavailable)) || strings.Contains(result.String(), "kW") {
				t.Errorf("%s, with a write after %d readings: %v, %v", inner, opens, result, err)
			}
		}
	}
}
