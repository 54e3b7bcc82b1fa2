package e2e

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// Stopwatch starts timing, and returns a function that tells how long it would have taken on an idle machine.
// That is the clock's time, scaled by how much of the processor time that the nodes and the test asked for they got.
// So a limit on it is as strict as one on the clock where cores are free, and other programs' load does not break it.
func (c *Cluster) Stopwatch() (read func() time.Duration) {
	c.t.Helper()
	pids := []int{os.Getpid()}
	for _, n := range c.State().Nodes {
		pids = append(pids, n.PID)
	}
	return stopwatch(pids)
}

func stopwatch(pids []int) (read func() time.Duration) {
	began, before := time.Now(), threadTimes(pids)
	return func() time.Duration {
		took := time.Since(began)
		var ran, waited float64
		for thread, now := range threadTimes(pids) {
			ran += float64(now.RunningNanoseconds - before[thread].RunningNanoseconds)
			waited += float64(now.WaitingNanoseconds - before[thread].WaitingNanoseconds)
		}
		if waited == 0 {
			return took
		}
		return time.Duration(float64(took) * ran / (ran + waited))
	}
}

// threadTimes returns how long each thread has run, and waited for a core. Only Linux tells.
func threadTimes(pids []int) map[int]procfs.ProcSchedstat {
	times := map[int]procfs.ProcSchedstat{}
	for _, pid := range pids {
		threads, _ := procfs.AllThreads(pid) // none, if the process has ended
		for _, thread := range threads {
			if stat, err := thread.Schedstat(); err == nil {
				times[thread.PID] = stat
			}
		}
	}
	return times
}
