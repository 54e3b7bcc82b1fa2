package raft

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "take random walks on broken copies of the code, and require that they fail")

// TestWalksCatchMutants shows that the walks can fail, and that each rule is needed.
//
//	go test ./internal/storage/replica/raft -run Mutants -v -mutants -timeout 1h
func TestWalksCatchMutants(t *testing.T) {
	// Each is a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"a vote for a worse log": {"election.go",
			"!free || m.Last.Less(n.log.last)", "!free",
			"case m.Last.Less(n.log.last), n.role", "case n.role"},
		"two votes in a term": {"election.go",
			"n.state.Vote = m.From", ""},
		"an old term's entry is committed by counting": {"replication.go",
			"matched.Term == n.state.Term && n.Excluded()", "n.Excluded()"},
		"a recovering replica votes": {"election.go",
			"case n.role == Recovering || n.role == Leader", "case n.role == Leader",
			"if n.role == Recovering || m.Term != n.state.Term", "if m.Term != n.state.Term"},
		"a recovering replica acknowledges": {"replication.go",
			"if m.Term != n.state.Term || n.role == Recovering {", "if m.Term != n.state.Term {"},
		"recovery fetches nothing": {"recovery.go",
			" || n.log.last.Less(r.target) ||", " ||"},
		"recovery ends no term": {"recovery.go",
			"n.enterTerm(next)", "_ = next"},
		"recovery hears its peers in two terms": {"recovery.go",
			"if source.Term != sources[0].Term {", "if false {"},
		"a recovered replica is readable at once": {"recovery.go",
			"r.undecided = n.log.last", ""},
		"a fenced replica commits": {"replication.go",
			" && n.Excluded() != n.self {", " {"},
		"a fenced replica campaigns": {"election.go",
			"n.role != Recovering && n.Excluded() != n.self", "n.role != Recovering"},
		"one vote is enough to retract": {"retract.go",
			"r.voters > 0 {", "false {"},
		"a retraction drops what a voter holds": {"retract.go",
			"r.held = max(r.held, n.mayHaveCommitted(m.From, m.Last))", ""},
		"a retraction ignores a lift": {"retract.go",
			"r.fence.Index > 0 && n.log.rosterAt(end) != r.fence", "false"},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[0], m[1:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Log(planted.Failures(t, "TestRandomWalks", "broken promise", "-walks", "2000000")[0])
		})
	}
}

// TestGuardsCatchMutants does the same for the rules that have a test of their own.
func TestGuardsCatchMutants(t *testing.T) {
	for test, m := range map[string][]string{
		"TestACandidateTakesNoFetchedEntries":    {"replication.go", "if n.role == Candidate || n.role == Leader ||", "if"},
		"TestAFetchFromAWorseLogReplacesNothing": {"replication.go", " || !n.log.last.Less(m.Last) {", " {"},
	} {
		t.Run(test, func(t *testing.T) {
			planted := mutant.New(t, m[0], m[1:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Log(planted.Failures(t, test, "_test.go")[0])
		})
	}
}

// TestScriptsCatchMutants does the same for the rules that walks leave out, or would need millions of seeds for.
func TestScriptsCatchMutants(t *testing.T) {
	// Each is how a script fails, a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"a fenced replica's vote counts": {"broken promise", "election.go",
			"peer != n.Excluded()", "true"},
		"recovery asks only one peer for entries": {"testdata/unreadable_source", "replication.go",
			" || n.peers[n.source()].withheld", ""},
		"a version is used without the third replica": {"testdata/version", "version4.go",
			"common = 0 //", "//"},
		"a version is used though a peer does not know it": {"testdata/version", "version4.go",
			"common = min(common, p.status.Knows)", ""},
		"a version does not spread": {"testdata/version", "version4.go",
			"max(common, min(heard, n.knows))", "common"},
		"a version goes back": {"testdata/version", "version4.go",
			"version > n.state.Version", "version != n.state.Version"},
		"a recovering replica vouches": {"testdata/old_fence", "roster.go",
			" || n.role == Recovering ||", " ||"},
		"a lift does not ask the third replica": {"testdata/fencer_silent", "roster.go",
			" && n.peers[partner].answered", ""},
		"writers are not believed": {"broken promise", "recovery.go",
			" && best.Less(r.saved):", " && false:"},
		"terms do not leap": {"testdata/fork", "recovery.go",
			"next = leap(n.state.Term, n.incarnation)", ""},
		"leaps are not remembered": {"testdata/fork", "node.go",
			"n.noteLeaps(index)", ""},
		"a store that no log explains is no obstacle": {"testdata/store_ahead", "recovery.go",
			"case ahead > end:", "case false:"},
		"a retraction drops what a peer holds before its fence": {"testdata/retract_fence", "retract.go",
			"min(last.Index, f.Index-1)", "0"},
		"a fence stays that only its replica holds": {"testdata/retract_fence", "retract.go",
			"min(last.Index, f.Index-1)", "last.Index"},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[1], m[2:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Log(planted.Failures(t, "TestScripts", m[0])[0])
		})
	}
}
