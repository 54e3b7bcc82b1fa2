package promql_test

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

func meters(count, samples int, value func(meter int) float64) (all []stored) {
	for i := range count {
		key, _ := series.KeyFromMap(map[string]string{"__name__": "m", "id": fmt.Sprint(i), "feeder": fmt.Sprint(i * 7 % 40)})
		s := stored{key: key}
		for j := range samples {
			s.Append(int64(j)*minute, value(i))
		}
		all = append(all, s)
	}
	return all
}

// The terms span every exponent, so the cells have many columns and are cut into several records.
func TestSumsAreExactInAnyTree(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const steps = 700
	r := rand.New(rand.NewPCG(1, 2))
	all := meters(60, steps, func(int) float64 { return math.Ldexp(r.NormFloat64(), r.IntN(2090)-1070) })
	for step := range steps / 2 { // where the large terms cancel, the small ones decide
		for i := range 25 {
			all[i].Values[step] = -all[i+25].Values[step]
			all[50+i%10].Values[step] = math.Ldexp(r.NormFloat64(), -r.IntN(1070))
		}
	}
	for seed := range 6 {
		req := stream.Query{PromQL: "sum(m)", Step: minute, Request: stream.Request{End: (steps - 1) * minute}}
		got, _, err := newTree(all, 1+seed).harsh(uint64(seed), 1).query(req)
		if err != nil || len(got) != 1 || len(got[0].Floats) != steps {
			t.Fatalf("got %v, %v", got, err)
		}
		for step, p := range got[0].Floats {
			sum := new(big.Rat)
			for _, s := range all {
				sum.Add(sum, new(big.Rat).SetFloat64(s.Values[step]))
			}
			if want, _ := sum.Float64(); p.F != want {
				t.Fatalf("tree %d, step %d: got %v, want %v", seed, step, p.F, want)
			}
		}
	}
}

func TestWorkersChangeNoResult(t *testing.T) {
	long.Only(t)
	t.Parallel()
	r := rand.New(rand.NewPCG(3, 4))
	random := func(int) float64 { return r.Float64() }
	all := meters(400, 1000, random)
	all[200].Samples = meters(1, 60_000, random)[0].Samples  // for whose whole range a batch must grow
	all[390].Samples = meters(1, 160_000, random)[0].Samples // from which on the pool then hands the series back
	for _, query := range []string{"sum by (feeder) (rate(m[160000m]) * time())", "topk(3, abs(m))", "avg by (id) (m)",
		`label_join(m, "A", "", "feeder")`} {
		req := stream.Query{PromQL: query, Step: 100 * minute, Request: stream.Request{End: 160_000 * minute}}
		want := answer(newTree(all, 1), req)
		parallel := newTree(all, 1)
		parallel.workers = 3
		if problem := difference(want, answer(parallel, req), false); problem != "" {
			t.Errorf("%s: %s", query, problem)
		}
		if parallel.peak < 3<<20 {
			t.Errorf("%s: no worker was started", query)
		}
	}
}

func TestPassesDoNotReadEverySeriesAgain(t *testing.T) {
	t.Parallel()
	const count = 6000
	small := newTree(meters(count, 1, func(meter int) float64 { return float64(meter) }), 1)
	req := stream.Query{PromQL: `sum by (g) (label_replace(m, "g", "$2$1", "id", "(.*)(.)"))`, Step: minute}
	want := answer(newTree(small.series, 1), req)
	small.tableBytes = 40 << 10 // for about 40 passes
	if problem := difference(want, answer(small, req), false); problem != "" {
		t.Error(problem)
	}
	if small.sent > 15*count {
		t.Errorf("storage sent %d series for a query of %d", small.sent, count)
	}
}

func TestThePassesOfNestedJoinsDoNotMultiply(t *testing.T) {
	readsOf := func(joins int) (reads int, err error) {
		small := newTree(meters(60, 1, func(meter int) float64 { return float64(meter) }), 1)
		small.tableBytes, small.onOpen = 2500, func() { reads++ } // for about 8 passes
		small.rootPasses = 32
		query := "m" + strings.Repeat(" * on () group_left vector(2)", joins)
		_, _, err = small.query(stream.Query{PromQL: query, Step: minute})
		return reads, err
	}
	one, err := readsOf(1)
	if err != nil {
		t.Fatal(err)
	}
	three, err := readsOf(3)
	if three > 2*3*one || err != nil && !fault.From(err).NeverFits() {
		t.Errorf("three joins read their input %d times, and one join %d times: %v", three, one, err)
	}
}

// It is not parallel, since it measures the heap.
func TestOperatorsHoldNoMoreThanTheyDeclare(t *testing.T) {
	if long.Short() {
		t.Skip("too large for a short run")
	}
	all := meters(120, 1600, func(meter int) float64 { return float64(meter) + 0.1 })
	nest := func(before, inner, after string) string {
		return strings.Repeat(before, 100) + inner + strings.Repeat(after, 100)
	}
	for name, query := range map[string]string{
		"windows on leaves":   nest("max_over_time(", "m", "[10m:1m])"),
		"scalars on leaves":   nest("clamp(", "m", ", 0, time())"),
		"windows on the root": nest("max_over_time(", "sum by (id) (m)", "[10m:1m])"),
		"sums on the root":    nest("sum by (id) (", "m", ")"),
		"sums in a subquery":  "last_over_time(" + nest("sum by (id) (", "m", ")") + "[1d:1m])",
		"joins":               nest("(", "m", " or vector(2))"),
	} {
		req := stream.Query{PromQL: query, Step: minute, Request: stream.Request{End: 1599 * minute}}
		if name == "sums in a subquery" {
			req.Start = req.End
		}
		const shards = 1
		tree, before, most, calls := newTree(all, shards), liveHeap(), 0, 0
		tree.onWorking = func() {
			if calls++; calls%64 == 1 {
				most = max(most, liveHeap()-before)
			}
		}
		_, plan, err := tree.query(req)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		declared := plan.Bytes() + shards*(promql.ShardBytes+promql.FoldBytes) + int(tree.peak)
		if most > declared || most < 1<<20 {
			t.Errorf("%s: the operators held %d bytes, and declared %d", name, most, declared)
		}
	}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}
