package query

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// To an overloaded root every node looks frozen, since none answers within cancelWait.
func TestASweepThatNobodyAnswersHoldsLittleMemory(t *testing.T) {
	long.Only(t)
	synctest.Test(t, func(t *testing.T) {
		topo := topology.New(topology.Shape{Shards: 800, Tiers: []int{400, 40, 1}, Workers: 1})
		holder, self, ledger := topology.Hold(topo), topo.Node("root-0"), flow.NewLedger(flow.Capacity(2<<30))
		self.Memory = 2 << 30
		hang := func(ctx context.Context, _ *topology.Node) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		network := transport.NewNetwork(transport.Config{Topology: holder, Self: self, Ledger: ledger, Dial: hang})
		defer network.Close()
		engine := NewEngine(Config{Topology: holder, Self: self, Network: network, Ledger: ledger})
		defer engine.Close()

		var before, now runtime.MemStats
		runtime.ReadMemStats(&before)
		idle, most, held := runtime.NumGoroutine(), 0, int64(0)
		engine.AbandonTask(topo.Workers()[0], "a task")
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			if count := runtime.NumGoroutine() - idle; count > most {
				runtime.GC()
				runtime.ReadMemStats(&now)
				most, held = count, int64(now.HeapAlloc+now.StackInuse)-int64(before.HeapAlloc+before.StackInuse)-ledger.Reserved()
			}
		}
		if held > 2*self.Memory/abandonShare { // the links that it dials have as large a share
			t.Errorf("one sweep of %d nodes has %d goroutines at once, and %d MiB that nothing has reserved", len(topo.Nodes), most, held>>20)
		}
	})
}

func TestAWorkerIsWatchedOnlyBesideItsTasksOwnRoot(t *testing.T) {
	topo := topology.New(topology.Shape{Shards: 1, Tiers: []int{1, 2}, Workers: 1})
	for i, node := range topo.Nodes {
		node.Address = fmt.Sprintf("machine-%d:9000", i)
	}
	worker, roots := topo.Workers()[0], topo.Tier(topo.Height())
	roots[0].Address = worker.Host() + ":9001"
	if isSweptByRoot(topo, worker, roots[0]) || isSweptByRoot(topo, worker, nil) {
		t.Error("a worker is not watched, although no root on another machine would end its streams")
	}
	if !isSweptByRoot(topo, worker, roots[1]) {
		t.Error("a worker is watched for the sake of a root that its task does not use")
	}
}
