package status

import (
	"testing"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A third leaf has been added, and some servers have yet to be restarted.
func TestNodesThatNoServerTakesForItsChildrenAreAskedDirectly(t *testing.T) {
	earlier := topology.New(topology.Shape{Shards: 4, Tiers: []int{2, 1}})
	for _, stale := range [][]string{{"root-0"}, {"leaf-0"}, {"leaf-1"}, {"root-0", "leaf-0"}, {"leaf-0", "leaf-1"}} {
		c := newFakeCluster(4, 3, 1)
		for _, name := range stale {
			c.services[name].cfg.Topology, c.services[name].cfg.Self = topology.Hold(earlier), earlier.Node(name)
		}
		for _, n := range c.services["root-0"].Gather(t.Context()).Nodes {
			if n.State != Ready {
				t.Errorf("with %v not restarted: %+v", stale, n)
			}
		}
	}
}
