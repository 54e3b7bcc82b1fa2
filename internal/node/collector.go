package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"kestrelgrid.example/sluice/internal/flow"
)

// However much of the heap is windows, so much garbage may gather between two collections.
const (
	leastGarbage        = 1 << 20
	leastGarbagePercent = 5
)

// A collector paces garbage collection by the heap without its windows. They cost
// nothing to mark, and Go would let as much garbage gather again, so that a long
// export would creep up to twice the memory of a short one.
type collector struct {
	ledger *flow.Ledger
	// usual is GOGC, and applied is what stands for it now.
	usual, applied int
}

func paceCollector(ledger *flow.Ledger) {
	usual := debug.SetGCPercent(100)
	if debug.SetGCPercent(usual); usual > 0 {
		(&collector{ledger, usual, usual}).awaitCollection()
	}
}

func (c *collector) awaitCollection() {
	runtime.AddCleanup(new(*byte), (*collector).adjust, c)
}

func (c *collector) adjust() {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	if percent := gcPercent(c.usual, int64(sample[0].Value.Uint64()), c.ledger.Used(flow.Growth)); percent != c.applied {
		c.applied = percent
		debug.SetGCPercent(percent)
	}
	c.awaitCollection()
}

func gcPercent(usual int, live, windows int64) int {
	garbage := max(live-windows, leastGarbage)
	return min(max(int(int64(usual)*garbage/max(live, 1)), leastGarbagePercent), usual)
}
