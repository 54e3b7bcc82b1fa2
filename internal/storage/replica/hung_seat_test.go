package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestAHungDiskIsReplacedByASpare(t *testing.T) {
	knownbug.Expect(t, "the hung replica keeps its seat", func(t *testing.T) {
		inCluster(t, func(c *cluster) {
			c.machines[C].hang()
			defer c.machines[C].faults.hung.end()
			c.save(point{"a", daysAgo(1)}.with(1))
			c.await("a pair", func() bool { return c.status(A).Fenced != "" })
			if c.pass(2*c.healAfter + time.Minute); c.holders(0)[C] == C {
				c.t.Error("the hung replica keeps its seat")
			}
		})
	})
}
