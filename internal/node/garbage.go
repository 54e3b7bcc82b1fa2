package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// A storage node's cap covers its page cache too, and by default the collector lets garbage grow as large as the live heap.
// On a full node, garbage would thus take all the room in which the kernel could keep tables and segments.
//
// Most of that heap is memtables and indexes, which have no pointers and cost a collection nothing.
// So once the heap would pass half of the cap, the node allows only as much garbage as makes a collection worth its cost.

// gcPercent returns the GOGC for a node with so much memory. scanned is the part of the live heap that has pointers.
func gcPercent(memory, live, scanned int64) int {
	const step = 5 // changing it stops the world
	garbage := max(memory/2-live, memory/16, scanned)
	return int(min(garbage*100/max(live, 1)/step*step+step, 100))
}

// leavePageCache sets GOGC by gcPercent after each collection, until ctx ends. It does nothing if the environment has set GOGC.
func leavePageCache(ctx context.Context, memory int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/gogc:percent"}}
	afterEachCollection(func() (again bool) {
		metrics.Read(samples)
		percent := gcPercent(memory, int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()))
		if ctx.Err() != nil {
			percent = 100
		}
		if percent != int(samples[2].Value.Uint64()) {
			debug.SetGCPercent(percent)
		}
		return ctx.Err() == nil
	})
}

// afterEachCollection calls f after each collection, until f returns false.
func afterEachCollection(f func() (again bool)) {
	runtime.AddCleanup(new(*byte), func(struct{}) {
		if f() {
			afterEachCollection(f)
		}
	}, struct{}{})
}
