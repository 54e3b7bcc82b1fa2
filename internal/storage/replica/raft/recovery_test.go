package raft

import "testing"

// A refill may take a store past its log. If the replica is fenced, it may then recover from a peer whose disk is
// old, and whose log ends before the store. Only after an override is that a conflict.
func TestAStoreAheadOfItsRecoveryConflictsOnlyAfterAnOverride(t *testing.T) {
	for term, want := range map[uint64]Conflict{5: NoConflict, overrideStep: Overridden} {
		n := New(Config{Self: 2, Incarnation: 1, State: NewState(false), Stored: 7})
		n.Step(Message{Header: Header{Kind: Hello, From: 0, Status: Status{Incarnation: 2, Term: term, Vouches: 2}}})
		if recovered := n.role != Recovering; n.Conflict() != want || recovered != (want == NoConflict) {
			t.Errorf("in term %d it is %v, with conflict %d", term, n.role, n.Conflict())
		}
	}
}
