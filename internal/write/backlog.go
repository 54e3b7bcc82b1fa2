package write

import (
	"sync"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// maxBacklog is the most that waits for one replica, however large the server.
const maxBacklog = 32 << 20

// A backlog bounds the calls that go on after their write has been answered.
// Without a bound, one frozen replica would take the memory that writes need.
type backlog struct {
	limit, nodeLimit int64

	mu     sync.Mutex
	memory *flow.Reservation
	byNode map[*topology.Node]int64
}

func newBacklog(ledger *flow.Ledger) *backlog {
	limit := ledger.Limit(flow.Work) / 4
	return &backlog{limit: limit, nodeLimit: min(limit/2, maxBacklog), memory: ledger.Empty(flow.Work), byNode: map[*topology.Node]int64{}}
}

// add reports whether there was room for a call of the given size.
func (b *backlog) add(to *topology.Node, bytes int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.byNode[to]+bytes > b.nodeLimit || b.memory.Bytes()+bytes > b.limit || b.memory.Resize(b.memory.Bytes()+bytes) != nil {
		return false
	}
	b.byNode[to] += bytes
	return true
}

func (b *backlog) remove(to *topology.Node, bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.byNode[to] -= bytes
	_ = b.memory.Resize(b.memory.Bytes() - bytes) // shrinking cannot fail
}
