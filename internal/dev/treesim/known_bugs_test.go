package treesim

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
)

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
