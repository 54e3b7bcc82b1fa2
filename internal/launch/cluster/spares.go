package cluster

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
)

// spareShare is the part of a fleet's replicas for which it gets spares, at least.
const spareShare = 50

// DefaultSpares returns how many spares can replace any one machine of the fleet, or 0 if it has too few machines.
// They can do so within its rack, or the shards would then not outlast another rack's loss. That takes two machines in
// each rack, and with only two a spare for each replica. A machine that is alone in its site cannot be replaced.
func (f Fleet) DefaultSpares(spec Spec) int {
	replicas := spec.Shards * topology.Replicas
	if len(f.Hosts) <= topology.Replicas {
		return 0
	}
	keepsRacks := !f.HasLoneMachine()
	for spec.Spares = (replicas + spareShare - 1) / spareShare; spec.Spares <= 2*replicas+len(f.Hosts); spec.Spares += 1 + spec.Spares/20 {
		t, err := f.Plan(spec)
		if err != nil {
			return 0 // the caller's own plan fails too
		}
		spares := t.Spares()
		isAtRisk := func(host string) bool {
			lost := slices.DeleteFunc(t.StorageOn(host), (*topology.Node).IsSpare)
			if len(lost) == 0 || len(t.Sites) > 0 && isAloneInRack(t, lost[0]) {
				return false
			}
			left := slices.DeleteFunc(slices.Clone(spares), func(n *topology.Node) bool {
				return n.Host() == host || keepsRacks && n.Rack != lost[0].Rack
			})
			return heal.Irreplaceable(t, lost, left) != nil
		}
		if !slices.ContainsFunc(f.Hosts, isAtRisk) {
			return spec.Spares
		}
	}
	return 0
}

func isAloneInRack(t *topology.Topology, n *topology.Node) bool {
	return !slices.ContainsFunc(t.Nodes, func(other *topology.Node) bool {
		return other.Role == topology.Storage && other.Rack == n.Rack && other.Host() != n.Host()
	})
}
