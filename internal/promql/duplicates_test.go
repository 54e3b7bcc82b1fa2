package promql_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// level returns a series with one value at each minute from one to before another.
func level(t *testing.T, text string, from, to int64, value float64) stored {
	set, err := promql.Parser.ParseMetric(text)
	if err != nil {
		t.Fatal(err)
	}
	var s stored
	s.key, _ = series.KeyFromMap(set.Map())
	for at := from; at < to; at++ {
		s.Append(at*minute, value)
	}
	return s
}

// One meter changes its labels, with and without a pause, and each pair of operations meets it.
func TestSeriesThatComeToHaveTheSameLabels(t *testing.T) {
	t.Parallel()
	const both = `{__name__=~"kw|grid_kw"}`
	merging := []string{
		"abs(kw)", `-{feeder=~"f.*"}`, "avg_over_time(" + both + "[2m])", "(" + both + " and on (meter) info) * 1",
		"(kw or grid_kw) / 1000", "topk(9, kw) * 1", "sum by (__name__, __unit__, meter) (" + both + ") * 1",
		both + " * on (meter) group_left (feeder) info", "info > on (meter) group_right (feeder) kw",
		"kw * on () group_left vector(2)", both + " + on (__name__, meter) " + both,
		`label_replace(kw, "feeder", "f", "", "")`, `label_join(` + both + `, "__name__", "", "meter")`,
		`histogram_quantile(0.5, label_replace(` + both + `, "le", "+Inf", "", ""))`,
		`info{meter="m0"} / on (meter) kw`,
	}
	using := []string{
		"%s", "sum(%s)", "count by (meter) (%s)", "topk(1, %s)", "quantile(0.5, %s)", `count_values("v", %s)`, "absent(%s)",
		"vector(scalar(%s))", "(%s) > 1e9", "clamp(%s, 1, 0)", "sum(max_over_time((%s)[1h:1m]))", "none and (%s)",
	}
	for _, successor := range []string{
		`grid_kw{meter="m1",feeder="f1"}`, `kw{meter="m1",feeder="f2"}`, `kw{meter="m1",feeder="f1",__unit__="kW"}`,
	} {
		for _, resumed := range []int64{30, 45} {
			t.Run(fmt.Sprint(successor, resumed), func(t *testing.T) {
				t.Parallel()
				sound := newTree([]stored{
					level(t, `kw{meter="m0",feeder="f1"}`, 0, 60, 1), level(t, `kw{meter="m1",feeder="f1"}`, 0, 30, 10),
					level(t, successor, resumed, 60, 10),
					level(t, `info{meter="m0",feeder="g"}`, 0, 60, 1), level(t, `info{meter="m1",feeder="g"}`, 0, 60, 2),
				}, 3)
				db := toStorage(t, sound.series)
				for _, inner := range merging {
					for _, outer := range using {
						req := stream.Query{PromQL: fmt.Sprintf(outer, inner), Step: minute, Request: stream.Request{End: 59 * minute}}
						want := ask(t.Context(), defaultEngine, db, req)
						if outer == "topk(1, %s)" && want.Err == nil {
							continue // ties are broken differently
						}
						if problem := difference(want, answer(sound, req), true); problem != "" {
							t.Errorf("%s: %s", req.PromQL, problem)
						}
					}
				}
			})
		}
	}
}

// Series that cannot come to have the same labels must not all travel to the root.
func TestAggregationsStayInTheTreeIfSeriesAgree(t *testing.T) {
	t.Parallel()
	for _, metadata := range []string{"", `,__type__="gauge",__unit__="kW"`} {
		var all []stored
		for i := range 100 {
			all = append(all, level(t, fmt.Sprintf(`kw{meter="m%d",feeder="f%d"%s}`, i, i%2, metadata), 0, 2, 1))
		}
		for _, query := range []string{
			"sum(abs(kw))", `sum(abs({meter=~"m.*"}))`, `sum(label_replace(kw, "id", "$1", "meter", "m(.*)"))`,
			"sum(max_over_time(abs(kw)[5m:1m]))", `sum(abs(kw)) * on () group_left (feeder) vector(1)`,
			`sum(abs(kw{meter=~"` + strings.Repeat("m1|", 1000) + `m.*"}))`,
		} {
			read, _ := runOnRoot(t, newTree(all, 1), stream.Query{PromQL: query, Request: stream.Request{Start: minute, End: minute}}, func(int) error { return nil })
			if read > 10 {
				t.Errorf("%.80s over {%s} takes %d records to the root", query, metadata, read)
			}
		}
	}
}

func TestATwinThatIsSavedDuringAQueryDoesNotCount(t *testing.T) {
	t.Parallel()
	for _, query := range []string{"sum(abs(kw))", `sum(abs({meter="m1"}))`, `sum(abs(kw)) + sum(abs({id="1"}))`} {
		all := []stored{level(t, `kw{meter="m1"}`, 0, 1, 10), level(t, `a{id="1"}`, 0, 1, 0), level(t, `b{id="1",x="1"}`, 0, 1, 0)}
		twin := level(t, `kw{meter="m1",__unit__="kW"}`, 0, 1, 10)
		before, after := newTree(slices.Clone(all), 1), newTree(append(all, twin), 1)
		req := stream.Query{PromQL: query, Request: stream.Request{Shards: []int{0}}}
		plan, err := promql.Compile(req, selector.Unlimited())
		if err != nil {
			t.Fatal(err)
		}
		source := plan.Open(before.env(), req.Request, func(req stream.Request) stream.Source {
			if req.Stage == nil {
				return before.below(req)
			}
			return after.below(req)
		})
		piece, err := source.Next()
		if err != nil {
			t.Fatalf("%s: %v", query, err)
		}
		if points, err := piece.Samples(new(chunk.Decoder)); err != nil || points.Values[0] != 10 {
			t.Errorf("%s gives %v, %v", query, points.Values, err)
		}
		source.Close()
	}
}
