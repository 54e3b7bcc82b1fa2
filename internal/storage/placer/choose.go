package placer

import (
	"cmp"
	"slices"
	"strconv"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
)

// maxPlacers can lose a rack of three, and then still outlast an old disk.
const maxPlacers = 6

// choose returns who should keep the map, in order, given who does and who can be used. With sites, see siteChoice.
//
// No two share a machine. An even number is best: four serve with one away and one old disk, also after a power cut,
// and five do no more. A cluster with only three machines for storage gets its fourth from a root on another, which has
// no disk. If there is none, its placers become a pair while one is away, as a shard's voters do.
func choose(t *topology.Topology, current []string, isUsable func(name string) bool) []string {
	s := newSpread(t, current)
	s.add(maxPlacers, func(n *topology.Node) bool { return n.Role == topology.Storage && isUsable(n.Name) })
	switch len(s.chosen) {
	case maxPlacers:
	case 4, 5:
		s.chosen = s.chosen[:4]
	case 2, 3:
		disks := s.chosen
		// A spare that cannot be used is not awaited: it may have been drained or replaced.
		isCurrent := func(n *topology.Node) bool { return slices.Contains(current, n.Name) && !n.IsSpare() }
		s.add(len(disks)+1, func(n *topology.Node) bool { return n.Role == topology.Root && isUsable(n.Name) })
		if len(s.chosen) > 2 { // those may as well go on counting the one that is away
			s.add(4, func(n *topology.Node) bool {
				return isCurrent(n) && (n.Role == topology.Storage || len(s.chosen) == len(disks))
			})
		}
		if len(s.chosen) < 4 { // the disks alone must suffice after a power cut
			s.chosen = disks
		}
	default:
		return current
	}
	var names []string
	for _, n := range t.Nodes {
		if slices.ContainsFunc(s.chosen, n.Is) {
			names = append(names, n.Name)
		}
	}
	slices.SortStableFunc(names, func(a, b string) int {
		return compareTrue(t.Node(a).Role == topology.Storage, t.Node(b).Role == topology.Storage)
	})
	return names
}

// HasThreeMachines reports whether no fourth could keep the map. That then cannot outlast two faults in turn.
func HasThreeMachines(t *topology.Topology) bool {
	s, machines, removed := newSpread(t, nil), map[string]bool{}, removedHosts(t, t.Layout())
	return !slices.ContainsFunc(t.Nodes, func(n *topology.Node) bool {
		if n.Role == topology.Storage || n.Role == topology.Root && !removed[n.Host()] {
			machines[s.machine(n)] = true
		}
		return len(machines) > topology.Replicas
	})
}

// removedHosts returns the machines that an operator has removed. Query servers of the first file are still listed on them.
func removedHosts(t *topology.Topology, l topology.Layout) map[string]bool {
	added, hosts := map[string]*topology.Node{}, map[string]bool{}
	for _, n := range l.Added {
		added[n.Name] = n
	}
	for _, name := range l.Removed {
		if n := cmp.Or(t.File().Node(name), added[name]); n != nil {
			hosts[n.Host()] = true
		}
	}
	return hosts
}

// bars reports whether an operator has taken a node out of use, so that it may not keep the map.
func bars(m *clustermap.Map, t *topology.Topology, n *topology.Node) bool {
	return slices.Contains(m.Drained, n.Name) || n.Role == topology.Root && removedHosts(t, m.Layout)[n.Host()]
}

// vacatedHosts returns the machines that an operator may switch off: those that are removed, and those whose storage
// nodes are all drained.
func vacatedHosts(m *clustermap.Map, t *topology.Topology) map[string]bool {
	hosts := removedHosts(t, m.Layout)
	for _, name := range m.Drained {
		if n := t.Node(name); n != nil {
			hosts[n.Host()] = true
		}
	}
	for _, n := range t.Nodes {
		if n.Role == topology.Storage && len(hosts) > 0 && hosts[n.Host()] && !slices.Contains(m.Drained, n.Name) {
			delete(hosts, n.Host())
		}
	}
	return hosts
}

// neighbours returns all nodes on the machines of those that are named.
func neighbours(t *topology.Topology, names []string) (all []string) {
	s, machines := newSpread(t, nil), map[string]bool{}
	for _, name := range names {
		machines[s.machine(t.Node(name))] = true
	}
	for _, n := range t.Nodes {
		if machines[s.machine(n)] {
			all = append(all, n.Name)
		}
	}
	return all
}

// A spread is a choice of nodes that fail apart.
type spread struct {
	t       *topology.Topology
	current []string
	// isLocal says that all storage is on one host. Its processes then stand for machines, and their seats for racks.
	isLocal bool
	chosen  []*topology.Node
}

func newSpread(t *topology.Topology, current []string) *spread {
	host := t.Replicas(0)[0].Host()
	isElsewhere := func(n *topology.Node) bool { return n.Role == topology.Storage && n.Host() != host }
	return &spread{t: t, current: current, isLocal: !slices.ContainsFunc(t.Nodes, isElsewhere)}
}

func (s *spread) machine(n *topology.Node) string {
	if s.isLocal {
		return n.Name
	}
	return n.Host()
}

func rack(n *topology.Node) string { return cmp.Or(n.Rack, strconv.Itoa(n.Replica)) }

// add chooses among the nodes that are eligible, until there are so many.
// It spreads them over racks, takes them from as few shards as it can, and moves none needlessly.
// Every shard may have a fault at once, and two whole shards then still leave a quorum.
func (s *spread) add(total int, isEligible func(*topology.Node) bool) {
	for len(s.chosen) < total {
		machines, racks, shards := map[string]bool{}, map[string]int{}, map[int]int{}
		for _, n := range s.chosen {
			machines[s.machine(n)] = true
			racks[rack(n)]++
			shards[n.Shard]++
		}
		left := slices.DeleteFunc(slices.Clone(s.t.Nodes), func(n *topology.Node) bool { return machines[s.machine(n)] || !isEligible(n) })
		if len(left) == 0 {
			return
		}
		s.chosen = append(slices.Clip(s.chosen), slices.MinFunc(left, func(a, b *topology.Node) int {
			return cmp.Or(cmp.Compare(racks[rack(a)], racks[rack(b)]), cmp.Compare(shards[b.Shard], shards[a.Shard]),
				compareTrue(slices.Contains(s.current, a.Name), slices.Contains(s.current, b.Name)))
		}))
	}
}

// compareTrue puts true first.
func compareTrue(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return 1
	}
}
