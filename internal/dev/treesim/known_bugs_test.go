package treesim

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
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

func TestACancelledQueryIsFreedPastItsFrozenRoot(t *testing.T) {
	const kept = "storage nodes keep the scans"
	knownbug.Expect(t, kept, func(t *testing.T) {
		s, r := plain(0, 1, 1, 1), rand.New(rand.NewPCG(1, 1))
		for i := range 500 {
			s.data.add(heavySeries(r, i, 1, 16<<10), nil)
		}
		scenario(t, "", s, func(t *testing.T, c *cluster) {
			result, err := c.process("root-0").engine.Open(t.Context(), everything(), query.Client{})
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
			defer freeze(c, "root-0")()
			go result.Close()
			if time.Sleep(time.Second); len(c.busy(topology.Storage)) > 0 {
				t.Error(kept)
			}
		})
	})
}
