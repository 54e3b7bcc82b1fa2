package raft

// A leader may have appended entries that no follower has room for. Nothing after them can then be committed, be it
// the deletion that would make room, or the lift that would let the third replica count.
//
// So it has itself elected again, by every peer that could have helped to commit them. Those peers have then left
// the old terms, and their replies show what they hold. An entry that none of them holds was never committed, and no
// earlier leader can commit it now. The new term's first entry takes its place.
//
// A peer commits neither its own fence nor what follows that. So the fence goes too if only that peer holds it,
// and the peer then counts again for the entries before it, for which the third replica has no room.

// A retraction is the state of such an election.
type retraction struct {
	// voters counts the votes that are still needed. It is 0 in any other election.
	voters int
	// held is the last index that may be committed.
	held uint64
	// fence, if its Index is not 0, is in force. Its replica has committed nothing since, and is not asked.
	fence Roster
}

// Retract makes a leader drop the entries that no follower holds. It reports whether it has begun to.
func (e *elector) Retract() bool {
	r, fenced := retraction{held: e.commit}, None
	if f := e.Roster(); f.Out() != None {
		r.fence, fenced = f, f.Out()
	}
	if e.role != Leader || fenced == e.self {
		return false
	}
	for _, peer := range Peers(e.self) {
		p := &e.peers[peer]
		if peer == fenced {
			continue
		}
		if !p.reachable || p.status.Role == Recovering || e.mayHaveCommitted(peer, p.status.Last) >= e.log.last.Index {
			return false
		}
		r.voters++
	}
	e.askForVotes(Candidate)
	for _, peer := range Peers(e.self) {
		e.peers[peer].vote = peer != fenced
	}
	e.retraction = r
	return true
}

// mayHaveCommitted returns the last of this log's entries that a peer, whose log ends at last, can have committed.
func (s *seating) mayHaveCommitted(peer int, last Position) uint64 {
	if f := s.lastRoster(); f.Out() == peer {
		return min(last.Index, f.Index-1)
	}
	return last.Index
}

// countRetraction takes a vote, and leads once it has all.
func (e *elector) countRetraction(m Message) {
	r := &e.retraction
	r.held = max(r.held, e.mayHaveCommitted(m.From, m.Last))
	if r.voters--; r.voters > 0 {
		return
	}
	end := min(max(r.held, e.commit), e.log.last.Index)
	if r.fence.Index > 0 && e.log.rosterAt(end) != r.fence {
		end = e.log.last.Index // the fence may have been lifted, so the peer that was not asked may hold more
	}
	e.lead(end)
}
