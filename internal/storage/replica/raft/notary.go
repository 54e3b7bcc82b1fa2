package raft

// Recovery needs every other voter, because an earlier process may have made a promise to any of them. A replica with
// notaries can do without one that is absent. Package notary keeps this invariant: no message leaves a replica that has
// recovered until a notary has saved its Promise. What the notaries recall therefore bounds all that the replica has
// ever told anybody, whatever has happened to its disk:
//
//   - Every entry that it has sent or acknowledged was in a log that ended at or before Promise.Last. Any log that is as
//     up to date holds those of them that were committed, as in an election.
//   - Every vote that it has cast, and every term that it has led, was at or before Promise.Term.
//
// So the replica moves beyond that term, and recovers once its log is that up to date. A good disk already is. A bad one
// may catch up from the peer that answers, and otherwise waits for the absent one.
//
// The replica must still hear one peer, which has called it back and so rules out a second process of its name. And it
// must ask the map, since the absent peer may be the only one to know of a reseed.

// A Promise bounds what a replica has told its peers.
type Promise struct {
	Term uint64
	Last Position
}

// Covers reports whether p goes at least as far as another promise, in both respects.
func (p Promise) Covers(other Promise) bool { return p.Term >= other.Term && !p.Last.Less(other.Last) }

// With returns the least promise that covers both.
func (p Promise) With(other Promise) Promise {
	if p.Last.Less(other.Last) {
		p.Last = other.Last
	}
	return Promise{max(p.Term, other.Term), p.Last}
}

// notaries is what a replica that recovers knows of them.
type notaries struct {
	// areUnknown says that the map has yet to name them. No promise could be saved, so recovery must not end.
	areUnknown bool
	// recalled is their answer, or zero. term is the one that the replica has entered for that.
	recalled Promise
	term     uint64
}

// Promise returns what a notary must have saved before anything that the Node now says may leave.
// It is zero while the replica recovers or is frozen, since it then promises nothing.
func (n *Node) Promise() Promise {
	if n.role == Recovering {
		return Promise{}
	}
	return Promise{n.state.Term, n.log.last}
}

// Appointed ends the wait that Config.AwaitsNotaries has asked for.
func (n *Node) Appointed() {
	if n.notaries.areUnknown {
		n.notaries.areUnknown = false
		n.plan()
		n.recover()
	}
}

// NeedsNotaries reports whether their answer might let the replica recover beside a peer that is absent.
func (n *Node) NeedsNotaries() bool {
	if n.role != Recovering || n.state.Frozen != 0 || n.notaries != (notaries{}) || n.state.Version < NamesNodes {
		return false
	}
	peers := Peers(n.self)
	return n.Obstacle() == PeerAway && (n.isOnlyAbsentee(peers[0]) || n.isOnlyAbsentee(peers[1]))
}

func (n *Node) isOnlyAbsentee(peer int) bool {
	return n.recovery.tried[peer] && !n.recovery.heard[peer] && n.recovery.heard[Third(n.self, peer)]
}

// HeardFromNotaries gives the last promise of the replica's earlier processes, as the notaries have it since this start.
func (n *Node) HeardFromNotaries(recalled Promise) {
	if n.role != Recovering || n.state.Frozen != 0 {
		return
	}
	// It leaps because the notaries' disks might be bad too. See fork.go.
	n.enterTerm(leap(max(n.state.Term, recalled.Term), n.incarnation))
	n.notaries.recalled, n.notaries.term = recalled, n.state.Term
	n.plan()
	n.recover()
}

// notariesSpeakFor reports whether the replica can do without a peer.
// A peer that knows of a later recovery than the notaries do shows that they have gone back in time too.
func (n *Node) notariesSpeakFor(peer int) bool {
	third := n.recovery.replies[Third(n.self, peer)]
	return n.notaries.term > 0 && n.isOnlyAbsentee(peer) && third.Joined[n.self] <= n.notaries.recalled.Term
}
