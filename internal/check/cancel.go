package check

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/check/lab"
	"kestrelgrid.example/sluice/internal/check/record"
	"kestrelgrid.example/sluice/internal/check/wire"
)

// checkFreeing requires that the cluster is idle after the load, and again soon after a crowd of readers hangs up.
// The gauges count all work, so nothing else may run meanwhile.
func (c *checker) checkFreeing(ctx context.Context, r *rand.Rand) {
	leaks := c.lab.Busy(ctx, c.cfg.Patience) // writes that wait for a third replica take a while
	c.tally.Require(record.Freed, len(leaks) == 0, "%v after the load has ended: %q", c.cfg.Patience, leaks)
	if len(leaks) > 0 {
		return
	}
	q := c.generated()
	q.Start -= 365 * 24 * hour
	reading, hangUp := context.WithCancel(ctx)
	var readers sync.WaitGroup
	for _, rate := range []int{1, 1, 1 << 20, 1 << 20, 0} {
		server := pick(r, c.roots)
		readers.Go(func() { c.fetch(reading, "an endless export", server, q, rate, func(wire.Series) {}) })
	}
	lab.Sleep(ctx, time.Duration(100+r.IntN(1000))*time.Millisecond)
	working := c.lab.Busy(ctx, 0)
	hangUp()
	began := time.Now()
	if busy := c.lab.Busy(ctx, c.cfg.FreeWithin); len(working) > 0 {
		c.tally.Require(record.Freed, len(busy) == 0, "%v after a cancellation: %q", c.cfg.FreeWithin, busy)
		c.history.Info("cancellation", "working", len(working), "ms", time.Since(began).Milliseconds())
	}
	readers.Wait()
}
