package e2e

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/launch/ports"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// FreeAddress returns a loopback address for another program, which nothing else takes until the test ends.
func FreeAddress(t testing.TB) string {
	t.Helper()
	var guard ports.Guard
	t.Cleanup(guard.Release)
	addresses, err := guard.Claim(1)
	if err != nil {
		t.Fatal(err)
	}
	return addresses[0]
}

// keepPorts stops other tests' clusters, of any release, from taking this one's ports while all its nodes are down.
func (c *Cluster) keepPorts() {
	c.t.Helper()
	t, err := topology.Load(c.TopologyFile())
	if err != nil {
		return // some tests spoil the file
	}
	var addresses []string
	for _, n := range t.Nodes {
		addresses = append(addresses, n.Address)
	}
	// Another claim may be looking at the block. If the guard is away for longer, it is this test's own, for a copy.
	for deadline := time.Now().Add(5 * time.Second); !c.guard.Keep(addresses) && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
}
