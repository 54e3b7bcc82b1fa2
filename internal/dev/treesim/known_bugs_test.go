package treesim

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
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
