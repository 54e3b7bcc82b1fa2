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
			if len(lost) == 0 || len(t.Sites) > 0 && f.isAloneInSite(host, t.Sites) {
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

// isAloneInSite goes by the fleet's machines, since a small cluster leaves some of them without storage unless it has spares.
func (f Fleet) isAloneInSite(host string, sites topology.Sites) bool {
	siteOf := f.racksByHost(sites)
	return !slices.ContainsFunc(f.Hosts, func(other string) bool { return other != host && siteOf[other] == siteOf[host] })
}
