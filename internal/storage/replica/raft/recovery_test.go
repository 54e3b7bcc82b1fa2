package raft

import "testing"

// A refill may take a store past its log. If the replica is fenced, it may then recover from a reply that was sent
// before the store's last entry was. Only after an override is that a conflict.
func TestAStoreAheadOfItsRecoveryConflictsOnlyAfterAnOverride(t *testing.T) {
	for term, want := range map[uint64]Conflict{5: NoConflict, overrideStep: Overridden} {
		n := New(Config{Self: 2, Incarnation: 1, State: NewState(false), Stored: 7})
		voucher := Status{Role: Follower, Incarnation: 2, Term: term, Vouches: 2}
		n.Step(Message{Header: Header{Kind: Hello, From: 0, Status: voucher}})
		if recovered := n.role != Recovering; n.Conflict() != want || recovered != (want == NoConflict) {
			t.Errorf("in term %d it is %v, with conflict %d", term, n.role, n.Conflict())
		}
	}
}

func TestAnOlderReleaseThatVouchesWhileItRecoversIsNotBelieved(t *testing.T) {
	n := New(Config{Self: 0, Incarnation: 1, State: NewState(true)})
	n.Step(Message{Header: Header{Kind: Hello, From: 1, Status: Status{Role: Recovering, Incarnation: 2, Vouches: 2}}})
	if n.role != Recovering || n.Obstacle() != PeerAway {
		t.Errorf("it is %v, with obstacle %d", n.role, n.Obstacle())
	}
}
