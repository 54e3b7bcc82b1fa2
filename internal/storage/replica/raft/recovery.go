package raft

import "slices"

// Raft trusts a disk to keep every vote and every entry that it acknowledged. A replica cannot tell an old
// copy of its disk from the current one, so at every start it assumes that it may have lost some.
//
//  1. It greets its peers, and each moves to its next term. It greets them again until both are in the same one.
//     The replica has never led or voted in that term, so no message from before the start can still
//     complete an election or a commit.
//  2. From those replies it takes the best log as its target. One peer that has recovered itself, and vouches for
//     a fence, does for both.
//  3. It fetches until its own log is as good as the target. Only then does it vote and acknowledge.
//
// If this replica's disk is bad, then its peers' disks are good, by the one assumption that a shard makes.
// Each of its promises was made to one of them, so the steps above restore or void it. If its disk is good,
// the steps do no harm, whatever the peers' disks are.

// A recovery is the state of the role Recovering.
type recovery struct {
	// replies holds each peer's latest reply, if heard. A request would not do, since it may be older than this start.
	replies [Size]Status
	heard   [Size]bool
	// witnessed says that those who write were asked, and saved is the last entry of which they were told.
	witnessed bool
	saved     Position
	// planned says that the target is known. The peers were in term then.
	planned bool
	target  Position
	term    uint64
	// forced says that an operator accepts the loss of what only bad or absent disks held.
	// absent is the peer that was given up then, or None.
	forced bool
	absent int
	// undecided is the end of the log when recovery ended.
	undecided Position
}

// force lets the replica recover from what is left after an override.
func (r *recovery) force(absent int) { r.forced, r.absent, r.planned = true, absent, false }

// An Obstacle is why a shard cannot go on without a peer or an operator.
type Obstacle int

const (
	// NoObstacle means that nothing is known to be in the way.
	NoObstacle Obstacle = iota
	// PeerAway means that a peer which does not answer may hold the only good copy of a committed entry.
	PeerAway
	// TwoLost means that two disks are lost, so that committed entries may be gone.
	TwoLost
	// FencerAway means that the fenced replica is back, and one of the two that must lift the fence is not.
	FencerAway
)

// welcome leaves the current term when a peer has restarted.
func (n *Node) welcome(m Message) {
	p := &n.peers[m.From]
	if m.Role != Recovering || m.Incarnation == p.greeted {
		return
	}
	p.greeted = m.Incarnation
	wasLeader, next := n.role == Leader, n.state.Term+1
	if n.role == Recovering {
		next = n.leapFrom(n.state.Term)
	}
	n.enterTerm(next)
	if wasLeader {
		n.Campaign()
	}
}

func (n *Node) learnJoined(joined [Size]uint64) {
	for replica, term := range joined {
		switch {
		case term <= n.state.Joined[replica]:
		case replica == n.self && n.role == Recovering:
			n.state.Lost = true
		default:
			n.state.Joined[replica] = term
		}
	}
}

// hasBadDisk reports whether a peer says that its disk is lost, or has one from before its last recovery.
func (n *Node) hasBadDisk(peer int, s Status) bool {
	return s.Lost || s.Joined[peer] < n.state.Joined[peer]
}

// Witnessed gives the last entry of which writers were told before this start, as far as they remember.
// Beside a peer that recovers too, a Node waits for that, since the two may have lost the same entries.
func (n *Node) Witnessed(saved Position) {
	n.recovery.witnessed, n.recovery.saved = true, saved
	n.plan()
	n.recover()
}

// plan sets the target if the replies allow it. Every target that they ever allowed is good enough, so the
// least is kept: the peers' logs grow meanwhile, and may drop entries that were never committed.
func (n *Node) plan() {
	if n.role != Recovering {
		return
	}
	r := &n.recovery
	sources, _ := n.chooseSources()
	var target Position
	for _, source := range sources {
		// A peer in a lower term could still take entries that this replica sent as a leader before the start.
		if source.Term != sources[0].Term {
			return
		}
		if target.Less(source.Last) {
			target = source.Last
		}
	}
	if len(sources) > 0 && (!r.planned || target.Less(r.target)) {
		r.planned, r.target, r.term = true, target, sources[0].Term
	}
}

// chooseSources returns the replies that together speak for every promise of this replica's, or why there are none.
func (n *Node) chooseSources() ([]Status, Obstacle) {
	r := &n.recovery
	var heard []Status
	sound := 0
	for _, peer := range Peers(n.self) {
		reply := r.replies[peer]
		if !r.heard[peer] || Era(reply.Term) < Era(n.log.At(n.commit).Term) { // that peer doubts this replica's era
			continue
		}
		heard = append(heard, reply)
		if n.hasBadDisk(peer, reply) {
			continue
		}
		sound++
		// Under a fence on the third replica, this peer took part in every decision.
		// Under a fence on this replica, none of its promises has counted since.
		// Older releases also vouch while they recover.
		if reply.Vouches != None && reply.Role != Recovering {
			return []Status{reply}, NoObstacle
		}
	}
	givenUp := len(heard) == 1 && r.forced && r.absent != None && !r.heard[r.absent]
	switch all := n.extentWith(heard); {
	case len(heard) < 2 && !givenUp:
		return nil, PeerAway
	case sound < 2 && n.state.Lost && !r.forced:
		return nil, TwoLost
	case all.forced && n.isOverriding() && all.ahead > all.commit:
		return nil, NoObstacle // its replica is about to adopt that store
	case all.ahead > all.last:
		return nil, TwoLost // two logs had what that store has
	case !r.witnessed && slices.ContainsFunc(heard, func(s Status) bool { return s.Role == Recovering }):
		return nil, NoObstacle
	case Era(r.saved.Term) >= Era(n.state.Term) && all.best.Less(r.saved):
		return nil, TwoLost
	default:
		return heard, NoObstacle
	}
}

// recover ends the role Recovering, once the log and the store are whole.
func (n *Node) recover() {
	r := &n.recovery
	if n.role != Recovering || !r.planned || n.log.last.Less(r.target) || n.stored < n.log.base.Index {
		return
	}
	if n.inherited > n.log.last.Index && Era(n.state.Term) > Era(n.log.last.Term) {
		n.conflict = Overridden // the store has applied entries that the override has given up
	}
	if n.conflict != NoConflict {
		return
	}
	n.role = Follower
	n.state.Lost, n.state.Joined[n.self] = false, max(r.term, n.state.Joined[n.self])
	r.undecided = n.log.last
	if f := n.log.lastFence(n.log.last.Index); f.Index > 0 && !f.Lifts && f.Replica == n.self {
		r.undecided = n.log.At(max(f.Index, n.commit)) // it has helped to commit nothing after the fence
	}
	for _, peer := range Peers(n.self) {
		n.Greet(peer)
	}
}

// Readable reports whether the commit index covers every entry that this replica has helped to commit.
// After a start that takes until the log's end at that time is committed or replaced.
func (n *Node) Readable() bool {
	undecided := n.recovery.undecided
	return n.role != Recovering && (n.commit >= undecided.Index || n.log.At(n.commit).Term > undecided.Term)
}

// Obstacle says what keeps the replica from recovering, or the shard from committing.
func (n *Node) Obstacle() Obstacle {
	if n.role == Recovering && !n.recovery.planned {
		_, obstacle := n.chooseSources()
		return obstacle
	}
	if source := &n.peers[n.source()]; n.role == Recovering && n.log.last.Less(n.recovery.target) &&
		(!source.reachable || source.status.Last.Less(n.recovery.target)) {
		return PeerAway // the one that has the target
	}
	excluded := n.Excluded()
	for _, peer := range Peers(n.self) {
		other := Third(n.self, peer)
		if excluded != None && excluded != peer && !n.peers[peer].reachable && n.peers[other].reachable {
			return FencerAway
		}
	}
	return NoObstacle
}
