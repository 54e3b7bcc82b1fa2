package notary

import (
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// threeSites returns a topology with so many machines in each site, and so many storage nodes on each machine.
func threeSites(machines, nodes int) *topology.Topology {
	t := topology.New(topology.Shape{Shards: machines * nodes, Tiers: []int{3}})
	t.Sites, t.Notaries = topology.Sites{"x", "y", "z"}, true
	for _, n := range t.Nodes {
		n.Rack = t.Sites[n.Replica]
		n.Address = fmt.Sprintf("%s%d:9400", n.Rack, max(n.Shard, 0)%machines)
	}
	return t
}

func TestASearchTriesEveryNodeOnTheOtherMachinesOfItsSite(t *testing.T) {
	for _, shape := range [][2]int{{2, 1}, {3, 6}, {9, 3}, {8, 100}, {40, 2}} {
		cluster := threeSites(shape[0], shape[1])
		self := cluster.Replicas(cluster.Shards - 1)[1]
		var s search
		var tried []*topology.Node
		for !s.hasSwept {
			turn := s.nextTurn(otherMachines(cluster, self))
			if tried = append(tried, turn...); len(turn) > probedAtOnce {
				t.Fatalf("%v: one turn has %d nodes", shape, len(turn))
			}
		}
		for _, n := range cluster.Nodes {
			isCandidate := n.Role == topology.Storage && n.Rack == self.Rack && n.Host() != self.Host()
			if slices.Contains(tried, n) != isCandidate {
				t.Errorf("%v: that %s on %s is tried is %v", shape, n.Name, n.Host(), !isCandidate)
			}
		}
	}
}

// The spares are the last nodes of each machine, and may all be off.
func TestTheFirstTurnOfASearchTriesBothEndsOfEachMachine(t *testing.T) {
	cluster := threeSites(8, 100)
	turn := new(search).nextTurn(otherMachines(cluster, cluster.Replicas(0)[0]))
	for machine := 1; machine < 8; machine++ {
		nodes := cluster.StorageOn(fmt.Sprint("x", machine))
		if !slices.Contains(turn, nodes[0]) || !slices.Contains(turn, nodes[len(nodes)-1]) {
			t.Errorf("it lacks the first or the last node of machine %d", machine)
		}
	}
}
