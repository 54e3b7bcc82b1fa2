package check

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// checkFreeing requires that the cluster is idle after the load, and again soon after a crowd of readers hangs up.
// The gauges count all work, so nothing else may run meanwhile.
func (c *checker) checkFreeing(ctx context.Context, r *rand.Rand) {
	c.lab.AwaitNoRepair(ctx, c.cfg.Patience)
	if !c.requireIdle(ctx) || !c.generates() { // only generated series make an export endless
		return
	}
	if working, busy := c.cancelCrowd(ctx, r); c.requireIdle(ctx) && working {
		c.tally.Require(record.Freed, len(busy) == 0, "%v after a cancellation: %+v", c.cfg.FreeWithin, busy)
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
	reading, hangUp := context.WithCancel(ctx)
	var readers sync.WaitGroup
	for _, rate := range []int{1, 1, 1 << 20, 1 << 20, 0} {
		server := pick(r, c.roots)
		readers.Go(func() { c.fetch(reading, "an endless export", server, c.endless(), rate, func(wire.Series) {}) })
	}
	for range 2 {
		server, q, exported := pick(r, c.roots), c.endlessQuery(r), r.IntN(2) == 0
		readers.Go(func() { c.runUntilCancelled(reading, server, q, exported) })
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

// endlessQuery returns a query that reads a year of all generated series, and has little to send meanwhile.
func (c *checker) endlessQuery(r *rand.Rand) wire.Query {
	q := c.endless()
	q.PromQL = fmt.Sprintf(pick(r, costlyQueries()), wire.Selector{wire.Is("source", "synthetic")})
	q.Match, q.Step = nil, pick(r, []int64{hour, 24 * hour})
	return q
}

// runUntilCancelled counts whether a query was still under way when its client hung up.
func (c *checker) runUntilCancelled(ctx context.Context, server string, q wire.Query, exported bool) {
	var o outcome
	if exported {
		o = c.fetch(ctx, "an endless query", server, q, 0, func(wire.Series) {})
	} else {
		_, o = c.postRangeQuery(ctx, server, q)
	}
	c.history.Info("endless query", "server", server, "query", q.Flags(), "exported", exported, "outcome", o.String())
	if errors.Is(o.err, context.Canceled) {
		c.tally.Count("queries that were cancelled while they ran", 1)
	}
}
