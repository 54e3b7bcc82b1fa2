package promql_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// Operators report at a steady rate of work, so their reports measure it without a clock.
func TestAPinnedRangeIsComputedOnce(t *testing.T) {
	const steps = 1440
	var all []stored
	for meter := range 50 {
		key, _ := series.KeyFromMap(map[string]string{"__name__": "kw", "meter": string(rune('A' + meter))})
		s := stored{key: key}
		for i := range int64(steps) {
			s.Append(i*minute, float64(i))
		}
		all = append(all, s)
	}
	work := func(query string) (reports int) {
		tree := newTree(all, 1)
		tree.onWorking = func() { reports++ }
		result, _, err := tree.query(stream.Query{PromQL: query, Step: minute, Request: stream.Request{End: (steps - 1) * minute}})
		if err != nil || len(result) != len(all) || len(result[0].Floats) != steps {
			t.Fatalf("%s gives %d series, %v", query, len(result), err)
		}
		return reports
	}
	plain := work("kw")
	for _, query := range []string{"avg_over_time(kw[1d] @ end())", "quantile_over_time(1 - 0.05, kw[1d:1m] @ end())"} {
		if got := work(query); got > 3*plain {
			t.Errorf("%s makes %d reports, and a plain selector %d", query, got, plain)
		}
	}
}

// Prometheus's engine looks at another time than its manual says in these two, so it cannot judge them.
func TestAPinnedTimeKeepsItsOffsetAndIgnoresItsSubquerys(t *testing.T) {
	key, _ := series.KeyFromMap(map[string]string{"__name__": "kw"})
	s := stored{key: key}
	for i := range int64(200) {
		s.Append(i*minute, float64(i))
	}
	for query, want := range map[string]float64{
		"timestamp(kw @ 6000 offset 1h)":                      2400,
		"max_over_time((kw @ 6000)[1h:1m] offset (1ms - 1h))": 100,
	} {
		result, _, err := newTree([]stored{s}, 1).query(stream.Query{
			PromQL: query, Step: minute,
			Request: stream.Request{Start: 60 * minute, End: 60 * minute},
		})
		if err != nil || len(result) != 1 || len(result[0].Floats) != 1 || result[0].Floats[0].F != want {
			t.Errorf("%s gives %v, %v; want %v", query, result, err, want)
		}
	}
}

func TestAPinnedRangeIsTheSameCenturiesFromItsStep(t *testing.T) {
	const year = 365 * 1440 * minute
	key, _ := series.KeyFromMap(map[string]string{"__name__": "kwh"})
	s := stored{key: key}
	for i := range int64(200) {
		s.Append(i*minute, float64(1000+i))
	}
	for _, step := range []int64{0, -1000 * year, 1000 * year} {
		result, _, err := newTree([]stored{s}, 1).query(stream.Query{
			PromQL: "increase(kwh[1h] anchored @ 6000)", Step: minute,
			Request: stream.Request{Start: step, End: step},
		})
		if err != nil || len(result) != 1 || result[0].Floats[0].F != 60 {
			t.Errorf("the step at %d gives %v, %v", step, result, err)
		}
	}
}
