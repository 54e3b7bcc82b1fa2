package export

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

func TestAnotherQueryNeedsOverwrite(t *testing.T) {
	data := apitest.Generate(5, 10)
	job := newJob(t, apitest.Serve(t, apitest.Options{Data: data}), "out.parquet")
	requireRun(t, job, data)
	job.Query.Match = []string{"m", "n"}
	if _, err := Run(t.Context(), job); err == nil || !strings.Contains(err.Error(), "--overwrite") {
		t.Errorf("got %v", err)
	}
	job.Overwrite = true
	requireRun(t, job, data)
}

func TestWhatMakesAnotherQuery(t *testing.T) {
	const hour = 3_600_000
	moved := func(start, end int64) func(*files.Query) {
		return func(q *files.Query) { q.Start, q.End = q.Start+start, q.End+end }
	}
	for name, c := range map[string]struct {
		change func(*files.Query)
		want   string
	}{
		"the next day":                {moved(24*hour, 24*hour), ""},
		"the day before, of 25 hours": {moved(-25*hour, -24*hour), ""},
		"a range that ends now":       {moved(hour+1234, hour+1235), ""},
		"selectors in another order":  {func(q *files.Query) { q.Match = []string{"b", "a"} }, ""},
		"other borders":               {func(q *files.Query) { q.Through = apitest.Key("a", "b") }, ""},
		"the day of Oslo":             {moved(-hour, -hour), "days in another time zone"},
		"steps in a zone":             {func(q *files.Query) { q.Zone = "Europe/Oslo" }, "days in another time zone"},
		"a selector less":             {func(q *files.Query) { q.Match = []string{"a"} }, "other series, a and b"},
		"PromQL":                      {func(q *files.Query) { q.Match, q.PromQL = nil, "a" }, "other series, a and b"},
		"steps":                       {func(q *files.Query) { q.Step = hour }, "another --step or --agg"},
		"one shard":                   {func(q *files.Query) { q.Shards = []int{7} }, "other shards"},
	} {
		was := files.Query{Match: []string{"a", "b"}, Start: 480 * hour, End: 504*hour - 1}
		now := was
		if c.change(&now); otherQuery(was, now) != c.want {
			t.Errorf("%s: got %q, want %q", name, otherQuery(was, now), c.want)
		}
	}
}

func TestAPartDoesNotReplaceOtherSeriesOfItsJob(t *testing.T) {
	data := apitest.Generate(30, 10)
	server := apitest.Serve(t, apitest.Options{Data: data})
	eachOutput(t, func(t *testing.T, name string) {
		job := newJob(t, server, name)
		whole := job.Query
		plan, err := NewPlan(t.Context(), job.Client, whole, 3)
		if err != nil {
			t.Fatal(err)
		}
		part := func(i int) fetch.Query {
			query, err := plan.Part(i)
			if err != nil {
				t.Fatal(err)
			}
			return query
		}
		moved, inside := part(1), part(0)
		moved.Through, inside.After = nil, series.Cursor{Key: plan.Borders[0], Time: math.MinInt32}
		later := plan.Made.Add(time.Hour)
		for i, step := range []struct {
			query   fetch.Query
			planned time.Time
			refused bool
		}{
			{part(0), plan.Made, false}, {part(0), plan.Made, false}, {part(1), plan.Made, true}, {part(2), plan.Made, true},
			{part(0), time.Time{}, false}, {part(1), plan.Made, true}, // an earlier release names no plan
			{moved, later, false}, // the next run's borders differ
			{whole, time.Time{}, false}, {part(1), later, true}, {part(0), time.Time{}, true}, {inside, time.Time{}, true},
		} {
			job.Query, job.Planned = step.query, step.planned
			if _, err := Run(t.Context(), job); errors.Is(err, errRejected) != step.refused || !step.refused && err != nil {
				t.Errorf("step %d gives %v", i, err)
			}
		}
		job.Query, job.Overwrite = part(0), true
		if _, err := Run(t.Context(), job); err != nil {
			t.Fatal(err)
		}
		job.Query, job.Overwrite = part(1), false
		if _, err := Run(t.Context(), job); !errors.Is(err, errRejected) {
			t.Errorf("the next range without a plan gives %v", err)
		}
	})
}

func TestOnlyAMeanSoFarReplacesThatOfTheDayBefore(t *testing.T) {
	const hour = 3600_000
	for _, c := range []struct {
		agg            string
		start, present int64
		replaces       bool
	}{
		{"twa", 48 * hour, 51 * hour, true},
		{"avg", 48 * hour, 51 * hour, false},
		{"twa", 48 * hour, 60 * hour, false}, // the range has ended by itself
		{"twa", 24 * hour, 27 * hour, false}, // it is a part of the same day
	} {
		was := &files.Manifest{Query: files.Query{Start: 24 * hour, End: 48*hour - 1, Agg: c.agg}}
		threeHours := files.Query{Start: c.start, End: c.start + 3*hour, Agg: c.agg}
		if refusal := longerRange(was, threeHours, time.UnixMilli(c.present)); (refusal == "") != c.replaces {
			t.Errorf("%+v meets %q", c, refusal)
		}
	}
}
