package cluster

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// dealToSites gives a site to each new node of a cluster on one machine, where processes stand for machines.
// Each goes to the first of the sites that have the fewest nodes of its role and tier. A shard's replicas are neighbours in the
// list, so they get one site each.
func dealToSites(sites topology.Sites, present, added []*topology.Node) {
	if len(sites) == 0 {
		return
	}
	type tierInSite struct {
		role topology.Role
		tier int
		site string
	}
	counts := map[tierInSite]int{}
	for _, n := range present {
		counts[tierInSite{n.Role, n.Tier, n.Rack}]++
	}
	for _, n := range added {
		n.Rack = slices.MinFunc(sites, func(a, b string) int {
			return counts[tierInSite{n.Role, n.Tier, a}] - counts[tierInSite{n.Role, n.Tier, b}]
		})
		counts[tierInSite{n.Role, n.Tier, n.Rack}]++
	}
}

// rackNames returns the names of a fleet's three racks, in the order in which its machines are listed. They are 1, 2 and
// 3, unless the sites have other names. So --sites 2,1,3 only changes the order of leading, and renames no rack.
func rackNames(sites topology.Sites) []string {
	numbers := []string{"1", "2", "3"}
	if len(sites) == 0 || slices.Equal(slices.Sorted(slices.Values(sites)), numbers) {
		return numbers
	}
	return sites
}
