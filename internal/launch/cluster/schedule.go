package cluster

import (
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A schedule is a node's share of its machine's processors.
type schedule struct {
	// procs is GOMAXPROCS. Zero leaves it to the runtime, which uses every core.
	procs int
	// slack is how late Linux may fire the process's timers. Each time that a Go
	// process wakes, its monitor thread polls every 20 µs for a while, which adds
	// up in a crowd.
	slack time.Duration
}

// leastProcs lets a node read, merge and write at the same time, outside a crowd.
const leastProcs = 4

// scheduleFor returns the schedule of a node on a machine with the given load.
//
// Nodes that each spread over all the cores wake threads that have little to do, so
// each gets twice its share. A root also formats text and a worker encodes, so they keep all the cores.
//
// In a crowd, the nodes themselves fill the cores, and more threads in each only
// cost wake-ups and process ids. The few mids and workers keep several threads,
// so that one task of an in-cluster export fills a machine.
func scheduleFor(role topology.Role, nodes, cores int) schedule {
	switch crowded := nodes > max(4*cores, 32); {
	case role == topology.Root:
		return schedule{}
	case crowded && (role == topology.Mid || role == topology.Worker):
		return schedule{procs: 2 * leastProcs, slack: time.Millisecond}
	case crowded:
		return schedule{procs: 1, slack: time.Millisecond}
	case role == topology.Worker:
		return schedule{}
	default:
		return schedule{procs: max(leastProcs, 2*cores/nodes)}
	}
}
