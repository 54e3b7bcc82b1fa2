package raft

// One of a committed pair holds every committed entry, and nothing is committed without it. So if its partner is gone,
// it can freeze as a seed all alone, and begin a history in which a learner stands in. Nothing is lost.
//
// The seed may not know whether the learner's removal or addition is committed. The partner may then commit with
// the learner, so that one freezes too, after the seed. Every quorum of either roster has one of the two. So if
// both have forgotten nothing, and their logs are equal, that log has every committed entry.

// StandIn returns the seat whose learner could take the place of this replica's partner with no loss, or None.
func (n *Node) StandIn() int {
	seat := n.Excluded()
	if n.role == Recovering || seat == None || seat == n.self || n.Needed() > 0 {
		return None
	}
	if !n.Roster().IsNamed() || n.hasFixedPair() { // a replica may recover from the partner alone
		return None
	}
	s, heard := n.candidate(seat)
	if !heard || s.Refills || s.Commit.Index < n.commit || s.Role == Recovering && n.NeedsFrozenLearner() {
		return None
	}
	return seat
}

// FreezeAsSeed freezes a replica that has a StandIn, and returns the reseed that pairs the two.
// It may be recorded once it IsCopied, and if it NeedsFrozenLearner, only as WithLearner returns it.
func (n *Node) FreezeAsSeed(id HistoryID) (_ Reseed, ok bool) {
	seat := n.StandIn()
	if seat == None {
		return Reseed{}, false
	}
	learner, _ := n.candidate(seat)
	last := n.log.last
	roster := Roster{Term: leap(n.state.Term, uint64(id)), Index: last.Index + 1, Seat: Third(n.self, seat), Nodes: n.lastRoster().Nodes}
	roster.Nodes[seat], roster.Founding, n.standIn = learner.Node, n.state.History.Founding, learner.Node
	n.Freeze(id)
	n.Greet(seat)
	return Reseed{
		History: n.state.History.WithID(id), Seed: n.id, After: last, Roster: roster, Through: last.Index, Lossless: true,
	}, true
}

// IsCopied reports whether the learner of a seat has the frozen seed's log, so that the history begins on two disks.
// One that may be a voter must have no more than that.
func (n *Node) IsCopied(seat int) bool {
	s, heard := n.candidate(seat)
	return heard && s.Node == n.standIn && (s.Last == n.log.last || n.log.last.Less(s.Last) && !n.NeedsFrozenLearner())
}

// NeedsFrozenLearner reports whether the learner may be a voter, for all that the seed knows.
func (s *seating) NeedsFrozenLearner() bool { return s.pairedOut() == None }

// WithLearner completes the frozen seed's reseed by what its learner's Freeze has returned since it IsCopied.
// It fails if that learner may have committed more. Both must then thaw.
func (n *Node) WithLearner(r Reseed, learner Disk) (_ Reseed, ok bool) {
	if n.state.Frozen != r.History.ID || learner.Node != n.standIn || learner.History.ID != n.state.History.ID {
		return Reseed{}, false
	}
	if !learner.HadRecovered || learner.Last != r.After {
		return Reseed{}, false
	}
	// It may have elected the partner, whose entries of that term must not pass for the better log.
	r.Roster.Term = max(r.Roster.Term, leap(learner.Term, uint64(r.History.ID)))
	return r, true
}
