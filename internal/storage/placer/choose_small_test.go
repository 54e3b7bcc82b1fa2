package placer

import (
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// With disks of two shards, one empty disk in each would leave the map only one.
func TestOnThreeMachinesOneShardKeepsTheMap(t *testing.T) {
	cluster := topology.New(topology.Shape{Shards: 4, Tiers: []int{1}})
	for i, n := range cluster.Nodes {
		n.Address = fmt.Sprintf("db%d:%d", n.Replica, 9400+i)
	}
	want := founders(cluster)
	for _, current := range [][]string{want, {"storage-0-a", "storage-0-b"}, {"storage-0-a", "storage-1-b", "storage-2-c"}} {
		if got := choose(cluster, current, func(string) bool { return true }); !slices.Equal(got, want) {
			t.Errorf("the map moves from %v to %v, want %v", current, got, want)
		}
	}
}
