package treesim

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestAnOddSampleIsLeftOutBesideADeadReplicaAndOneThatIsBehind(t *testing.T) {
	const shown = "a sample that nobody wrote is shown"
	knownbug.Expect(t, shown, func(t *testing.T) {
		s := plain(20, 1, 1)
		s.data.shift(0, 7)
		s.data.applied = func(replica int) uint64 { return []uint64{9, 8, 9}[replica] }
		scenario(t, "", s, func(t *testing.T, c *cluster) {
			c.kill(c.topology.Replicas(0)[2].Name)
			if got, err := c.read(t.Context(), everything(), nil); err == nil && got.check(c.data.expect(everything()), true) != nil {
				t.Error(shown)
			}
		})
	})
}

func TestARootWhoseLeavesAreCutOffTooReadsThroughAnother(t *testing.T) {
	knownbug.Expect(t, "a quorum of shard", func(t *testing.T) {
		scenario(t, "", plain(20, 1, 2, 2), func(t *testing.T, c *cluster) {
			for _, name := range []string{"root-1", "leaf-0", "leaf-1"} {
				t.Cleanup(cutFrom(topology.Storage)(c, name))
			}
			readAllFromRoot1(t, c, func() {})
		})
	})
}
