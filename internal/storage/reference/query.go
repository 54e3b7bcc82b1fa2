package reference

import (
	"context"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/storage/synthetic"
)

// QueryTotals returns the counts and the checksum of the result of a request with a Query or a Step.
//
// Unlike Totals, it shares the PromQL engine with the cluster. It runs that engine on one shard with
// all the memory that it wants, so it checks the tree, its passes and its resumptions. Tests hold
// the engine itself against Prometheus's.
func QueryTotals(ctx context.Context, cfg topology.Synthetic, req stream.Query) (series.Totals, error) {
	generator := synthetic.New(cfg, 1, 0, synthetic.NoHoles)
	return promql.Totals(ctx, req, func(raw stream.Request) stream.Source {
		filter, _ := selector.Compile(raw.Selectors) // the parser has compiled them before
		return generator.Scan(stream.Scan{Request: raw}, filter)
	})
}
