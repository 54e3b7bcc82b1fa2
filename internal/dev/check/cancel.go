package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// checkFreeing requires that the cluster is idle after the load, and again soon after a crowd of readers hangs up.
// The gauges count all work, so nothing else may run meanwhile.
func (c *checker) checkFreeing(ctx context.Context, r *rand.Rand) {
	if !c.requireIdle(ctx) {
		return
	}
	for ctx.Err() == nil {
		repaired := c.lab.Repaired(ctx)
		working, busy := c.cancelCrowd(ctx, r)
		if !c.requireIdle(ctx) {
			return
		}
		// Repair holds memory on storage nodes, without a stream. It ends soon when nothing is written.
		notRepair := func(w lab.Work) bool { return w.Role != "storage" || w.Streams != 0 }
		if len(busy) > 0 && !slices.ContainsFunc(busy, notRepair) && c.lab.Repaired(ctx) > repaired {
			c.tally.Count("cancellations tried again because of repair", 1)
			continue
		}
		if working {
			c.tally.Require(record.Freed, len(busy) == 0, "%v after a cancellation: %+v", c.cfg.FreeWithin, busy)
		}
		return
	}
}

// requireIdle is patient, since writes may still wait for a third replica.
func (c *checker) requireIdle(ctx context.Context) bool {
	leaks := c.lab.Busy(ctx, c.cfg.Patience)
	c.tally.Require(record.Freed, len(leaks) == 0, "after %v without load: %+v", c.cfg.Patience, leaks)
	return len(leaks) == 0
}

// cancelCrowd starts readers of all speeds and hangs up. It reports whether they had caused work, and who kept it too long.
func (c *checker) cancelCrowd(ctx context.Context, r *rand.Rand) (working bool, busy []lab.Work) {
	q := c.endless()
	reading, hangUp := context.WithCancel(ctx)
	var readers sync.WaitGroup
	for _, rate := range []int{1, 1, 1 << 20, 1 << 20, 0} {
		server := pick(r, c.roots)
		readers.Go(func() { c.fetch(reading, "an endless export", server, q, rate, func(wire.Series) {}) })
	}
	lab.Sleep(ctx, time.Duration(100+r.IntN(1000))*time.Millisecond)
	working = len(c.lab.Busy(ctx, 0)) > 0
	hangUp()
	began := time.Now()
	busy = c.lab.Busy(ctx, c.cfg.FreeWithin)
	c.history.Info("cancellation", "ms", time.Since(began).Milliseconds(), "busy", fmt.Sprint(busy))
	readers.Wait()
	return working, busy
}
