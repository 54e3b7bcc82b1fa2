package raft

import "testing"

// follower returns replica 0 in term 3, whose log has one entry of term 2.
func follower() *Node {
	log := NewLog(Base{})
	log.Add(Entry{Position: Position{2, 1}})
	n := New(Config{Incarnation: 1, State: State{Term: 3, Vote: None}, Log: log})
	n.role = Follower
	return n
}

// fetchedEntry is the late reply to a fetch, from a peer whose log has only that entry.
func fetchedEntry(term uint64, entry Position) Message {
	status := Status{Role: Follower, Incarnation: 2, Term: term, Last: entry, Vouches: None}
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

func TestACopyOfAStoreIsKeptThoughItsSourceHasForgottenThoseCommits(t *testing.T) {
	n := New(Config{Incarnation: 1, State: NewState(true), Stored: 7})
	source := Status{Role: Follower, Incarnation: 2, Last: Position{1, 8}, Commit: Position{1, 5}, Stored: 7, Vouches: None}
	n.Step(Message{Header: Header{Kind: Hello, From: 1, Status: source}})
	n.Override(2)
	source.Override, source.Term = n.state.Override, n.state.Term
	if n.Step(Message{Header: Header{Kind: Hello, From: 1, Status: source}}); n.Conflict() != NoConflict || !n.isOverriding() {
		t.Errorf("it has the conflict %d, in term %d", n.Conflict(), n.state.Term)
	}
}

// A peer has adopted its store at index 6, and the replica has set out to copy that. The third was elected without it.
func TestAReplicaEndsTheCopyOfAnAdoptedStoreThatALeaderHasSuperseded(t *testing.T) {
	const term = overrideStep + 1
	adopted, state := Position{overrideStep - 1, 6}, State{Term: term, Vote: None, Override: Override{overrideStep, None}}
	n := New(Config{Incarnation: 1, State: state})
	n.role = Follower
	status := Status{Role: Follower, Term: term, Last: adopted, Commit: adopted, Vouches: None, Override: state.Override}
	n.Step(Message{Header: Header{Kind: Fetch, From: 1, Status: status, OK: true, Trimmed: true, Base: Base{Position: adopted}}})
	status.Role, status.Last, status.Commit = Leader, Position{term, 1}, Position{}
	n.Answer(Message{Header{Kind: Append, From: 2, Status: status}, []Entry{{Position: status.Last}}})
	if n.Needed() != adopted.Index || n.Conflict() != Superseded {
		t.Errorf("its store must reach %d, and its conflict is %d", n.Needed(), n.Conflict())
	}
}

// An earlier override has begun an era, and ended before any entry.
func TestAMendedStoreIsAdoptedAtASecondOverride(t *testing.T) {
	state := State{Term: overrideStep + 1, Vote: None, Override: Override{overrideStep, None}}
	log := NewLog(Base{})
	log.Add(Entry{Position: Position{2, 1}})
	n := New(Config{Incarnation: 1, Knows: tellsAhead, State: state, Log: log, Commit: 1, Stored: 1, Mended: 3})
	blank := Status{Incarnation: 2, Knows: tellsAhead, Lost: true, Term: state.Term, Vouches: None, Override: state.Override}
	n.Step(Message{Header: Header{Kind: Hello, From: 1, Status: blank}})
	n.Override(2)
	blank.Override, blank.Term = n.state.Override, n.state.Term
	if n.Step(Message{Header: Header{Kind: Hello, From: 1, Status: blank}}); n.Conflict() != NoConflict || n.Adopting() != 3 {
		t.Errorf("it has the conflict %d, and its log ends at %v", n.Conflict(), n.log.last)
	}
}

// A refill or a mend ends just after the replica's last reply. So its peer overrides, and fetches without waiting.
func TestAFetchThatBringsAnOverrideGetsNothingOfTheOldLog(t *testing.T) {
	for name, getAhead := range map[string]func(*Node, uint64){"a refill": (*Node).Stored, "a mend": (*Node).Mended} {
		log := NewLog(Base{})
		log.Add(Entry{Position: Position{2, 1}})
		n := New(Config{Incarnation: 1, Knows: tellsAhead, State: State{Term: 3, Vote: None}, Log: log, Commit: 1, Stored: 1})
		n.role = Follower
		blank := New(Config{Self: 1, Incarnation: 2, Knows: tellsAhead, State: NewState(true)})
		call := func() Message {
			request, _ := blank.Request(0)
			return n.Answer(request)
		}
		blank.Step(call())
		late := call()
		getAhead(n, 3)
		blank.Override(2)
		blank.Step(late)
		reply := call()
		if reply.Kind != Fetch || !n.log.last.IsAdopted() {
			t.Fatalf("after %s, a call of kind %v leaves the log's end at %v", name, reply.Kind, n.log.last)
		}
		if reply.WantsEntries(true) {
			t.Errorf("after %s, it offers the entries after %v, and its log's base is %v", name, reply.Prev, n.log.base.Position)
		}
	}
}
