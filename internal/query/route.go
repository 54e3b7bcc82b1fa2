package query

import (
	"context"
	"iter"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

// spareServers is how many of its neighbours may stand in for a query server.
// An ancestor that cancels past a frozen server must be able to guess them.
const spareServers = 3

// route returns the nodes that can serve a subtree of the given tier, which for tier 0 is one shard.
func (e *Engine) route(t *topology.Topology, tier, shard int) hedge.Route {
	r := hedge.Route{Tier: tier, Shard: shard}
	if tier == 0 {
		replicas := t.Replicas(shard)
		r.Nodes = replicas[:]
		return r
	}
	servers, owner := t.Tier(tier), t.Owner(tier, shard)
	for i := range min(len(servers), 1+spareServers) {
		r.Nodes = append(r.Nodes, servers[(owner+i)%len(servers)])
	}
	if !slices.ContainsFunc(r.Nodes, e.cfg.Self.Is) {
		r.Self = e.cfg.Self
		r.Nodes = append(r.Nodes, r.Self)
	}
	return r
}

// groups splits shards among the children of a server of the given tier. A leaf's children are single shards.
func groups(t *topology.Topology, tier int, shards []int) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		for rest := shards; len(rest) > 0; {
			owner, n := t.Owner(tier-1, rest[0]), 1
			for n < len(rest) && t.Owner(tier-1, rest[n]) == owner {
				n++
			}
			if !yield(rest[:n:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

func (j job) children() int {
	return len(slices.Collect(groups(j.topology, j.Tier, j.Shards)))
}

// cancelWait is how long a child may take to acknowledge a cancellation. Two
// frozen tiers must fit into the second within which everything is freed.
const cancelWait = 250 * time.Millisecond

// releaseWait is that second. A child that answers, and takes longer, has a hung disk or a long queue on its link.
const releaseWait = time.Second

// abandon ends the descendants of a stream whose server, of the given tier, does not answer.
func (e *Engine) abandon(t *topology.Topology, id uint64, tier int, shards []int) {
	if tier == 0 {
		return
	}
	for group := range groups(t, tier, shards) {
		for _, node := range e.route(t, tier-1, group[0]).Nodes {
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), 4*cancelWait)
				defer cancel()
				deeper := time.AfterFunc(cancelWait, func() { e.abandon(t, id, tier-1, group) })
				if feed.Abandon(ctx, e.cfg.Network, node, id) == nil {
					deeper.Stop()
				}
			}()
		}
	}
}
