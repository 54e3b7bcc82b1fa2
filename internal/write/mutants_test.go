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
			"c.deliver()", "slot := q.byKind[wire.Samples].slot\nslot <- struct{}{}\nc.deliver()\n<-slot"},
		"a stalled deletion fails writes": {"coordinator.go",
			"t.queue(kind, shard).stall.Load()", "t.queue(wire.Delete, shard).stall.Load()"},
	} {
		t.Run(name, func(t *testing.T) {
			requireFailure(t, mutant.New(t, m[0], m[1:]...), "TestADeletionThatMustWaitHoldsUpNoWrite")
		})
	}
}

func TestSplitTestsCatchMutants(t *testing.T) {
	const follow, reach = "TestWritesFollowShardsThatAreSplitUnderThem", "TestWhatEveryShardGetsReachesThoseThatTheServerHasNotHeardOf"
	for name, m := range map[string]struct{ file, old, broken, test string }{
		"a refusal brings no layout":       {"call.go", "c.server.cfg.Topology.LagsBehind(c.replicas()[to.replica])", "", follow},
		"a series' items change places":    {"divide.go", "return cmp.Compare(a.shard, b.shard)", "return cmp.Or(a.shard-b.shard, -1)", follow},
		"a write is answered after a part": {"divide.go", "whole.request.unsaved.Add(1)", "", reach},
		"a deletion goes to one half":      {"divide.go", "now.ShardsOf(q.residue)", "now.ShardsOf(q.residue)[:1]", reach},
		"a call that may be saved is repeated": {
			"divide.go", "c.pinned && c.queue.hasItems()", "false", "TestAWriteWithoutAReplyIsNotRepeatedAfterASplit",
		},
	} {
		t.Run(name, func(t *testing.T) { requireFailure(t, mutant.New(t, m.file, m.old, m.broken), m.test) })
	}
}

func TestTicketTestsCatchMutants(t *testing.T) {
	for test, m := range map[string][]string{
		"TestAnEditDoesNotBeginAfterItsTicketsTime":                  {"permit.go", "time.Now().After(p.expires)", "false"},
		"TestOfTicketedEditsOfTheSameSamplesOneIsSavedWhole":         {"ticket.go", "len(p.scopes) <= 1", "true"},
		"TestTicketedEditsOfOtherSeriesRunSideBySide":                {"lease.go", "own.claim.mayMeet(earlier.claim)", "true"},
		"TestTicketedEditsRunAloneOnReplicasThatCannotTellThemApart": {"lease.go", "cannotTell.Store(true)", ""},
		"TestATicketOfANamedAttemptWorksOnce":                        {"ticket_book.go", "b.remove(i)\n", "\n"},
		"TestATicketLastsForASlowUpload":                             {"ticket.go", "e.Upload.Truncate(time.Second)", "0"},
	} {
		t.Run(test, func(t *testing.T) { requireFailure(t, mutant.New(t, m[0], m[1:]...), test) })
	}
}

func requireFailure(t *testing.T, planted mutant.Mutant, test string) {
	if !*mutants {
		t.Skip("it applies; -mutants runs it")
	}
	t.Parallel()
	t.Logf("%.300s", planted.Failures(t, test, "_test.go")[0])
}
