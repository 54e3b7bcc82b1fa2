package raft

// An Override records that an operator has made two replicas go on without the third. The log may
// then differ from what the third has committed, so that one must discard its disk if it returns.
type Override struct {
	// Term is the first term after the override, or 0 if there has been none.
	Term uint64
	// Absent is the replica that was given up, or None.
	Absent int
}

// overrideStep separates the terms after an override from any that the absent replica can have reached.
const overrideStep = 1 << 32

// Override ends the wait that Obstacle reports, and returns true. Committed entries may be lost by it.
// It needs one peer that answers.
func (n *Node) Override() bool {
	absent := None
	for _, peer := range Peers(n.self) {
		if n.peers[peer].reachable {
			continue
		}
		if absent != None {
			return false
		}
		absent = peer
	}
	if n.Obstacle() == NoObstacle {
		return false
	}
	n.recovery.forced, n.recovery.absent = true, absent
	if absent != None {
		n.enterTerm((n.state.Term/overrideStep + 1) * overrideStep)
		n.state.Override = Override{n.state.Term, absent}
	}
	for _, peer := range Peers(n.self) {
		n.Greet(peer)
	}
	return true
}

// overridden returns the absent replica of an override that no leader has yet turned into a fence, or None.
func (n *Node) overridden() int {
	if n.state.Override.Term > n.log.last.Term {
		return n.state.Override.Absent
	}
	return None
}

// learnOverride spreads an override. It returns false if either end of the message must first discard its disk.
func (n *Node) learnOverride(m Message) bool {
	own := n.state.Override
	switch {
	case n.diverged:
	case m.Override.Term < own.Term:
		return own.Absent != m.From
	case m.Override.Term == own.Term:
	case m.Override.Absent == n.self && (n.log.last.Index > 0 || n.stored > 0):
		n.diverged = true
	default:
		n.state.Override = m.Override
	}
	return !n.diverged
}

// Diverged reports whether the shard has gone on without entries that this replica may have committed.
// The caller must then stop using the Node, and start again with a blank disk.
func (n *Node) Diverged() bool { return n.diverged }
