package raft

import "testing"

// On a slow disk, a second sync would make the candidate's call time out, in one election after another.
func TestAVoteIsSavedWithTheTermThatACandidatesReplyBrings(t *testing.T) {
	n := New(Config{Node: 1, Founders: founders, Incarnation: 1, State: NewState(false), Log: NewLog(Base{})})
	n.role = Follower
	m := Message{Header: Header{Kind: Hello, From: 1, Status: Status{Node: 2, Role: Candidate, Term: 5, Vouches: None}}}
	n.Step(m)
	saved := n.Update().State
	m.Kind = Vote
	if reply := n.Answer(m); !reply.OK || n.Update().State != saved {
		t.Errorf("granted: %t; the state was %+v, and is %+v", reply.OK, saved, n.state)
	}
}
