package node

import (
	"os"
	"runtime/debug"

	"kestrelgrid.example/sluice/internal/flow"
	"kestrelgrid.example/sluice/internal/topology"
)

// A budget is a node's memory, by use. What it leaves of the whole is for the
// runtime, links and garbage that is not yet collected.
type budget struct {
	ledger      int64
	store       int64
	connections int64
	// runtime limits all memory that Go manages, most of the above included. Beyond
	// it lie sockets' buffers, page tables and the program's code.
	runtime int64
}

func divide(self *topology.Node) budget {
	b := budget{ledger: flow.Capacity(self.Memory), connections: self.Memory * 15 / 100, runtime: self.Memory*85/100 - 6<<20}
	if self.Role == topology.Storage {
		b.store = b.ledger * 6 / 10
		b.ledger -= b.store
		b.connections /= 3 // only probes and links come
	}
	return b
}

// gcPercent lets a heap triple, and reach 8 MiB at least, between collections.
const gcPercent = 200

// TuneRuntime fits the garbage collector to a node's budget, where GOMEMLIMIT and
// GOGC don't say otherwise. It acts on the whole process, so Run leaves it alone.
func TuneRuntime(self *topology.Node) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(divide(self).runtime)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
