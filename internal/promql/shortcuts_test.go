package promql_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func requireAsPrometheus(t *testing.T, all []stored, requests ...stream.Query) {
	t.Helper()
	sound := newTree(all, 2)
	db := toStorage(t, sound.series)
	for i, req := range requests {
		want := ask(t.Context(), defaultEngine, db, req)
		for _, tree := range []*tree{sound, sound.harsh(uint64(i), 1<<30)} {
			if problem := difference(want, answer(tree, req), false); problem != "" || want.Err != nil {
				t.Fatalf("%+v: %s %v", req, problem, want.Err)
			}
		}
	}
}

// Samples enter and leave the ranges exactly at steps, and just beside them.
func TestRangesThatKeepTheirSamplesForManySteps(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(5, 5))
	var all []stored
	for i := range 8 {
		s := seriesOf("__name__", "row", "id", fmt.Sprint(i))
		for at := r.Int64N(50); at < 1600; at += 1 + r.Int64N(90) {
			s.Append(at*minute+pick[int64](r, 0, 0, 1, -1), pick(r, 1, r.Float64(), math.NaN(), math.Float64frombits(series.StaleNaN)))
		}
		all = append(all, s)
	}
	queries := []string{"row", "timestamp(row)", "quantile_over_time(0.3, row[3h])", "quantile_over_time(time() / 1e5, row[3h])", "predict_linear(row[3h], 9)"}
	for function := range strings.FieldsSeq("last_over_time ts_of_last_over_time sum_over_time max_over_time count_over_time changes increase") {
		queries = append(queries, function+"(row[20m])", function+"(row[4h] offset 7m)")
	}
	var requests []stream.Query
	for _, query := range queries {
		requests = append(requests, stream.Query{PromQL: query, Step: pick[int64](r, minute, 30_000), Request: stream.Request{End: 1700 * minute}})
	}
	requireAsPrometheus(t, all, requests...)
}

// The counters are evenly spaced or jittered, begin at zero or far above, and have resets and gaps.
func TestRatesAndSelectorsOfRegularSamples(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(6, 6))
	var all []stored
	for i := range 12 {
		s, value, phase := seriesOf("__name__", "total", "id", fmt.Sprint(i)), pick(r, 0, 1e6, -50), pick[int64](r, 0, 1, 30_000)
		for at := range int64(700) {
			if value += r.Float64(); i%3 == 1 && r.IntN(150) == 0 {
				value = pick(r, 0, value-3)
			}
			if i%4 != 3 || r.IntN(200) > 0 {
				s.Append(at*minute+phase+int64(i%2)*r.Int64N(900), value)
			}
		}
		all = append(all, s)
	}
	var requests []stream.Query
	for _, query := range []string{"total", "rate(total[5m])", "increase(total[61m] offset 30s)", "delta(total[2m])", "rate(total[1m])"} {
		for _, step := range []int64{minute, 3 * minute, 20_000} {
			requests = append(requests, stream.Query{PromQL: query, Step: step, Request: stream.Request{End: 720 * minute}})
		}
	}
	requireAsPrometheus(t, all, requests...)
}

func TestARangeThatNearlyReachesMidnightIsReadInWholeChunks(t *testing.T) {
	t.Parallel()
	const hour, day = 60 * minute, calendar.Day
	// The meter's two late readings are too far apart for the look-back. Its early ones, if they counted, would hide that.
	meter := seriesOf("__name__", "kw")
	for _, at := range []int64{1, 2, 3, 4, 5, 13*60 + 2, 14*60 + 2} {
		meter.Append(day+at*minute, 1)
	}
	tomorrow := (time.Now().UnixMilli()/day + 1) * day
	for name, c := range map[string]struct{ start, end, readFrom, readTo int64 }{
		"both ends are near":    {day + 3*hour, 2*day - 2*hour, day, 2*day - 1},
		"only the end is near":  {day + 12*hour, 2*day - hour, day + 12*hour - 5*minute + 1, 2*day - 1},
		"the range is short":    {day + 9*hour, day + 15*hour, day + 9*hour - 5*minute + 1, day + 15*hour},
		"the day has not ended": {tomorrow, tomorrow + 23*hour, tomorrow - 5*minute + 1, tomorrow + 23*hour},
	} {
		tree := newTree([]stored{meter}, 1)
		var reads [][2]int64
		warns := false
		tree.onSparse = func(time.Duration) { warns = true }
		tree.onRequest = func(req stream.Request) { reads = append(reads, [2]int64{req.Start, req.End}) }
		_, _, err := tree.query(stream.Query{PromQL: "sum(kw)", Step: 10 * minute, CheckLookback: true, Request: stream.Request{Start: c.start, End: c.end}})
		if err != nil || warns != (c.start < tomorrow) || !slices.Equal(reads, [][2]int64{{c.readFrom, c.readTo}}) {
			t.Errorf("%s: it reads %v, and warns: %v: %v", name, reads, warns, err)
		}
	}
}
