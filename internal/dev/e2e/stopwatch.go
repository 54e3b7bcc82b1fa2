package e2e

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
)

// Stopwatch starts timing, and returns a function that reads the time. That is the clock's, less the longest
// that any one thread of the nodes has waited for a core meanwhile. So a node's sleep counts in full.
func (c *Cluster) Stopwatch() (read func() time.Duration) {
	c.t.Helper()
	nodes := c.State().Nodes
	waits := func() map[int]time.Duration {
		all := map[int]time.Duration{}
		for _, n := range nodes {
			threads, _ := procfs.AllThreads(n.PID) // none if the process has ended, or this is not Linux
			for _, thread := range threads {
				if stat, err := thread.Schedstat(); err == nil {
					all[thread.PID] = time.Duration(stat.WaitingNanoseconds)
				}
			}
		}
		return all
	}
	before, began := waits(), time.Now()
	return func() time.Duration {
		took, lost := time.Since(began), time.Duration(0)
		for thread, waited := range waits() {
			lost = max(lost, waited-before[thread])
		}
		return took - lost
	}
}

// IdleWithin waits for so long by a Stopwatch, and then fails if a node holds a stream or memory.
// It asks only once, since answering would make the nodes wait for cores.
func (c *Cluster) IdleWithin(limit time.Duration) error {
	c.t.Helper()
	read := c.Stopwatch()
	for left := limit; left > time.Millisecond; left = limit - read() {
		time.Sleep(left)
	}
	var all errgroup.Group
	for _, n := range c.State().Nodes {
		all.Go(func() error { return n.Idle(c.t.Context(), c.HTTP) })
	}
	return all.Wait()
}
