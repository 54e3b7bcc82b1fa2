package e2e

import (
	"maps"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/cgroup"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Peaks holds, for each role, the most memory that any of its nodes was seen to hold.
// It is empty if the OS gave the nodes no cgroups.
type Peaks map[topology.Role]cgroup.Usage

// WatchMemory samples every node's cgroup until the test ends. The function that it
// returns gives the peaks since its last call, and may be called from any goroutine.
func (c *Cluster) WatchMemory() func() Peaks {
	var mu sync.Mutex
	peaks, nodes := Peaks{}, c.State().Nodes
	sample := func() {
		mu.Lock()
		defer mu.Unlock()
		for _, n := range nodes {
			if usage, err := n.Cgroup.Usage(); err == nil && usage.Held() > peaks[n.Role].Held() {
				peaks[n.Role] = usage
			}
		}
	}
	go func() {
		for tick := time.Tick(20 * time.Millisecond); c.t.Context().Err() == nil; <-tick {
			sample()
		}
	}()
	return func() Peaks {
		sample()
		mu.Lock()
		defer mu.Unlock()
		defer clear(peaks)
		return maps.Clone(peaks)
	}
}
