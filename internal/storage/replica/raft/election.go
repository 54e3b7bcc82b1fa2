package raft

// Campaign starts an election, or starts it again. The caller decides when a leader is missing.
// It does nothing on a leader, or on a replica that is recovering, fenced or without room.
func (n *Node) Campaign() {
	if n.role != Leader && n.mayLead() {
		n.askForVotes(PreCandidate)
	}
}

// Depose is Campaign against a leader that answers. It is not asked, since its reply would end the campaign.
func (n *Node) Depose() {
	leader := n.leader
	if n.Campaign(); leader != None && n.role == PreCandidate {
		n.peers[leader].vote = false
	}
}

// SetRoom says whether the log has room for the first entry of a term. A replica that won without it would fail
// and start again, which ends any term that a peer has won meanwhile.
func (n *Node) SetRoom(fits bool) { n.noRoom = !fits }

func (n *Node) mayLead() bool {
	// A log that lacks a committed roster would ask other nodes than its own voters.
	return n.role != Recovering && n.Excluded() != n.self && !n.noRoom && (n.newest.Index <= n.commit || !n.newest.isNamed())
}

// askForVotes asks each peer that counts. One vote, with the replica's own, is a quorum.
func (n *Node) askForVotes(role Role) {
	if role == Candidate {
		n.enterTerm(n.state.Term + 1)
		n.state.Vote = n.self
	}
	n.role, n.leader, n.retraction = role, None, retraction{}
	for _, peer := range Peers(n.self) {
		n.peers[peer].vote = peer != n.Excluded()
	}
}

func (n *Node) answerPreVote(m Message) bool {
	switch {
	case n.role == Recovering || n.role == Leader || m.Term < n.state.Term:
		return false
	case m.Last.Less(n.log.last), n.role == PreCandidate && m.Last == n.log.last && n.self < m.From:
		// This replica is the better one, so it asks in turn if it misses a leader too.
		// Of two equals that ask at once only one goes on, so that they do not split the vote.
		if n.leader == None && n.role != Candidate {
			n.Campaign()
		}
		return false
	default:
		if n.role == PreCandidate {
			n.follow(None)
		}
		return true
	}
}

func (n *Node) answerVote(m Message) bool {
	free := n.state.Vote == None || n.state.Vote == m.From
	if n.role == Recovering || m.Term != n.state.Term || !free || m.Last.Less(n.log.last) {
		return false
	}
	n.state.Vote = m.From
	return true
}

func (n *Node) countVote(m Message) {
	current := m.Term == n.state.Term
	switch {
	case m.Kind == PreVote && n.role == PreCandidate && current:
		n.peers[m.From].vote = false
		if m.OK && n.mayLead() { // it may have fetched a fence on itself since it asked
			n.askForVotes(Candidate)
		}
	case m.Kind == Vote && n.role == Candidate && current:
		asked := n.peers[m.From].vote
		n.peers[m.From].vote = false
		switch {
		case !m.OK || !asked:
		case n.retraction.voters > 0:
			n.countRetraction(m)
		default:
			n.lead(n.log.last.Index)
		}
	}
}

// lead begins a term, whose first entry follows the index end.
func (n *Node) lead(end uint64) {
	n.role, n.leader = Leader, n.self
	for _, peer := range Peers(n.self) {
		p := &n.peers[peer]
		p.next, p.matched, p.takeOver = end+1, false, false
	}
	if fenced := n.vouches(); fenced != None {
		n.peers[fenced].answered = false // its last answer to this replica may be older than the fence
	}
	n.add(Entry{Position: Position{n.state.Term, end + 1}, Kind: Noop})
}

// HandOver makes a leader ask a peer to take over, once that peer holds the whole log.
// The caller proposes nothing meanwhile.
func (n *Node) HandOver(peer int) { n.peers[peer].takeOver = n.role == Leader }

func (n *Node) takeOver(m Message) {
	if m.Term == n.state.Term && m.Last == n.log.last && n.mayLead() {
		n.askForVotes(Candidate)
	}
}
