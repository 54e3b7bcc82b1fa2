package raft

// An elector has a replica's role, and holds its elections. It knows nothing of recoveries, learners or the map.
type elector struct {
	seating
	peers
	role       Role
	leader     int
	retraction retraction
	// noRoom says that the log could not take the first entry of a term.
	noRoom bool
}

// Role returns the part that the replica plays now.
func (e *elector) Role() Role { return e.role }

// Leader returns the replica that leads in the current term, or None if none is known.
func (e *elector) Leader() int { return e.leader }

func (e *elector) enterTerm(term uint64) {
	e.state.Term, e.state.Vote = term, None
	e.follow(None)
}

// follow ends any campaign or lead.
func (e *elector) follow(leader int) {
	e.leader = leader
	if e.role != Recovering {
		e.role = Follower
	}
}

// Campaign starts an election, or starts it again. The caller decides when a leader is missing.
// It does nothing on a leader, or on a replica that is recovering, fenced or without room.
func (e *elector) Campaign() {
	if e.role != Leader && e.mayLead() {
		e.askForVotes(PreCandidate)
	}
}

// Depose is Campaign against a leader that answers. It is not asked, since its reply would end the campaign.
func (e *elector) Depose() {
	leader := e.leader
	if e.Campaign(); leader != None && e.role == PreCandidate {
		e.peers[leader].vote = false
	}
}

// SetRoom says whether the log has room for the first entry of a term. A replica that won without it would fail
// and start again, which ends any term that a peer has won meanwhile.
func (e *elector) SetRoom(fits bool) { e.noRoom = !fits }

func (e *elector) mayLead() bool {
	// A log that lacks a committed roster would ask other nodes than its own voters.
	return e.role != Recovering && e.Excluded() != e.self && !e.noRoom && (e.newest.Index <= e.commit || !e.newest.IsNamed())
}

// askForVotes asks each peer that counts. One vote, with the replica's own, is a quorum.
func (e *elector) askForVotes(role Role) {
	if role == Candidate {
		e.enterTerm(e.state.Term + 1)
		e.state.Vote = e.self
	}
	e.role, e.leader, e.retraction = role, None, retraction{}
	for _, peer := range Peers(e.self) {
		e.peers[peer].vote = peer != e.Excluded()
	}
}

func (e *elector) answerPreVote(m Message) bool {
	switch {
	case e.role == Recovering || e.role == Leader || m.Term < e.state.Term:
		return false
	case m.Last.Less(e.log.last), e.role == PreCandidate && m.Last == e.log.last && e.self < m.From:
		// This replica is the better one, so it asks in turn if it misses a leader too.
		// Of two equals that ask at once only one goes on, so that they do not split the vote.
		if e.leader == None && e.role != Candidate {
			e.Campaign()
		}
		return false
	default:
		if e.role == PreCandidate {
			e.follow(None)
		}
		return true
	}
}

func (e *elector) answerVote(m Message) bool {
	free := e.state.Vote == None || e.state.Vote == m.From
	if e.role == Recovering || m.Term != e.state.Term || !free || m.Last.Less(e.log.last) {
		return false
	}
	e.state.Vote = m.From
	return true
}

func (e *elector) countVote(m Message) {
	current := m.Term == e.state.Term
	switch {
	case m.Kind == PreVote && e.role == PreCandidate && current:
		e.peers[m.From].vote = false
		if m.OK && e.mayLead() { // it may have fetched a fence on itself since it asked
			e.askForVotes(Candidate)
		}
	case m.Kind == Vote && e.role == Candidate && current:
		asked := e.peers[m.From].vote
		e.peers[m.From].vote = false
		switch {
		case !m.OK || !asked:
		case e.retraction.voters > 0:
			e.countRetraction(m)
		default:
			e.lead(e.log.last.Index)
		}
	}
}

// lead begins a term, whose first entry follows the index end.
func (e *elector) lead(end uint64) {
	e.role, e.leader = Leader, e.self
	for _, peer := range Peers(e.self) {
		p := &e.peers[peer]
		p.next, p.matched, p.takeOver = end+1, false, false
	}
	if fenced := e.vouches(); fenced != None {
		e.peers[fenced].answered = false // its last answer to this replica may be older than the fence
	}
	e.add(Entry{Position: Position{Term: e.state.Term, Index: end + 1}, Kind: Noop})
}

// HandOver makes a leader ask a peer to take over, once that peer holds the whole log.
// The caller proposes nothing meanwhile.
func (e *elector) HandOver(peer int) { e.peers[peer].takeOver = e.role == Leader }

func (e *elector) takeOver(m Message) {
	if m.Term == e.state.Term && m.Last == e.log.last && e.mayLead() {
		e.askForVotes(Candidate)
	}
}
