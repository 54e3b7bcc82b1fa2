package topology

import "slices"

// Racks is the number of racks from which `sluice topology` takes a fleet's machines in turn.
const Racks = Replicas

// BetterHosts returns the machines to one of which a replica should move, if it shares a rack with a peer.
//
// The file names no racks, so this knows one case only. Earlier releases dealt all nodes to the machines in turn, as
// --no-racks still does. Where that turn wraps within a shard, it may come to a rack for the second time.
func (t *Topology) BetterHosts(replica *Node) (better []string) {
	hosts := t.dealtHosts()
	first := slices.Index(hosts, t.Replicas(replica.Shard)[0].Host())
	var holder [Racks]*Node // the shard's first replica in each
	shares := false
	for i, peer := range t.Replicas(replica.Shard) {
		at := slices.Index(hosts, peer.Host())
		if len(hosts) < Racks || at != (first+i)%len(hosts) {
			return nil
		}
		if holder[at%Racks] == nil {
			holder[at%Racks] = peer
		} else if peer == replica {
			shares = true
		}
	}
	for i, host := range hosts {
		if shares && holder[i%Racks] == nil {
			better = append(better, host)
		}
	}
	return better
}

// dealtHosts returns the machines in the order of their first nodes, but for those that run only roots.
func (t *Topology) dealtHosts() (hosts []string) {
	pending := make(map[string]bool)
	for _, n := range t.Nodes {
		pending[n.Host()] = pending[n.Host()] || n.Role != Root
	}
	for _, n := range t.Nodes {
		if host := n.Host(); pending[host] {
			hosts, pending[host] = append(hosts, host), false
		}
	}
	return hosts
}
