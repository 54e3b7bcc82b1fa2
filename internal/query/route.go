package query

import (
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// spareServers is how many of its neighbours may stand in for a query server.
// An ancestor that cancels past a frozen server must be able to guess them.
const spareServers = 3

// A route lists the nodes that can serve an input, the default first.
type route struct {
	tier  int // 0 for a shard's replicas
	shard int // for a subtree, its first
	nodes []*topology.Node
	// self does the subtree's job as a last resort.
	self *topology.Node
}

func (e *Engine) subtreeRoute(tier, shard int) route {
	t := e.cfg.Topology
	servers, owner := t.Tier(tier), t.Owner(tier, shard)
	r := route{tier: tier, shard: shard}
	for i := range min(len(servers), 1+spareServers) {
		r.nodes = append(r.nodes, servers[(owner+i)%len(servers)])
	}
	if !slices.Contains(r.nodes, e.cfg.Self) {
		r.self = e.cfg.Self
		r.nodes = append(r.nodes, r.self)
	}
	return r
}

func (e *Engine) replicaRoute(shard, rotation int) route {
	replicas := e.cfg.Topology.Replicas(shard)
	return route{shard: shard, nodes: replicas[:]}.preferring(replicas[(shard+rotation)%len(replicas)])
}

// preferring returns r with node as its default.
func (r route) preferring(node *topology.Node) route {
	if first := slices.Index(r.nodes, node); first > 0 {
		r.nodes = slices.Concat(r.nodes[first:], r.nodes[:first])
	}
	return r
}

func (r route) String() string {
	if r.tier == 0 {
		return fmt.Sprintf("a quorum of shard %d", r.shard)
	}
	return r.nodes[0].Name + " or a spare"
}

// A rank says how promising a node is. Lower is better.
type rank int

const (
	healthy rank = iota
	// failed nodes say no at once, so trying one again costs next to nothing.
	failed
	slow
	lastResort
	// silent nodes cost a timeout.
	silent
)

// best returns the most promising node that skip allows, or nil.
func (r route) best(suspects *suspects, skip func(*topology.Node) bool) (best *topology.Node, bestRank rank) {
	for _, node := range r.nodes {
		if skip(node) {
			continue
		}
		rank := suspects.rank(node)
		if node == r.self {
			rank = lastResort
		}
		if rank == healthy {
			return node, rank
		}
		if best == nil || rank < bestRank {
			best, bestRank = node, rank
		}
	}
	return best, bestRank
}
