package reference

import (
	"context"
	"errors"
	"io"

	"kestrelgrid.example/sluice/internal/model/promql"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/synthetic"
)

// QueryTotals returns the counts and the checksum of the result of a request with a Query or a Step.
//
// Unlike Totals, it shares the PromQL engine with the cluster. It runs that engine on one shard with
// all the memory that it wants, so it checks the tree, its passes and its resumptions. Tests hold
// the engine itself against Prometheus's.
func QueryTotals(ctx context.Context, cfg topology.Synthetic, req stream.Request) (series.Totals, error) {
	plan, err := promql.Compile(req)
	if err != nil {
		return series.Totals{}, err
	}
	generator := synthetic.New(cfg, 1, 0, synthetic.NoHoles)
	scan := func(req stream.Request) stream.Source {
		filter, _ := selector.Compile(req.Selectors) // the parser has compiled them before
		return generator.Scan(req, filter)
	}
	result := plan.OpenAlone(ctx, req, scan)
	defer result.Close()
	var tally series.Tally
	for {
		record, err := result.Next()
		if errors.Is(err, io.EOF) {
			return tally.Totals(), nil
		}
		if err != nil {
			return series.Totals{}, err
		}
		summary := record.Summary()
		tally.Add(record.Key(), summary.Count, summary.Sum)
	}
}
