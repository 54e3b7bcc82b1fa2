package query

import (
	"iter"
	"slices"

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

func (j streamJob) children() (count int) {
	if j.Tier > 1 {
		return len(slices.Collect(groups(j.topology, j.Tier, j.Shards)))
	}
	for _, shard := range j.Shards {
		count += len(j.topology.Successors(shard))
	}
	return count
}
