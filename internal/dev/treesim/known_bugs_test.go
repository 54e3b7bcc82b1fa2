package treesim

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/topology"
)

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
