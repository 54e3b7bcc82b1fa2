package heal

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
)

const (
	// Machines of one rack that fall silent together are likely to return together, so they get rackPatience times as long.
	rackPatience = 8
	// It is a storm if more than one machine in stormShare is silent, and more than one.
	stormShare = 20
)

// An outage describes the machines that are silent while their replicas are fenced, and decides how long healing waits
// for each. One silent machine has probably died. Several in a rack have probably lost their power or their switch.
// Still more are a storm, in which nothing is replaced: only an operator can tell a partition from a disaster.
//
// With sites, storms are counted in each site by itself, since each has its own spares. A dark site then delays no
// healing in the others.
type outage struct {
	scene Scene
	// silentInRack counts the silent machines of each rack, and silent and machines those of each storm area.
	silentInRack, silent, machines map[string]int
}

// outageOf returns the outage of the machines that hold some fenced replicas.
func (s Scene) outageOf(fenced []*topology.Node) outage {
	o := outage{s, map[string]int{}, map[string]int{}, map[string]int{}}
	for _, n := range onePerMachine(fenced, s.isUnexplained) {
		o.silentInRack[n.Rack]++
		o.silent[o.stormArea(n)]++
	}
	for _, n := range onePerMachine(s.Topology.Nodes, func(n *topology.Node) bool { return n.Role == topology.Storage }) {
		o.machines[o.stormArea(n)]++
	}
	return o
}

// isUnexplained reports whether a node is silent, and no operator has accounted for that. In a site, a drain accounts
// only for the machines that it names, and so does not end the storm for the others.
func (s Scene) isUnexplained(n *topology.Node) bool {
	return s.Seen[n.Name].SilentFor > 0 && !s.isHeld(n) && !s.isLost(n) && (!s.isDrained(n) || len(s.Topology.Sites) > 0)
}

func (s Scene) isLost(n *topology.Node) bool { return slices.Contains(s.Map.Lost, n.Host()) }

// stormArea names the machines among which a node's is counted: its site, or "" for the whole of a cluster without sites.
func (o outage) stormArea(n *topology.Node) string { return o.scene.Topology.Sites.Of(n) }

// isOverdue reports whether a fenced replica has been silent for so long that it is to be replaced.
func (o outage) isOverdue(n *topology.Node) bool {
	s, area := o.scene, o.stormArea(n)
	silentFor := s.Seen[n.Name].SilentFor
	switch {
	case s.isHeld(n) || silentFor == 0:
		return false
	case s.isLost(n):
		return true
	case o.silent[area] > max(1, o.machines[area]/stormShare):
		return false
	default:
		return silentFor >= o.patience(n)
	}
}

func (o outage) patience(n *topology.Node) time.Duration {
	if n.Rack != "" && o.silentInRack[n.Rack] > 1 {
		return rackPatience * o.scene.healAfter()
	}
	return o.scene.healAfter()
}

// onePerMachine returns, for each machine, the first of its nodes that passes.
func onePerMachine(nodes []*topology.Node, passes func(*topology.Node) bool) (first []*topology.Node) {
	isTaken := map[string]bool{}
	for _, n := range nodes {
		if host := n.Host(); !isTaken[host] && passes(n) {
			isTaken[host], first = true, append(first, n)
		}
	}
	return first
}

// stillLost returns the map's lost machines, without those on which any node has answered since, or that have been removed.
func (s Scene) stillLost() []string {
	isSilent := map[string]bool{}
	for _, n := range onLostMachines(s.Topology, s.Map) {
		soFar, isKnown := isSilent[n.Host()]
		isSilent[n.Host()] = (soFar || !isKnown) && s.Seen[n.Name].SilentFor > 0
	}
	return slices.DeleteFunc(slices.Clone(s.Map.Lost), func(host string) bool {
		return !isSilent[host]
	})
}

// onLostMachines returns the storage nodes of the map's lost machines.
func onLostMachines(t *topology.Topology, m *clustermap.Map) []*topology.Node {
	if len(m.Lost) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(n *topology.Node) bool {
		return n.Role != topology.Storage || !slices.Contains(m.Lost, n.Host())
	})
}
