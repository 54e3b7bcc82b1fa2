package promql_test

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// meterCase has readings with a few decimals at a steady pace, which is near the step's, with jitter, outages and changes of scale.
func meterCase(seed uint64) (data, stream.Query, *rand.Rand) {
	r := rand.New(rand.NewPCG(seed, 1))
	req := stream.Query{
		Step: pick[int64](r, 60000, 60000, 300000), Agg: pick(r, "", "", stream.TimeWeighted, aggs[seed%uint64(len(aggs))]), CheckLookback: r.IntN(2) == 0,
		Request: stream.Request{Start: 1767222000000},
	}
	req.End = req.Start + req.Step*pick[int64](r, 1, 30, 500) - 1
	d := make(data, 1+r.IntN(5))
	for i := range d {
		interval, jitter := pick[int64](r, req.Step, req.Step, req.Step, 15000, 900000), pick[int64](r, 1, 3, 500)
		divisor, odd := pick(r, 1.0, 100), pick(r, 0, 0, 0.01)
		for t := req.Start - 3*interval + pick(r, 0, -1, 1, r.Int64N(interval)); t < req.End+interval; t += interval {
			v := float64(r.IntN(5000)) / divisor
			if r.Float64() < odd {
				v, divisor = pick(r, v, v, math.NaN(), math.Float64frombits(series.StaleNaN)), pick(r, 1.0, 10, 3)
				t += pick(r, 0, interval, 7*interval)
			}
			d[i].Append(t+r.Int64N(jitter), v)
		}
	}
	return d, req, r
}

// resampled is data.points by way of a Resampler. It returns the plan too, which is nil if it has no Resampling.
func (d data) resampled(t *testing.T, req stream.Query, size int) (points []point, _ *promql.Plan) {
	t.Helper()
	plan, err := promql.Compile(req, selector.Unlimited())
	if err != nil {
		t.Fatal(err)
	}
	resampling := plan.Resampling(req.Request)
	if resampling == nil {
		return nil, nil
	}
	resampler, most := resampling.NewResampler(), 0
	end := func() {
		got, ok, err := resampler.EndSeries()
		if err != nil || got.Scaled.Len() > most {
			t.Fatalf("%d points, of at most %d; error %v", got.Scaled.Len(), most, err)
		}
		if most = 0; !ok {
			return
		}
		var samples chunk.Samples
		for i, v := range got.Scaled.Scale.Floats(got.Scaled.Integers) {
			samples.Append(got.Scaled.Time(i), got.Values[i])
			points = append(points, point{string(got.Key.Get("id")), got.Scaled.Time(i), series.Bits(v)})
		}
		if samples.Summarize() != got.Summary {
			t.Fatalf("the summary of %v is not that of its points", got.Key)
		}
	}
	for _, record := range d.scan(resampling.Read(req.Request), size).list {
		if record.Kind() != stream.Piece {
			continue
		}
		if !resampler.Continues(record.Key()) {
			end()
		}
		if most += resampling.MostPoints(record.Summary()); resampler.Add(record) != nil {
			t.Fatal("a sound piece was refused")
		}
	}
	end()
	return points, plan
}

// warnings returns those of Plan.Open.
func (d data) warnings(t *testing.T, req stream.Query, size int) []string {
	plan, _ := promql.Compile(req, selector.Unlimited())
	env := newTree(nil, 1).env()
	env.Sparse = plan.NoteSparse
	scan := func(raw stream.Request) stream.Source { return d.scan(raw, size) }
	source := plan.Open(env, req.Request, func(req stream.Request) stream.Source { return promql.OpenShard(env, req, scan) })
	defer source.Close()
	for {
		if _, err := source.Next(); err == io.EOF { //nolint:errorlint // only that is the good end
			return plan.ExportWarnings()
		} else if err != nil {
			t.Fatal(err)
		}
	}
}

func TestAResamplerGivesThePlansPointsAndWarnings(t *testing.T) {
	compared, warned := 0, 0
	for seed := range seeds(4000) {
		newCase := meterCase
		if seed%3 == 0 {
			newCase = randomCase
		}
		d, req, r := newCase(seed)
		if req.Agg == "" && r.IntN(5) == 0 {
			req.PromQL = `{id!=""} offset ` + pick(r, "1ms", "90s", "-2m")
		}
		if onGrid := req.Start + r.Int64N((req.End-req.Start)/req.Step+1)*req.Step; r.IntN(3) == 0 {
			req.After = series.Cursor{Key: keyOf(r.IntN(len(d))), Time: pick(r, onGrid, onGrid-1, req.End, math.MinInt64, series.EndOfSeries)}
		}
		size := pick(r, 1, 7, 60, chunk.MaxSamples)
		got, plan := d.resampled(t, req, size)
		if plan == nil {
			continue
		}
		requireSame(t, fmt.Sprint("seed ", seed), got, d.points(t, req, size))
		if got, want := fmt.Sprint(plan.ExportWarnings()), fmt.Sprint(d.warnings(t, req, size)); got != want {
			t.Fatalf("seed %d: the warnings are %s, want %s", seed, got, want)
		}
		compared, warned = compared+len(got), warned+len(plan.ExportWarnings())
	}
	if compared < 100*int(seeds(4000)) || warned < 10 {
		t.Errorf("only %d points and %d warnings were compared", compared, warned)
	}
}

func TestOnlyOneWindowOverAShortGridIsAResampling(t *testing.T) {
	const minute, day = 60_000, 24 * 60 * 60_000
	for name, test := range map[string]struct {
		query stream.Query
		days  int64
		want  bool
	}{
		"minutes":         {stream.Query{Step: minute}, 1, true},
		"means":           {stream.Query{Step: 15 * minute, Agg: "avg"}, 1, true},
		"a selector":      {stream.Query{Step: minute, PromQL: "m"}, 1, true},
		"two blocks":      {stream.Query{Step: minute}, 2, false},
		"a week of means": {stream.Query{Step: 15 * minute, Agg: "avg"}, 7, false},
		"coarse steps":    {stream.Query{Step: 60 * minute}, 1, false},
		"local days":      {stream.Query{Step: day, Agg: "sum", Zone: "Europe/Oslo"}, 1, false},
		"a partial one":   {stream.Query{Step: minute, Request: stream.Request{AllowPartial: true}}, 1, false},
		"a pinned time":   {stream.Query{Step: minute, PromQL: "m @ 5"}, 1, false},
		"other labels":    {stream.Query{Step: minute, PromQL: "max_over_time(m[1m])"}, 1, false},
		"overlaps":        {stream.Query{Step: minute, PromQL: "last_over_time(m[5m])"}, 1, false},
		"a sum":           {stream.Query{Step: minute, PromQL: "sum(m)"}, 1, false},
		"a filter":        {stream.Query{Step: minute, PromQL: "m > 1"}, 1, false},
	} {
		test.query.End = test.days*day - 1
		plan, err := promql.Compile(test.query, selector.Unlimited())
		if got := plan.Resampling(test.query.Request) != nil; err != nil || got != test.want {
			t.Errorf("%s: got %v and the error %v, want %v", name, got, err, test.want)
		}
	}
}

func TestAResamplerChecksEachPiece(t *testing.T) {
	var encoder chunk.Encoder
	piece := stream.AppendPiece(nil, keyOf(0), steady(10, 230).Summarize(), encoder.Append(nil, steady(10, 231)))
	for _, agg := range []stream.Agg{"", "avg"} {
		req := stream.Query{Step: 60_000, Agg: agg, Request: stream.Request{End: 1e6}}
		if plan, _ := promql.Compile(req, selector.Unlimited()); plan.Resampling(req.Request).NewResampler().Add(piece) == nil {
			t.Errorf("agg %q: a changed piece was taken", agg)
		}
	}
}
