package treesim

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// The memory that a slow replica lacks may be held by the query's own spares.
func TestARefusalAfterARaceDoesNotEndANewQuery(t *testing.T) {
	for _, full := range []string{"storage-0-a", "storage-0-b", "storage-0-c"} {
		scenario(t, full, plain(100, 1, 1), func(t *testing.T, c *cluster) {
			c.mustRead(everything(), nil) // which opens the links
			ledger := c.process(full).ledger
			held, err := ledger.Reserve(flow.Large, ledger.Free(flow.Large))
			if err != nil {
				t.Fatal(err)
			}
			defer held.Release()
			for _, replica := range c.topology.Replicas(0) {
				silence := 2 * time.Second
				if replica.Name == full {
					silence = time.Second
				}
				time.AfterFunc(silence, freeze(c, replica.Name))
			}
			c.mustRead(everything(), nil)
			if races := c.process("root-0").engine.Stats().Races; races == 0 {
				t.Error("no spare was tried")
			}
		})
	}
}
