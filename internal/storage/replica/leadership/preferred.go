package leadership

import (
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// Preferred returns the replica that should lead a shard, so that each machine leads about a third of the shards
// that it has a replica of. Every node works out the same from the topology. With one shard there is no preference.
func Preferred(t *topology.Topology, shard int) int {
	if t.Shards == 1 {
		return raft.None
	}
	// A machine earns a point for each of its replicas, and pays three for each lead. The richest leads.
	points := map[string]int{}
	for current := 0; ; current++ {
		var hosts [raft.Size]string
		for replica, node := range t.Replicas(current) {
			hosts[replica] = node.Host()
			points[hosts[replica]]++
		}
		best := current % raft.Size
		for _, replica := range raft.Peers(best) {
			if points[hosts[replica]] > points[hosts[best]] {
				best = replica
			}
		}
		if current == shard {
			return best
		}
		points[hosts[best]] -= raft.Size
	}
}
