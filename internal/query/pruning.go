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

// MayPrune reports whether a request has so many shards that a round, which asks all, can save most of its cost.
// No filter has the generated series.
func MayPrune(t *topology.Topology, req stream.Request) bool {
	return t.Synthetic.Series == 0 && len(ShardsOf(t, req)) > max(directShards, t.Shards/2)
}

// IsPruned reports whether the replicas' filters have narrowed the query to a few shards.
func (r *Result) IsPruned() bool { return r.req.isPruned && len(r.req.Shards) <= directShards }

// prune returns the shards that a client's query must read, and whether the replicas' filters have chosen those.
func (e *Engine) prune(ctx context.Context, t *topology.Topology, req stream.Query, who Client) (_ []int, isPruned bool) {
	switch {
	case !MayPrune(t, req.Request):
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
