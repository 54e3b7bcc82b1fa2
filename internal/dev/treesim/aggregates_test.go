package treesim

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// TestAggregateSchedules is TestSchedules for PromQL. The steps are so many that cells
// are cut into several records, and the smallest ledger makes leaves take several passes.
func TestAggregateSchedules(t *testing.T) { runSchedules(t, *schedules/3, randomAggregate) }

func randomAggregate(r *rand.Rand, _ *dataset) stream.Query {
	const (
		all = `{n!=""}`
		// The digits are reversed, so the groups come in no order.
		scattered = `label_replace(` + all + `, "g", "$2$1", "n", ".*(.)(.)")`
	)
	queries := []string{
		`sum(` + all + `)`,
		`avg by (g) (` + scattered + `)`,
		`stddev by (odd) (max_over_time(` + all + `[20m]))`,
		`count by (odd) (sum by (g, odd) (` + scattered + `) > scalar(min(` + all + `)))`,
		`topk by (odd) (2, ` + all + `)`,
		`quantile by (g) (0.3, ` + scattered + `)`,
		all + ` / on (odd) group_left max by (odd) (` + all + `)`,
	}
	req := everything()
	req.PromQL, req.Start, req.End, req.Step = queries[r.IntN(len(queries))], 0, chunk.Window, 40_000+r.Int64N(40_000)
	if r.IntN(3) == 0 { // as a client that resumes inside a block does
		req.After = series.Cursor{Key: series.NoLabels, Time: r.Int64N(req.End)}
	}
	return req
}

// The same query fits this server when it is no task.
func TestATaskLeavesItsOperatorsTheirMemory(t *testing.T) {
	long.Only(t)
	r, s := rand.New(rand.NewPCG(1, 1)), plain(0, 5, 1)
	s.task, s.ledger = true, 12<<20
	for n := range 400 {
		s.data.add(heavySeries(r, n, 5, 8<<10), nil)
	}
	// A ranking must hold its keys, and cannot fall back on further passes.
	for _, operator := range []string{"stddev by (odd) (", "topk(60, "} {
		scenario(t, operator, s, func(_ *testing.T, c *cluster) {
			req := everything()
			req.PromQL, req.Start, req.End, req.Step = operator+`max_over_time({n!=""}[20m]))`, 0, chunk.Window, 60_000
			c.mustRead(req, nil)
		})
	}
}

// evaluateAlone computes a PromQL query from the saved samples, on one shard and in one pass.
func (d *dataset) evaluateAlone(req stream.Query) []point {
	after := req.After
	req.After = series.Cursor{}
	source := evaluate(req, func(raw stream.Request) stream.Source {
		filter, _ := selector.Compile(raw.Selectors)
		return newScan(d.saved, raw, filter, chunk.MaxSamples)
	})
	defer source.Close()
	var r reading
	for {
		record, err := source.Next()
		if errors.Is(err, io.EOF) {
			return slices.DeleteFunc(r.points, func(p point) bool { return after.Covers(p.Cursor) })
		}
		if err == nil {
			err = r.add(record)
		}
		if err != nil {
			panic(err)
		}
	}
}

// TestJoinSchedules is TestAggregateSchedules for joins whose tables go down the tree.
func TestJoinSchedules(t *testing.T) { runSchedules(t, *schedules/6, randomJoin) }

func randomJoin(r *rand.Rand, d *dataset) stream.Query {
	const (
		all   = `{n!=""}`
		table = `label_replace(count by (n) (` + all + `), "g", "$2$1", "n", ".*(.)(.)")`
	)
	queries := []string{
		`sum by (g) (` + all + ` * on (n) group_left (g) ` + table + `)`,
		`topk by (g) (1, ` + table + ` - on (n) group_right (g) ` + all + `)`,
		`max by (odd) (` + all + ` unless on (n) {n=~".*[135]"})`,
		`(` + all + ` > on (odd) group_left avg by (odd) (` + all + `)) / 2`,
	}
	req := randomAggregate(r, d)
	req.PromQL = queries[r.IntN(len(queries))]
	return req
}
