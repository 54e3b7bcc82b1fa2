package status

import (
	"strings"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

// newClusterInSites deals the nodes of each tier to the sites 0, 1 and 2 in turn. Calls between two sites hang if isCut.
func newClusterInSites(isCut func(a, b int) bool) *fakeCluster {
	c := newFakeCluster(12, 6, 3, 3)
	sites := map[string]int{}
	for i, n := range c.services["root-0"].cfg.Topology.Snapshot().Nodes {
		sites[n.Name] = i % 3
	}
	c.isCut = func(from, to *topology.Node) bool { return isCut(sites[from.Name], sites[to.Name]) }
	return c
}

func TestACutLinkHidesNoNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for sum := 1; sum <= 3; sum++ {
			c := newClusterInSites(func(a, b int) bool { return a != b && a+b == sum })
			c.dead["storage-4-a"] = true
			for _, root := range []string{"root-0", "root-1", "root-2"} {
				cluster := c.services[root].Gather(t.Context())
				for _, n := range cluster.Nodes {
					if (n.State == Ready) == c.dead[n.Name] {
						t.Errorf("%s says that %s is %s", root, n.Name, n.Describe())
					}
				}
				if err := cluster.Check(); err != nil || cluster.Remedy != "" {
					t.Errorf("%s finds %v, and advises %q", root, err, cluster.Remedy)
				}
			}
		}
	})
}

func TestARootThatIsCutOffSuggestsNoOverride(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterInSites(func(a, b int) bool { return a != b })
		c.view.Lack = &register.QuorumError{Absent: []string{"storage-0-b", "storage-0-c"}}
		if remedy := c.services["root-0"].Gather(t.Context()).Remedy; strings.Contains(remedy, "override") || !strings.Contains(remedy, "cut off") {
			t.Errorf("it advises %q", remedy)
		}
	})
}

func TestOnlyAShardWithoutAQuorumIsToldOfOverrides(t *testing.T) {
	const reason = "waits for storage-0-a (no answer); if that is gone for good, see `sluice override`"
	for _, isDead := range []bool{false, true} {
		c := newFakeCluster(1, 1, 1)
		c.reports["storage-0-b"], c.dead["storage-0-a"] = Report{Node: Node{State: CatchingUp, Reason: reason, IsBlocked: true}}, isDead
		waits := strings.Join(c.services["root-0"].Gather(t.Context()).Degraded[0].WaitsFor, "\n")
		if !strings.Contains(waits, "waits for storage-0-a (no answer)") || strings.Contains(waits, "override") != isDead {
			t.Errorf("storage-0-a is dead: %t; the shard waits for %q", isDead, waits)
		}
	}
}
