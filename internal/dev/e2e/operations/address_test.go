package operations

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const moved = "storage-0-a"

// readdressed returns a cluster with a sample, whose file has a new address for one replica.
func readdressed(t *testing.T) (*e2e.Cluster, e2e.Samples) {
	c, saved := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0"), e2e.Samples{{Name: "kw", Time: 1000}: 1}
	c.Save(saved)
	edited, err := topology.Load(c.TopologyFile())
	if err == nil {
		edited.Node(moved).Address = e2e.FreeAddress(t)
		err = edited.Save(c.TopologyFile())
	}
	if err != nil {
		t.Fatal(err)
	}
	return c, saved
}

func TestAReplicaChangesItsAddressWhileItsPeersRestart(t *testing.T) {
	t.Parallel()
	c, saved := readdressed(t)
	c.Stop(moved)
	for i, name := range []string{"storage-0-b", "storage-0-c", "root-0", moved} {
		if name != moved {
			c.Stop(name)
		}
		c.Start(name)
		c.AwaitReady(name)
		more := e2e.Samples{{Name: "kw", Time: int64(2000 + i)}: 2}
		c.Save(more)
		saved = saved.With(more)
	}
	c.RequireEveryPairHolds(0, saved)
}

func TestAReplicaChangesItsAddressInARollingRestart(t *testing.T) {
	t.Parallel()
	c, saved := readdressed(t)
	for i, name := range []string{moved, "storage-0-b", "storage-0-c", "root-0"} {
		c.Stop(name)
		during := e2e.Samples{{Name: "kw", Time: int64(2000 + i)}: 2}
		if name != "root-0" {
			c.Save(during)
		}
		c.Start(name)
		c.AwaitReady(name)
		c.Save(during)
		saved = saved.With(during)
	}
	c.RequireEveryPairHolds(0, saved)
}
