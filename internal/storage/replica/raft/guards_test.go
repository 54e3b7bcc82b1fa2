package raft

import (
	"testing"

	"kestrelgrid.example/sluice/internal/model/logid"
)

var founders = [Size]NodeID{1, 2, 3}

// follower returns replica 0 in term 3, whose log has one entry of term 2.
func follower() *Node {
	log := NewLog(Base{})
	log.Add(Entry{Position: Position{Term: 2, Index: 1}})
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
	if n.Step(fetchedEntry(4, Position{Term: 3, Index: 1})); n.log.last != (Position{Term: 2, Index: 1}) {
		t.Errorf("its log ends at %v", n.log.last)
	}
}

// It may have acknowledged its entry to a leader since it asked.
func TestAFetchFromAWorseLogReplacesNothing(t *testing.T) {
	n := follower()
	if n.Step(fetchedEntry(3, Position{Term: 1, Index: 1})); n.log.last != (Position{Term: 2, Index: 1}) {
		t.Errorf("its log ends at %v", n.log.last)
	}
	if n.Step(fetchedEntry(3, Position{Term: 3, Index: 1})); n.log.last != (Position{Term: 3, Index: 1}) {
		t.Errorf("after a fetch from a better log, its own ends at %v", n.log.last)
	}
}

func TestAVoteDoesNotPassToTheNextNodeInItsSeat(t *testing.T) {
	n := follower()
	request := Message{Header: Header{Kind: Vote, From: 2, Status: Status{Node: 3, Role: Candidate, Term: 3, Last: Position{Term: 2, Index: 9}}}}
	first := n.Answer(request)
	request.Node, request.Roster = 4, Roster{Term: 2, Index: 9, Seat: 2, Full: true, Nodes: [Size]NodeID{1, 2, 4}}
	n.Answer(Message{Header: Header{Kind: Hello, From: 1, Status: Status{Node: 2, Role: Follower, Term: 3, Roster: request.Roster}}})
	if second := n.Answer(request); !first.OK || second.OK || second.Guest {
		t.Errorf("the votes are %t and %t, and the second asker is a guest: %t", first.OK, second.OK, second.Guest)
	}
}

// No voter takes over a guest's term, so a retired node could otherwise never catch up again.
func TestAGuestFetchesFromAnEarlierTerm(t *testing.T) {
	n, reply := follower(), fetchedEntry(2, Position{Term: 2, Index: 2})
	reply.Prev, reply.Guest = n.log.last, true
	if n.Step(reply); n.log.last != (Position{Term: 2, Index: 2}) {
		t.Errorf("its log ends at %v", n.log.last)
	}
}

// The learner may have elected the absent partner in that term, whose uncommitted entries come back with it.
func TestAStandInBeginsAfterItsLearnersTerm(t *testing.T) {
	n, id := follower(), logid.NewHistoryID(7)
	n.log.Add(rosterEntry(Roster{Term: 2, Index: 2, Seat: 2, Nodes: founders}))
	n.log.Add(rosterEntry(Roster{Term: 2, Index: 3, Seat: 2, Full: true, Nodes: founders}))
	n.commit = 2
	learner := n.Status()
	learner.Node, learner.Term = 3, 1_000_000
	n.peers[2].status, n.peers[2].answered = learner, true
	r, _ := n.FreezeAsSeed(id)
	r, ok := n.WithLearner(r, Disk{Status: learner, HadRecovered: true})
	if !ok || r.Roster.Term <= learner.Term {
		t.Errorf("accepted: %t; the history begins in term %d", ok, r.Roster.Term)
	}
}

// After an override of version 4, the map's consent alone would raise the version only once the replica has recovered.
func TestAMarkShowsThatTheShardHasLeftVersion4(t *testing.T) {
	state, nodes := NewState(false), [Size]NodeID{1, 2, 3}
	state.Version, state.History.ID = 4, logid.FoundingHistory(1)
	n := New(Config{Node: 1, Founders: nodes, Incarnation: 1, Knows: NamesNodes, State: state})
	n.MayUpgrade()
	if n.Placed(Question{Voids: true}, Row{Mark: Roster{Term: 2, Index: 9, Seat: None, Full: true, Nodes: nodes}}); n.State().Version != NamesNodes {
		t.Errorf("it is at version %d", n.State().Version)
	}
}

// A crash has come between the sync of the entries and that of the state.
func TestAStartNotesTheLeapsThatARosterShowsToBeCommitted(t *testing.T) {
	const leapt = 5000
	log := NewLog(Base{})
	log.Add(Entry{Position: Position{Term: 2, Index: 1}})
	log.Add(rosterEntry(Roster{Term: leapt, Index: 2, Seat: 2, Nodes: founders}))
	log.Add(rosterEntry(Roster{Term: leapt, Index: 3, Seat: 2, Full: true, Nodes: founders}))
	n := New(Config{Node: 1, Founders: founders, Incarnation: 1, State: State{Term: 2, Vote: None}, Log: log, Commit: 1})
	if branch := n.Branch(); branch != (Position{Term: leapt, Index: 2}) {
		t.Errorf("its branch is %v", branch)
	}
}

// besideAnAbsentPeer returns replica 0 in term 3 after a start. Replica 1 has answered in the next term, and 2 has not.
func besideAnAbsentPeer() *Node {
	n := New(Config{Node: 1, Founders: founders, Incarnation: 1, Knows: NamesNodes, State: State{Term: 3, Vote: None, Version: NamesNodes}})
	n.HeardFromWriters(Position{})
	n.Step(Message{Header: Header{Kind: Hello, From: 1, Status: Status{Node: 2, Role: Follower, Term: 4, Vouches: None}}})
	n.Unreachable(2)
	return n
}

// It may have voted for the absent peer in that term.
func TestAReplicaLeavesTheTermThatItsNotariesRecall(t *testing.T) {
	const recalled = 1_000_000
	n := besideAnAbsentPeer()
	if n.HeardFromNotaries(Promise{Term: recalled}); n.state.Term <= recalled {
		t.Errorf("it is in term %d", n.state.Term)
	}
}

// The absent peer may have begun another history.
func TestARecoveryByNotariesAsksTheMap(t *testing.T) {
	n := besideAnAbsentPeer()
	if n.HeardFromNotaries(Promise{Term: 3}); n.role != Recovering {
		t.Error("it has recovered without the map")
	}
	if n.Placed(Question{Voids: true}, Row{}); n.role != Follower {
		t.Errorf("it still waits: %v", n.Obstacle())
	}
}

func TestTheFirstHalfOfAnUpdateCommitsNothing(t *testing.T) {
	n, next := follower(), Position{Term: 3, Index: 2}
	leader := Status{Node: 2, Role: Leader, Term: 3, Last: next, Vouches: None}
	n.Answer(Message{Header{Kind: Append, From: 1, Status: leader, Prev: n.log.last}, []Entry{{Position: next}}})
	if entries, rest := n.Update().Split(); len(entries.Entries) != 1 || entries.Commit.Index != 0 || len(rest.Entries) != 0 || rest.Commit != next {
		t.Errorf("the halves are %+v and %+v", entries, rest)
	}
}

// Its former notaries would otherwise vouch for a disk that lacks its new promises.
func TestAReplicaVotesOnlyOnceItKnowsItsNotaries(t *testing.T) {
	n := New(Config{Node: 1, Founders: founders, Incarnation: 1, State: State{Vote: None}, AwaitsNotaries: true})
	for _, peer := range Peers(0) {
		n.Step(Message{Header: Header{Kind: Hello, From: peer, Status: Status{Node: founders[peer], Role: Follower, Term: 1, Vouches: None}}})
	}
	if n.role != Recovering {
		t.Error("it has recovered")
	}
	if n.Appointed(); n.role != Follower {
		t.Errorf("it still waits: %v", n.Obstacle())
	}
}
