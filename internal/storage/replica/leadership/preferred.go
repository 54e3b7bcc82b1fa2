package leadership

import (
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// With sites, the lead belongs to the first site that is up. Senders write there, so a sample crosses to each other site
// only once, as part of a log entry, and a write waits for one round trip to the nearest of them.

func (m *Machine) hasSites() bool { return m.shard.Ranks != [raft.Size]int{} }

// distance returns how much of a round trip to a peer is no sign of trouble.
func (m *Machine) distance() time.Duration {
	if m.hasSites() {
		return farthestSite
	}
	return 0
}

// choosePreferred decides who should lead now. With sites that is the best ranked replica that could.
func (m *Machine) choosePreferred() {
	chosen := m.Preferred
	if m.hasSites() {
		chosen = m.Self
		for _, peer := range raft.Peers(m.Self) {
			// After a blackout, a peer that is still recovering is about to be there.
			isStarting := !m.election.hadLeader && m.peer(peer).Reachable && peer != m.shard.Excluded
			if (isStarting || m.couldLead(peer) && m.reaches(peer)) && m.shard.Ranks[peer] < m.shard.Ranks[chosen] {
				chosen = peer
			}
		}
	}
	if chosen != m.preferred {
		m.preferred, m.handOver.returnAt = chosen, time.Time{}
	}
}

// Preferred returns the replica that should lead a shard without sites, so that each machine leads about a third of the shards
// that it has a replica of. Every node works out the same from the topology file. With one shard there is no preference.
// A shard that was split off has its topology.FirstChoice, and its seats were given out accordingly.
func Preferred(t *topology.Topology, shard int) int {
	switch {
	case shard >= t.FirstShards():
		return topology.FirstChoice(shard)
	case t.FirstShards() == 1:
		return raft.None
	default:
		return preferInTurn(t.File(), shard, map[string]int{})
	}
}

// Earnings returns the credit that a replica brings its machine.
func Earnings(leads bool) int {
	if leads {
		return 1 - raft.Size
	}
	return 1
}

// preferInTurn gives the lead of each shard up to the last to the machine with the most credit, and returns the last choice.
func preferInTurn(file *topology.Topology, last int, credit map[string]int) (best int) {
	for shard := range last + 1 {
		replicas := file.Replicas(shard)
		best = topology.FirstChoice(shard)
		for _, replica := range raft.Peers(best) {
			if credit[replicas[replica].Host()] > credit[replicas[best].Host()] {
				best = replica
			}
		}
		for replica, node := range replicas {
			credit[node.Host()] += Earnings(replica == best)
		}
	}
	return best
}

// Credit returns that of each host, from all shards that have nodes.
func Credit(t *topology.Topology) map[string]int {
	credit := map[string]int{}
	preferInTurn(t.File(), t.FirstShards()-1, credit)
	for _, n := range t.Nodes {
		if n.Shard >= t.FirstShards() {
			credit[n.Host()] += Earnings(n.Replica == topology.FirstChoice(n.Shard))
		}
	}
	return credit
}
