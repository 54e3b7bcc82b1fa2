package query

import (
	"context"
	"iter"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/prune"
)

func (e *Engine) newPruner() *prune.Pruner {
	cfg := e.cfg
	return prune.New(prune.Config{
		Topology: cfg.Topology, Network: cfg.Network, Ledger: cfg.Ledger, Health: e.health, Confirmed: cfg.Confirmed, Route: e.route,
		Children: func(t *topology.Topology, tier int, shards []int) iter.Seq[[]int] {
			return groups(t.TreeOf(cfg.Self), tier, shards)
		},
	})
}

// prune returns the shards that a client's query must read, and whether the replicas' filters have chosen those.
func (e *Engine) prune(ctx context.Context, t *topology.Topology, req stream.Query, who Client) (_ []int, isPruned bool) {
	switch {
	case len(req.Shards) <= directShards, len(req.Shards) <= t.Shards/2: // a round, which asks all, would save too little
	case t.Synthetic.Series > 0: // no filter has those
	case who.Task: // all tasks of a job would ask the same
	case req.Tally != nil: // each shard has a record in it
	case req.NeverExpired, who.Plan != nil && who.Continues && req.Cutoff == nil: // a round tells nothing of former cutoffs
	default:
		reach := req.Request
		if who.Plan != nil {
			reach.Start = series.MaxTime
			for _, read := range who.Plan.Reads(req) {
				reach.Start = min(reach.Start, read.Start)
			}
		}
		if shards, isPruned := e.pruner.Shards(ctx, t, reach); isPruned {
			e.prunedQueries.Add(1)
			e.prunedShards.Add(int64(len(shards)))
			return shards, true
		}
	}
	return req.Shards, false
}
