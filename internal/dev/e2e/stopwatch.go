package e2e

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/launch/cluster"
)

// Stopwatch starts timing, and returns a function that reads the time. That is the clock's, less the longest that any
// one thread of the nodes has waited for a core between each two readings, but no less than any has run.
// So a node's sleep counts, and so does its work. Work passes from thread to thread, so only frequent readings
// leave out all its waits.
func (c *Cluster) Stopwatch() (read func() time.Duration) {
	c.t.Helper()
	nodes := c.State().Nodes
	before, began, total := readThreads(nodes), time.Now(), time.Duration(0)
	return func() time.Duration {
		after, now := readThreads(nodes), time.Now()
		lap := now.Sub(began)
		var lost, ran time.Duration
		for id, t := range after {
			if t.runnable && t == before[id] {
				lost = lap // it still waits, and Linux counts a wait only at its end
			}
			lost = max(lost, time.Duration(t.WaitingNanoseconds-before[id].WaitingNanoseconds))
			ran = max(ran, time.Duration(t.RunningNanoseconds-before[id].RunningNanoseconds))
		}
		before, began, total = after, now, total+min(lap, max(ran, lap-lost))
		return total
	}
}

type thread struct {
	procfs.ProcSchedstat
	runnable bool
}

func readThreads(nodes []cluster.Node) map[int]thread {
	all := map[int]thread{}
	for _, n := range nodes {
		threads, _ := procfs.AllThreads(n.PID) // none if the process has ended, or this is not Linux
		for _, t := range threads {
			if times, err := t.Schedstat(); err == nil {
				stat, _ := t.Stat() // empty if the thread has ended
				all[t.PID] = thread{times, stat.State == "R"}
			}
		}
	}
	return all
}

// withTimeout returns a context that ends after limit by a Stopwatch, or after Patience by the clock.
func (c *Cluster) withTimeout(limit time.Duration) (context.Context, context.CancelFunc) {
	c.t.Helper()
	const lap = 50 * time.Millisecond
	read := c.Stopwatch()
	ctx, cancel := context.WithTimeout(c.t.Context(), Patience)
	go func() {
		defer cancel()
		for left := limit; left > time.Millisecond && timing.Sleep(ctx, min(left, lap)); {
			left = limit - read()
		}
	}()
	return ctx, cancel
}

// IdleWithin fails unless every node frees its streams and memory within so long by a Stopwatch.
//
// An idle node holds memory too, for the moment in which it serves a replica's call or compares samples. So from half of
// the limit on, each node is asked until it holds nothing. All are asked again after the limit, to catch work that began late.
func (c *Cluster) IdleWithin(limit time.Duration) error {
	c.t.Helper()
	ctx, cancel := c.withTimeout(limit)
	defer cancel()
	began, nodes := time.Now(), c.State().Nodes
	idle := func(n cluster.Node) error { return n.Idle(c.t.Context(), c.HTTP) }
	wasIdle := make([]bool, len(nodes))
	for pause := limit / 2; ; pause = limit / 10 { // seldom, since answering makes the nodes wait for cores
		expired := !timing.Sleep(ctx, pause)
		last := expired || time.Since(began) >= limit && !slices.Contains(wasIdle, false)
		var all errgroup.Group
		for i, n := range nodes {
			if wasIdle[i] && !last {
				continue
			}
			all.Go(func() error {
				err := idle(n)
				if held, ok := errors.AsType[cluster.BusyError](err); ok && held.Metric == cluster.ReservedMetric && wasIdle[i] {
					return c.awaitIdleFor(limit/2, n)
				}
				wasIdle[i] = err == nil
				return err
			})
		}
		if err := all.Wait(); expired || last && err == nil {
			return err
		}
	}
}

// AwaitSettled waits until IdleWithin passes without any query. A cluster that has just started is ready while it still
// founds and moves its map, and those calls hold memory for as long as the disks take.
func (c *Cluster) AwaitSettled() {
	c.t.Helper()
	Eventually(c.t, func() error { return c.IdleWithin(time.Second) })
}

// awaitIdleFor gives a node so long by a Stopwatch to end work of its own.
func (c *Cluster) awaitIdleFor(limit time.Duration, n cluster.Node) error {
	ctx, cancel := c.withTimeout(limit)
	defer cancel()
	for {
		expired := !timing.Sleep(ctx, limit/5)
		if err := n.Idle(c.t.Context(), c.HTTP); err == nil || expired {
			return err
		}
	}
}
