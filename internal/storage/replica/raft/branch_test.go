package raft

import "testing"

func TestWhatRulesOutALeap(t *testing.T) {
	leap := Leap{Index: 10, From: 5, To: 5000}
	adopted := Position{overrideStep - 1, 10}
	for name, c := range map[string]struct {
		commit, last Position
		leap         Leap
		want         bool
	}{
		"its own entry":                  {Position{5000, 10}, Position{5000, 10}, leap, false},
		"another commit at its index":    {Position{7000, 10}, Position{7000, 10}, leap, true},
		"an entry that it may replace":   {Position{5, 9}, Position{5, 10}, leap, false},
		"the first entry of a later era": {Position{5, 9}, Position{overrideStep, 10}, leap, true},
		"a store that may have it":       {adopted, adopted, leap, false},
		"an entry that a store may have": {Position{5, 10}, Position{5, 10}, Leap{10, 5, adopted.Term}, false},
	} {
		if got := (Status{Commit: c.commit, Last: c.last}).rulesOut(c.leap); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}

// Once it ran, they would believe it.
func TestAReplicaDoesNotRecoverFromPeersThatDoubtItsEra(t *testing.T) {
	state := NewState(false)
	state.Term, state.Base = overrideStep+9, Base{Position: Position{overrideStep + 9, 50}}
	state.Override = Override{overrideStep, None}
	n := New(Config{Self: 0, Incarnation: 1, State: state, Log: NewLog(state.Base), Stored: 50})
	n.Witnessed(Position{})
	for _, term := range []uint64{5, state.Term} {
		for _, peer := range Peers(0) {
			old := Position{5, 7}
			n.Step(Message{Header: Header{From: peer, Status: Status{Term: term, Last: old, Commit: old, Vouches: None}}})
		}
		if recovered := n.role != Recovering; recovered != (term == state.Term) {
			t.Errorf("after replies of term %d, it is %s", term, n.role)
		}
	}
}
