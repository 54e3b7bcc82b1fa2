package raft

import "testing"

// follower returns replica 0 in term 3, whose log has one entry of term 2.
func follower() *Node {
	log := NewLog(Base{})
	log.Add(Entry{Position: Position{2, 1}})
	n := New(Config{Node: 1, Founders: founders, Incarnation: 1, State: State{Term: 3, Vote: None}, Log: log})
	n.role = Follower
	return n
}

// fetchedEntry is the late reply to a fetch, from a peer whose log has only that entry.
func fetchedEntry(term uint64, entry Position) Message {
	status := Status{Node: 2, Role: Follower, Incarnation: 2, Term: term, Last: entry, Vouches: None}
	return Message{Header{Kind: Fetch, From: 1, Status: status, OK: true}, []Entry{{Position: entry}}}
}

// Its votes were given for the log that it had.
func TestACandidateTakesNoFetchedEntries(t *testing.T) {
	n := follower()
	n.askForVotes(Candidate)
	if n.Step(fetchedEntry(4, Position{3, 1})); n.log.last != (Position{2, 1}) {
		t.Errorf("its log ends at %v", n.log.last)
	}
}

// It may have acknowledged its entry to a leader since it asked.
func TestAFetchFromAWorseLogReplacesNothing(t *testing.T) {
	n := follower()
	if n.Step(fetchedEntry(3, Position{1, 1})); n.log.last != (Position{2, 1}) {
		t.Errorf("its log ends at %v", n.log.last)
	}
	if n.Step(fetchedEntry(3, Position{3, 1})); n.log.last != (Position{3, 1}) {
		t.Errorf("after a fetch from a better log, its own ends at %v", n.log.last)
	}
}
