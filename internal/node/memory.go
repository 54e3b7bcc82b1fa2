package node

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"sync"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/shed"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A budget is a node's memory, by use. What it leaves of the whole is for the
// runtime, links and garbage that is not yet collected.
type budget struct {
	ledger      int64
	newLedger   func(int64) *flow.Ledger
	store       int64
	connections int64
	// runtime limits all memory that Go manages, most of the above included. Beyond
	// it lie sockets' buffers, page tables and the program's code.
	runtime int64
	// cores is the most that the node uses. Each has caches of its own, and makes
	// garbage while the collector runs, which the runtime's limit does not hold back.
	cores int
}

const (
	bytesPerCore = 16 << 20
	// repairBytes lets the smallest storage node refill or mend its store beside the costliest queries that it is sent.
	repairBytes = 3 << 20
)

func divide(self *topology.Node) budget {
	b := budget{ledger: flow.Capacity(self.Memory), newLedger: flow.NewLedger, connections: self.Memory * 15 / 100,
		runtime: self.Memory*85/100 - 6<<20}
	b.cores = int(self.Memory / bytesPerCore)
	if self.Role == topology.Storage {
		b.store, b.newLedger = storeShare(b.ledger), flow.NewStorageLedger
		b.ledger += repairBytes - b.store
		b.connections /= 3 // only probes and links come
	}
	return b
}

// storeShare returns the part of a storage node's capacity that is always the store's. It may lease more from the ledger.
// What requests need grows with a node's cores rather than its series, so a large node leaves them a smaller part.
func storeShare(capacity int64) int64 {
	first := min(capacity, flow.Capacity(2<<30))
	return first*6/10 + (capacity-first)*85/100
}

// selectorQuota returns how much of a storage node's memory one query server lets
// its clients' selectors take. It leaves the smallest node room to scan, save and repair.
func selectorQuota(t *topology.Topology) int64 {
	least := int64(math.MaxInt64)
	for shard := range t.Shards {
		for _, replica := range t.Replicas(shard) {
			least = min(least, divide(replica).ledger)
		}
	}
	return least / 3
}

// A heapLimit keeps Go's memory limit at what sockets leave of the budget.
// The collector can't see the kernel's memory, and would fill its place with garbage.
type heapLimit struct {
	mu            sync.Mutex
	room, applied int64
	displaced     int64 // to the kernel
	step          int64 // setting the limit stops the world, so it moves in steps
}

// fitRuntime fits the process's cores and garbage collector to a budget. GOMAXPROCS and GOMEMLIMIT can lower them.
func fitRuntime(b budget) *heapLimit {
	if b.cores < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(b.cores)
	}
	h := &heapLimit{room: min(b.runtime, debug.SetMemoryLimit(-1)), step: b.runtime / 100}
	h.displace(0)
	return h
}

// newBallast returns memory that nothing touches. The collector counts it as live, and so runs after that much garbage,
// and not after every 4 MiB, which are fifty small queries. Only roots have one, since thousands of the others may share a machine.
func newBallast(self *topology.Node) []byte {
	if self.Role != topology.Root {
		return nil
	}
	return make([]byte, min(self.Memory/(256<<20), 8)*(4<<20))
}

// displace gives bytes to the kernel, or takes them back if they are negative.
func (h *heapLimit) displace(bytes int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.room, h.displaced = h.room-bytes, h.displaced+bytes
	if h.applied > h.room || h.applied < h.room-2*h.step {
		h.applied = h.room - h.step
		debug.SetMemoryLimit(max(h.applied, h.step))
	}
}

// newGuard returns the guard of a query server, which watches it until ctx ends. A storage node has none:
// most of its heap is its store's, which no refusal would free.
func newGuard(ctx context.Context, cfg Config, h *heapLimit, ledger *flow.Ledger) *shed.Guard {
	if cfg.Self.Role == topology.Storage {
		return nil
	}
	b := divide(cfg.Self)
	heap := shed.Runtime(func() (limit, ceiling int64) {
		h.mu.Lock()
		defer h.mu.Unlock()
		return b.runtime - h.displaced, cfg.Self.Memory - h.displaced
	})
	guard := shed.NewGuard(shed.Config{Heap: heap, EmptyCaches: ledger.RecallLoans, Log: cfg.Log})
	afterEachCollection(func() (again bool) {
		guard.Check()
		return ctx.Err() == nil
	})
	return guard
}
