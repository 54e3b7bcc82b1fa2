package replica

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/heal"
)

// The leader crashes before the map has heard that G votes. The drain is undone, so the map takes G for a spare, and
// G's disk is emptied. The leader cannot recover without G, and G takes no seat that the map does not give it.
func TestAFollowerTellsTheMapOfANewVoterThatHasLostItsDisk(t *testing.T) {
	long.Only(t)
	loseAnUnreportedVoter(t, func(leader int) []int { return []int{leader, G} })
}

// Here the follower restarts too. A replica that has not recovered reports no roster.
func TestAShardThatRestartsFindsANewVoterThatHasLostItsDisk(t *testing.T) {
	long.Only(t)
	knownbug.Expect(t, "never whole", func(t *testing.T) {
		loseAnUnreportedVoter(t, func(int) []int { return []int{A, B, G} })
	})
}

func loseAnUnreportedVoter(t *testing.T, restarted func(leader int) []int) {
	inCluster(t, func(c *cluster) {
		letCopy := c.impose(true, func(r route) bool { return r.method == wire.Snapshot })
		c.must(c.give(heal.Drain, C))
		c.awaitMoves("a learner", func() bool { return c.seatOf(G).Shard == 0 })
		restoreMap := c.impose(false, func(r route) bool { return r.method == "map.prepare" })
		letCopy()
		c.awaitReady(A, B, G)
		leader := slices.IndexFunc(c.machines, func(m *machine) bool { return m.node.Name == c.status(A).Leader })
		c.crash(restarted(leader)...)
		restoreMap()
		c.start(A, B)
		c.awaitMoves("cancelled", func() bool { return c.give(heal.Undrain, C) == nil && c.layouts[0].Snapshot().Learner(0) == nil })
		c.wipe(G)
		c.start(G)
		c.awaitHolders(A, B, G)
	})
}
