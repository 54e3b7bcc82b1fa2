package query

import (
	"slices"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

const (
	// The tiers are there to gather many streams. Up to directShards, their hops cost more than they save.
	directShards = 32
	// directShare keeps the root from doing a leaf's job with a floor above that fraction of its Pinned memory.
	directShare = 16
)

// shardsOf returns those of req's shards that can hold a series which its selectors pick.
func (e *Engine) shardsOf(req stream.Request) []int {
	t := e.cfg.Topology
	if req.Shards != nil && t.ShardBy == "" {
		return req.Shards
	}
	shards := t.ShardsFor(req.Selectors)
	if req.Shards == nil {
		return shards
	}
	return slices.DeleteFunc(shards, func(shard int) bool {
		_, isWanted := slices.BinarySearch(req.Shards, shard)
		return !isWanted
	})
}

// tierFor returns the tier whose job this server does for a client's query. If the query's selectors
// have narrowed it to a few shards, the server reads their storage nodes itself, or else their leaves.
func (e *Engine) tierFor(req stream.Request, plan *promql.Plan) int {
	t := e.cfg.Topology
	if t.ShardBy == "" || len(req.Shards) > directShards || len(req.Shards) == t.Shards {
		return t.Height()
	}
	if e.floor(feed.OpenRequest{Request: req, Tier: 1}, plan) > e.cfg.Ledger.Limit(flow.Pinned)/directShare {
		return min(2, t.Height())
	}
	return 1
}
