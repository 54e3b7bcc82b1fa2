package query

import (
	"fmt"
	"testing"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// taskOrders returns the order in which a task on host reads each shard's replicas. Replica 0 is on host m0, and so on.
func taskOrders(host string) (orders [][]*topology.Node) {
	cluster := topology.New(topology.Shape{Shards: 60, Tiers: []int{1}})
	for _, node := range cluster.Nodes {
		node.Address = fmt.Sprintf("m%d:1", node.Replica)
	}
	r := &streamRun{Engine: &Engine{cfg: Config{Self: &topology.Node{Address: host + ":1"}}}, req: streamJob{topology: cluster, readAhead: readAheadMin}}
	r.req.Ancestors = []uint64{0}
	for shard := range cluster.Shards {
		orders = append(orders, r.Replicas(cluster, shard).Nodes)
	}
	return orders
}

func TestATaskTakesTheDataFromItsOwnMachine(t *testing.T) {
	for shard, order := range taskOrders("m2") {
		if order[0].Host() != "m2" {
			t.Errorf("shard %d comes from afar: %s", shard, order[0].Name)
		}
	}
}

func TestTwoReplicasShareTheLoadOfALostOne(t *testing.T) {
	heirs := map[[2]int]int{}
	for _, order := range taskOrders("elsewhere") {
		heirs[[2]int{order[0].Replica, order[2].Replica}]++
	}
	for pair, n := range heirs {
		if n != 10 {
			t.Errorf("replica %d is the spare for %d of replica %d's 20 shards", pair[1], n, pair[0])
		}
	}
}
