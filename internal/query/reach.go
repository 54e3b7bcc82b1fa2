package query

import (
	"slices"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/promql"
)

const (
	// The tiers are there to gather many streams. Up to directShards, their hops cost more than they save.
	directShards = 32
	// directShare keeps the root from doing a leaf's job with a floor above that fraction of its Large memory.
	directShare = 16
	// bytesPerChild is the memory that a task's server should have for each shard or leaf that it reads itself.
	// Beside the windows, that is for links and sockets, which the ledger does not count.
	bytesPerChild = 1 << 20
)

// ShardsOf returns those of req's shards that can hold a series which its selectors pick.
func ShardsOf(t *topology.Topology, req stream.Request) []int {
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

// shardsToRead returns the shards that a client's query asks.
func shardsToRead(t *topology.Topology, q stream.Query) []int {
	switch {
	case !q.EveryShard:
		return ShardsOf(t, q.Request)
	case q.Shards == nil:
		return t.AllShards()
	default:
		return q.Shards
	}
}

// jobFor returns what this server does for a client's query.
func (e *Engine) jobFor(t *topology.Topology, req stream.Query, who Client, isPruned bool) streamJob {
	if e.cfg.Confirmed != nil {
		req.Confirmed = e.cfg.Confirmed(t.Placement(), req.Shards)
	}
	j := streamJob{OpenRequest: feed.OpenRequest{Request: req.Request, Ancestors: []uint64{e.newStreamID()}}, topology: t, tree: t.TreeOf(e.cfg.Self), plan: who.Plan}
	if who.TaskID != "" {
		j.Ancestors[0] = streamOfTask(who.TaskID)
	}
	j.retention, j.isLimited, j.isPruned = newRetention(t, req, who), who.Scope.IsLimited(), isPruned
	j.isSweptByRoot = isSweptByRoot(t, e.cfg.Self, who.TaskRoot)
	if j.Tier = e.tierFor(t, req.Request, who.Plan, isPruned); !who.Task {
		return j
	}
	if j.resamples = who.Resampling != nil; j.resamples {
		j.Request, j.plan = who.Resampling.Read(j.Request), nil
	}
	j.Tier, j.taskBytes = min(j.Tier, e.tierForTask(t, req.Request, j.plan)), who.Overhead
	if who.Plan != nil && !j.resamples {
		return e.readingAhead(j, e.spareMemory()-who.Overhead)
	}
	if j.Tier == 1 {
		j.ending = who.Ending
	}
	return e.readingAhead(j, (e.cfg.Ledger.Free(flow.Large)-who.Overhead)*5/6) // the rest is for other queries
}

// MostChildren returns how many shards or leaves a task on that server may read itself.
func MostChildren(server *topology.Node) int { return int(server.Memory / bytesPerChild) }

// tierForTask returns the lowest tier that this server has the memory to play, since each hop costs a copy and a cipher.
// But the leaves stay in for a query whose result may be much smaller than what it reads, and the whole tree for one that has only this task.
func (e *Engine) tierForTask(t *topology.Topology, req stream.Request, plan *promql.Plan) int {
	children := MostChildren(e.cfg.Self)
	switch {
	case plan == nil && len(req.Shards) <= children:
		return 1
	case (plan == nil || !plan.CombinesSeries()) && len(t.TreeOf(e.cfg.Self).Tier(1)) <= children:
		return 2
	default:
		return t.Height()
	}
}

// tierFor returns the tier whose job this server does for a client's query. If the query's selectors
// have narrowed it to a few shards, the server reads their storage nodes itself, or else their leaves.
func (e *Engine) tierFor(t *topology.Topology, req stream.Request, plan *promql.Plan, isPruned bool) int {
	if t.ShardBy == "" && !isPruned || len(req.Shards) > directShards || len(req.Shards) == t.Shards {
		return t.Height()
	}
	// Links for streams stay open, and those to all replicas would push out the ones that writes need to the leaders.
	lacksLinks := !e.cfg.Network.MayKeep((topology.Replicas + 1) * t.Shards)
	if lacksLinks || e.floor(streamJob{OpenRequest: feed.OpenRequest{Request: req, Tier: 1}, topology: t, plan: plan}) > e.cfg.Ledger.Limit(flow.Large)/directShare {
		return min(2, t.Height())
	}
	return 1
}
