package write

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run tests on broken copies of the code, and require that they fail")

// TestQueueTestsCatchMutants takes out each rule that keeps a deletion from holding up writes.
//
//	go test ./internal/write -run Mutants -v -mutants
func TestQueueTestsCatchMutants(t *testing.T) {
	// Each is a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"deletions and writes share their workers": {"queue.go",
			"type queue struct {", "type queue struct {\nslot chan struct{}",
			"queue{server: server,", "queue{slot: make(chan struct{}, 1), server: server,",
			"c.deliver()", "slot := q.server.queues[wire.Samples][q.shard.number].slot\nslot <- struct{}{}\nc.deliver()\n<-slot"},
		"a stalled deletion fails writes": {"coordinator.go",
			"queues[shard].stall.Load()", "c.queues[wire.Delete][shard].stall.Load()"},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[0], m[1:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Logf("%.300s", planted.Failures(t, "TestADeletionThatMustWaitHoldsUpNoWrite", "_test.go")[0])
		})
	}
}
