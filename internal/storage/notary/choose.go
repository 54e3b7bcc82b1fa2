package notary

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// count is how many notaries a replica wants. It needs one to answer, so that the other may restart or be slow.
	count = 2
	// A replica that looks for notaries tries nodesPerMachine on each of maxMachines.
	maxMachines, nodesPerMachine = 6, 2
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

// candidates returns the nodes that could be a replica's notaries, by machine, the best first.
//
// The machines are those that follow the replica's own in its site, so each machine serves two others. All their replicas
// prefer the same node there, so that they share its syncs. That is the last node, which is often a spare.
func candidates(t *topology.Topology, self *topology.Node) [][]*topology.Node {
	machines := machinesIn(t, self.Rack)
	own := slices.IndexFunc(machines, func(nodes []*topology.Node) bool { return slices.ContainsFunc(nodes, self.Is) })
	if own < 0 || !IsUsedIn(t) {
		return nil
	}
	others := slices.Concat(machines[own+1:], machines[:own])
	others = others[:min(len(others), maxMachines)]
	for i, nodes := range others {
		slices.Reverse(nodes)
		others[i] = nodes[:min(len(nodes), nodesPerMachine)]
	}
	return others
}

// choose returns the best candidates that are usable, each on another machine.
func choose(machines [][]*topology.Node, isUsable func(*topology.Node) bool) (names []string) {
	for _, nodes := range machines {
		if i := slices.IndexFunc(nodes, isUsable); i >= 0 && len(names) < count {
			names = append(names, nodes[i].Name)
		}
	}
	return names
}
