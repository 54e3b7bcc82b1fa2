package replica

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/heal"
)

// The leader crashes before the map has heard that G votes. The drain is undone, so the map takes G for a spare, and
// G's disk is emptied. The leader cannot recover without G, and G takes no seat that the map does not give it.
func TestAFollowerTellsTheMapOfANewVoterThatHasLostItsDisk(t *testing.T) {
	inCluster(t, func(c *cluster) {
		letCopy := c.impose(true, func(r route) bool { return r.method == wire.Snapshot })
		c.must(c.give(heal.Drain, C))
		c.awaitMoves("a learner", func() bool { return c.seatOf(G).Shard == 0 })
		restoreMap := c.impose(false, func(r route) bool { return r.method == "map.prepare" })
		letCopy()
		c.awaitReady(A, B, G)
		leader := slices.IndexFunc(c.machines, func(m *machine) bool { return m.node.Name == c.status(A).Leader })
		c.crash(leader, G)
		restoreMap()
		c.awaitMoves("cancelled", func() bool { return c.give(heal.Undrain, C) == nil && c.layouts[0].Snapshot().Learner(0) == nil })
		c.wipe(G)
		c.start(leader, G)
		c.awaitHolders(A, B, G)
	})
}
