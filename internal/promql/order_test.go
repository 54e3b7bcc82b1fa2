package promql_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/model/stream"
)

func TestAnOrderOutlastsAChangeOfRanks(t *testing.T) {
	t.Parallel()
	all := meters(9, 1, func(meter int) float64 { return float64(meter*4%9*2 - 7) })
	all = append(all, level(t, `n{id="x"}`, 0, 1, 4), level(t, `n{id="y"}`, 0, 1, 2))
	below := newTree(all, 2)
	db := toStorage(t, below.series)
	for _, query := range []string{
		"abs(sort(m))", "round(sort_desc(m), 10)", "-sort(m)", "10 / sort(m)", "sort(m) > bool 0", "abs(sort(m) < 6) > 2",
		"abs(bottomk(6, m))", "sort(m) * m", "m * on (id) group_right sort_desc(m)", "sort(m) / on (id) m > 0",
		"sort(m) * on (id) group_left (feeder) -m", "abs(sort(m)) unless m == 1", `abs(sort({__name__=~"m|n"})) > 1`,
		"sort(n) or sort_desc(m)", "n or sort(m)", "sort(m > 0) or sort_desc(m) or n", "abs(topk(2, m) or bottomk(3, m))",
		`label_replace(sort_by_label_desc(m, "feeder"), "feeder", "f", "", "")`, `sort_by_label(m, "feeder") + on (id) m`,
		"abs(sort(none))", "absent(sort(none))", "vector(scalar(topk(1, m)))",
	} {
		req := stream.Query{PromQL: query}
		want := ask(t.Context(), defaultEngine, db, req)
		for _, tree := range []*tree{below, below.harsh(1, 500)} {
			if got := answer(tree, req); want.Err != nil || got.String() != want.String() {
				t.Errorf("%s is ordered as\n%v\nand not as\n%v", query, got, want)
			}
		}
	}
	if got := answer(below, stream.Query{PromQL: `label_replace(sort(n), "id", "z", "", "")`}); got.Err == nil {
		t.Errorf("two series with the same labels gave %v", got)
	}
}
