package raft

// A seat that is out is filled by the node that last had it, or by the learner that the caller prefers, whichever has
// caught up. Until then a pair is worth more than a third voter. A learner for a seat that is taken has the voter
// taken out first. None of this bears on safety: any node may be added.

// A learner is a node that is to take a seat from another, as far as its requests show.
type learner struct {
	node   NodeID
	status Status
	// goal is this replica's commit at the learner's request before the last, and next at the last.
	goal, next uint64
}

// learners holds the one that is preferred for each seat.
type learners [Size]learner

// Prefer names the node that should have a seat, or with 0 none. Only that guest gets entries.
func (ls *learners) Prefer(seat int, node NodeID) {
	if l := &ls[seat]; l.node != node {
		*l = learner{node: node}
	}
}

// AnswerGuest is Answer for a node that is not known to occupy its seat: a learner, or one that has been retired.
// Its request has no effect, except that a replica which is no voter may learn from it who is.
func (n *Node) AnswerGuest(m Message) (reply Message) {
	if own := n.state.History; n.outcome == GoesOn && m.History.ID == own.ID && !m.History.Founding.Excludes(own.Founding) {
		if n.role == Recovering || n.Excluded() == n.self {
			n.learnRoster(m.Roster)
			n.reseat()
		}
		reply = n.serveLearner(m)
		n.tend()
	}
	reply.Kind, reply.From, reply.Status, reply.Guest = m.Kind, n.self, n.Status(), true
	return reply
}

func (n *Node) serveLearner(m Message) (reply Message) {
	l := &n.learners[m.From]
	if l.node != m.Node {
		return reply
	}
	if l.status.Incarnation != m.Incarnation {
		l.next = n.commit
	}
	hadCaughtUp := l.hasCaughtUp()
	l.status, l.goal, l.next = m.Status, l.next, n.commit
	if l.hasCaughtUp() && !hadCaughtUp && m.From == n.vouches() {
		n.callPartner()
	}
	if m.Kind == Fetch {
		reply = n.answerFetch(m)
	}
	return reply
}

func (l *learner) hasCaughtUp() bool {
	return l.status.Node != 0 && !l.status.Refills && l.status.Commit.Index >= max(l.goal, 1)
}

// isDue reports whether a seat has a learner that could take it at once.
func (n *Node) isDue(seat int) bool {
	l := &n.learners[seat]
	return l.hasCaughtUp() && l.node != n.nodesOf(n.lastRoster())[seat]
}

// candidate returns the last status of the node that would fill a seat, unless that has not been heard.
func (n *Node) candidate(seat int) (_ Status, heard bool) {
	if n.isDue(seat) && n.pairedOut() == seat {
		return n.learners[seat].status, true
	}
	p := &n.peers[seat]
	return p.status, p.answered
}

// tend makes a leader fill the seat that is out, and name the nodes once the shard's version allows that.
//
// If the partner is away, an addition could not be committed, and would only end the pair. If it is slow, the addition
// would wait behind any entries that it lacks, and rule out the reseed that does without it.
func (n *Node) tend() {
	last, seat := n.lastRoster(), n.vouches()
	switch {
	case n.role != Leader:
	case seat != None && n.commit == n.log.last.Index:
		s, heard := n.candidate(seat)
		hasCaughtUp := n.isDue(seat) || heard && !s.Refills && s.Commit.Index >= n.goal
		if partner := n.partner(); hasCaughtUp && n.peers[partner].answered && n.follows(partner) {
			nodes := n.nodesOf(last)
			nodes[seat] = s.Node
			n.change(seat, true, nodes)
		}
	case last.Out() == None && !last.IsNamed() && n.state.Version >= NamesNodes:
		n.change(None, true, n.founders)
	}
}

// MakeWay makes a leader take out the voter whose learner is due. The caller decides whether that learner is sound.
func (n *Node) MakeWay() {
	for _, peer := range Peers(n.self) {
		if n.isDue(peer) && n.lastRoster().IsNamed() {
			n.Fence(peer)
		}
	}
}

// noteReturn sets the goal for the node of a seat that is out, which is heard again.
func (n *Node) noteReturn() {
	n.goal = n.commit
	n.callPartner()
}

// callPartner makes a leader ask whether its partner is still there.
func (n *Node) callPartner() {
	if partner := &n.peers[n.partner()]; n.role == Leader {
		partner.answered, partner.hello = false, true
	}
}

// IsGuest reports whether the newest roster that is known has another node in this replica's seat.
func (n *Node) IsGuest() bool {
	_, last := n.outlook()
	return n.nodesOf(last)[n.self] != n.id
}

// LearnerCommit returns how far a learner that has been heard has committed, so that the log can keep the rest.
func (n *Node) LearnerCommit() (index uint64, ok bool) {
	for seat, l := range n.learners {
		if l.status.Node != 0 && l.node != n.peers[seat].node {
			return l.status.Commit.Index, true
		}
	}
	return 0, false
}

// CanDoWithout reports whether this replica is a voter of a committed roster in which a node has no seat, nor is to have one.
func (n *Node) CanDoWithout(node NodeID) bool {
	last := n.lastRoster()
	for seat, voter := range n.nodesOf(last) {
		if voter == node || n.learners[seat].node == node {
			return false
		}
	}
	return n.role != Recovering && n.Excluded() != n.self && last.Index <= n.commit
}
