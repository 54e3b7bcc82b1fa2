package leadership

import (
	"fmt"
	"testing"

	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestEachMachineLeadsItsShare(t *testing.T) {
	const shards = 300
	for _, hosts := range []int{1, 3, 6, 8, 9, 40} {
		cluster := topology.New(topology.Shape{Shards: shards, Tiers: []int{1}})
		held, led := map[string]int{}, map[string]int{}
		for i := range shards * topology.Replicas { // dealt in turn
			node := cluster.Replicas(i / topology.Replicas)[i%topology.Replicas]
			node.Address = fmt.Sprintf("host%d:%d", i%hosts, 1000+i)
			held[node.Host()]++
		}
		for shard := range shards {
			led[cluster.Replicas(shard)[Preferred(cluster, shard)].Host()]++
		}
		for host, replicas := range held {
			if excess := led[host] - replicas/topology.Replicas; excess < -1 || excess > 1 {
				t.Errorf("of %d hosts, %s has %d replicas and leads %d", hosts, host, replicas, led[host])
			}
		}
	}
}
