package node

import (
	"context"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func TestOnlyAFullNodeAllowsLessGarbage(t *testing.T) {
	const memory = 1600
	for _, c := range []struct {
		live, scanned int64
		want          int
	}{{0, 0, 100}, {400, 10, 100}, {500, 10, 65}, {1000, 10, 15}, {1000, 500, 55}, {1000, 1000, 100}} {
		if got := gcPercent(memory, c.live, c.scanned); got != c.want {
			t.Errorf("with %d live and %d of that scanned, GOGC is %d, want %d", c.live, c.scanned, got, c.want)
		}
	}
}

func TestGOGCFollowsTheHeapUntilTheNodeEnds(t *testing.T) {
	t.Setenv("GOGC", "")
	collectUntil := func(isReached func(percent uint64) bool) {
		t.Helper()
		sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		for range 1000 {
			runtime.GC()
			if metrics.Read(sample); isReached(sample[0].Value.Uint64()) {
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
		t.Fatalf("GOGC stays at %d", sample[0].Value.Uint64())
	}
	ctx, end := context.WithCancel(t.Context())
	leavePageCache(ctx, 100<<20)
	memtable := make([]byte, 64<<20)
	collectUntil(func(percent uint64) bool { return percent < 50 })
	end()
	collectUntil(func(percent uint64) bool { return percent == 100 })
	runtime.KeepAlive(memtable)
}
