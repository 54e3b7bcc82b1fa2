package notary

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// count is how many notaries a replica wants. It needs one to answer, so that the other may restart or be slow.
	count = 2
	// probedAtOnce is how many candidates a replica tries in one turn of a search.
	probedAtOnce = 16
)

// IsUsedIn reports whether the replicas of a cluster have notaries. They must be turned on, and each site must have two
// machines. With fewer, the map could not outlast the blackout either.
func IsUsedIn(t *topology.Topology) bool {
	return t.Notaries && len(t.Sites) > 0 && !slices.ContainsFunc(t.Sites, func(site string) bool { return len(machinesIn(t, site)) < 2 })
}

// machinesIn returns the storage nodes of each of a site's machines. In a trial on one host, each process stands for a machine.
func machinesIn(t *topology.Topology, site string) (machines [][]*topology.Node) {
	places, isLocal := map[string]int{}, t.IsLocal()
	for _, n := range t.Nodes {
		if n.Role != topology.Storage || n.Rack != site {
			continue
		}
		machine := n.Host()
		if isLocal {
			machine = n.Name
		}
		if _, ok := places[machine]; !ok {
			places[machine], machines = len(machines), append(machines, nil)
		}
		machines[places[machine]] = append(machines[places[machine]], n)
	}
	return machines
}

// otherMachines returns the storage nodes that could be a replica's notaries, by machine, the best first.
//
// The machines begin with those that follow the replica's own in its site, so each machine usually serves two others. All
// their replicas prefer the same node there, so that they share its syncs. That is the last node, which is often a spare.
// The next is the first node, which seldom is one, since spares may all be switched off.
func otherMachines(t *topology.Topology, self *topology.Node) [][]*topology.Node {
	machines := machinesIn(t, self.Rack)
	own := slices.IndexFunc(machines, func(nodes []*topology.Node) bool { return slices.ContainsFunc(nodes, self.Is) })
	if own < 0 || !IsUsedIn(t) {
		return nil
	}
	others := slices.Concat(machines[own+1:], machines[:own])
	for i, nodes := range others {
		last := len(nodes) - 1
		others[i] = slices.Concat(nodes[last:], nodes[:last])
	}
	return others
}

// choose returns the best of the nodes that are usable, each on another machine, and at most so many.
func choose(machines [][]*topology.Node, wanted int, isUsable func(*topology.Node) bool) (names []string) {
	for _, nodes := range machines {
		if i := slices.IndexFunc(nodes, isUsable); i >= 0 && len(names) < wanted {
			names = append(names, nodes[i].Name)
		}
	}
	return names
}

// A search goes through all the candidates of a site, a few in each turn. A site may have hundreds, and as many replicas
// that search. The zero search begins with the best.
type search struct {
	// tried is how many candidates the turns of this sweep have had.
	tried int
	// hasSwept says that every candidate has been tried.
	hasSwept bool
}

// nextTurn returns the candidates to try now. It takes one node of each machine before a second of any.
func (s *search) nextTurn(machines [][]*topology.Node) []*topology.Node {
	var all []*topology.Node
	for rank, before := 0, -1; len(all) > before; rank++ {
		before = len(all)
		for _, nodes := range machines {
			if rank < len(nodes) {
				all = append(all, nodes[rank])
			}
		}
	}
	first, end := min(s.tried, len(all)), min(s.tried+probedAtOnce, len(all))
	if s.tried = end; end == len(all) {
		*s = search{hasSwept: true}
	}
	return all[first:end]
}
