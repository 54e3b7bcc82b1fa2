package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
)

func TestASpareThatHasASeatIsNotReady(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.replace(C)
		c.wipe(G)
		c.start(G)
		time.Sleep(time.Minute) // in which it does not take the seat
		for i, isReady := range map[int]bool{C: true, G: false} {
			if tenant := c.machines[i].tenancy.tenant; !tenant.HasAsked() || (tenant.Awaits() == "") != isReady {
				c.t.Errorf("%s says %q", letter(i), tenant.Awaits())
			}
		}
	})
}
