package query

import (
	"iter"
	"slices"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

// spareServers is how many servers of its own site may stand in for a query server.
// An ancestor that cancels past a frozen server must be able to guess them.
const spareServers = 3

// route returns the nodes that this server asks for a subtree of the given tier, which for tier 0 is one shard.
func (e *Engine) route(t *topology.Topology, tier, shard int) hedge.Route {
	r := routeOf(e.cfg.Self, t, tier, shard)
	if tier > 0 && !slices.ContainsFunc(r.Nodes, e.cfg.Self.Is) {
		r.Self = e.cfg.Self
		r.Nodes = append(r.Nodes, r.Self)
	}
	if site := t.SiteOf(e.cfg.Self); site != "" {
		e.sortByDistance(site, r.Nodes)
	}
	return r
}

// routeOf returns the nodes that any server would ask, but for itself, and in no order of distance.
//
// With sites, the spares are the owner's neighbours, and then the site's servers of other tiers. The last two are the
// shard's owners in the other sites: beside a cut link, only one site may reach two replicas.
func routeOf(parent *topology.Node, t *topology.Topology, tier, shard int) hedge.Route {
	r := hedge.Route{Tier: tier, Shard: shard}
	if tier == 0 {
		replicas := t.Replicas(shard)
		r.Nodes = replicas[:]
		return r
	}
	add := func(tree topology.Tree, tier, upTo int) {
		servers, owner := tree.Tier(tier), tree.Owner(tier, shard)
		for i := 0; i < len(servers) && len(r.Nodes) < upTo; i++ {
			if node := servers[(owner+i)%len(servers)]; !slices.ContainsFunc(r.Nodes, node.Is) {
				r.Nodes = append(r.Nodes, node)
			}
		}
	}
	site := t.SiteOf(parent)
	tree := t.TreeIn(site)
	add(tree, tier, 1+spareServers)
	if r.HasSites = site != ""; !r.HasSites {
		return r
	}
	for other := 1; other < t.Height(); other++ {
		if tree.Tier(other)[0].Role != topology.Root {
			add(tree, other, spareServers)
		}
	}
	for _, other := range t.Sites {
		if other != site {
			add(t.TreeIn(other), tier, len(r.Nodes)+1)
		}
	}
	return r
}

// groups splits shards among the children of a server of the given tier. A leaf's children are single shards.
func groups(t topology.Tree, tier int, shards []int) iter.Seq[[]int] {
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
		return len(slices.Collect(groups(j.tree, j.Tier, j.Shards)))
	}
	for _, shard := range j.Shards {
		count += len(j.topology.Successors(shard))
	}
	return count
}
