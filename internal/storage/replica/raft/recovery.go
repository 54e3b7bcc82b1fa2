package raft

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/logid"
)

// Raft trusts a disk to keep every vote and every entry that it acknowledged. A replica cannot tell an old
// copy of its disk from the current one, so at every start it assumes that it may have lost some.
//
//  1. It greets the members of the newest committed roster that anyone shows, and of the best log's last one.
//     Each moves to its next term. It greets them again until they are in the same one. The replica has never led
//     or voted in that term, so no message from before the start can still complete an election or a commit.
//  2. It asks the map too, unless those are one roster of three, and both peers have recovered. Otherwise they
//     may all be retired nodes on old disks, or its partner may not know of a reseed. Its history must be the map's,
//     and some log must reach the map's mark.
//  3. It takes the best of the members' logs as its target, and fetches until its own is as good.
//     Only then does it vote and acknowledge.
//
// A replica that has been added since its start needs only one of the members. See new_voter.go.
// So does one whose notaries answer. See notary.go.
//
// If this replica's disk is bad, then the other members' disks are good, by the one assumption that a shard makes.
// Each of its promises was made to one of them, so the steps above restore or void it. If its disk is good,
// the steps do no harm, whatever the peers' disks are.

// A recovery is the state of the role Recovering.
type recovery struct {
	// replies holds each peer's latest reply, if heard. A request would not do, since it may be older than this start.
	replies [Size]Status
	heard   [Size]bool
	sources [Size - 1]Status // room for chooseSources
	// tried marks the peers that have answered or failed.
	tried [Size]bool
	// asked says that the map has answered since the start, and mark is from its last answer.
	asked bool
	mark  Position
	// hasAskedWriters says that those who write were asked, and saved is the last entry of which they were told.
	hasAskedWriters bool
	saved           Position
	// planned says that the target is known. The peers were in term then.
	planned bool
	target  Position
	term    uint64
	// undecided is the end of the log when recovery ended.
	undecided Position
}

// An Obstacle is why a shard cannot go on without a peer or an operator.
type Obstacle int

const (
	// NoObstacle means that nothing is known to be in the way.
	NoObstacle Obstacle = iota
	// PeerAway means that a peer which does not answer may hold the only good copy of a committed entry.
	PeerAway
	// TwoLost means that two disks are lost, so that committed entries may be gone.
	TwoLost
	// PartnerAway means that the replica which is out is back, and one of the pair that must add it is not.
	PartnerAway
	// MapAway means that the map has yet to answer.
	MapAway
	// MapOlder means that the map does not know this disk's history.
	MapOlder
	// OtherFounding means that the map has another founding than this disk.
	OtherFounding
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
		next = leap(n.state.Term, n.incarnation)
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
func (d *durable) hasBadDisk(peer int, s Status) bool {
	return s.Lost || s.Joined[peer] < d.state.Joined[peer]
}

// HeardFromWriters gives the last entry of which writers were told before this start, as far as they remember.
// Beside a peer that recovers too, a Node waits for that, since the two may have lost the same entries.
func (n *Node) HeardFromWriters(saved Position) {
	if n.recovery.hasAskedWriters = true; n.recovery.saved.Less(saved) {
		n.recovery.saved = saved
	}
	n.plan()
	n.recover()
}

// plan sets the target if the replies allow it. Every target that they ever allowed is good enough, so the
// least is kept: the peers' logs grow meanwhile, and may drop entries that were never committed.
func (n *Node) plan() {
	if n.role != Recovering || n.state.Frozen != 0 || n.IsSeeding() || n.mapObstacle == OtherFounding {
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
func (n *Node) chooseSources() (sources []Status, _ Obstacle) {
	sources, obstacle := n.gatherSources()
	if len(sources) > 0 && n.notaries.areUnknown {
		return nil, MapAway
	}
	return sources, obstacle
}

func (n *Node) gatherSources() (sources []Status, _ Obstacle) {
	r := &n.recovery
	committed, last := n.outlook()
	if reply, ok := n.voucher(); ok {
		return n.believe(reply)
	}
	if n.state.Version < NamesNodes {
		committed, last = Roster{}, Roster{}
	}
	best, end, ahead := n.log.last, n.log.last.Index, n.Status().Ahead
	hasBadPeer, isNotarised := false, false
	sources = r.sources[:0]
	for _, peer := range Peers(n.self) {
		reply := r.replies[peer]
		switch {
		case peer == committed.Out() && peer == last.Out():
			continue
		case !r.heard[peer] && n.isNewVoter(committed, last, Third(n.self, peer)):
			continue
		case n.notariesSpeakFor(peer):
			isNotarised = true
			continue
		case !r.heard[peer]:
			return nil, PeerAway
		case best.Less(reply.Last):
			best = reply.Last
		}
		lacksPair := committed.Out() == Third(n.self, peer) && reply.LastRoster.Index < committed.Index // it took both to commit
		sources, hasBadPeer = append(sources, reply), hasBadPeer || n.hasBadDisk(peer, reply) || lacksPair
		end, ahead = max(end, reply.Last.Index), max(ahead, reply.Ahead)
	}
	isCold := isNotarised || slices.ContainsFunc(sources, func(s Status) bool { return s.Role == Recovering })
	lacksEntries := TwoLost
	if isNotarised { // the absent peer may have them
		lacksEntries = PeerAway
	}
	switch {
	case isNotarised && best.Less(n.notaries.recalled.Last):
		return nil, PeerAway
	case hasBadPeer && n.state.Lost:
		return nil, lacksEntries
	case ahead > end: // two logs had what that store has
		return nil, lacksEntries
	case n.state.Version >= NamesNodes && !r.asked && (isCold || committed != last || committed.Out() != None):
		return nil, MapAway
	case isCold && !n.hasAskedAround(): // those may yet show two bad disks
		return nil, NoObstacle
	case best.Less(r.mark), logid.Era(r.saved.Term) >= logid.Era(n.state.Term) && best.Less(r.saved):
		return nil, lacksEntries
	case isNotarised: // the replica has left every term in which it may have promised anything, whatever the peer's is
		return append(sources[:0], Status{Term: n.notaries.term, Last: best}), NoObstacle
	default:
		return sources, NoObstacle
	}
}

// recover ends the role Recovering, once the log and the store are whole.
func (n *Node) recover() {
	r := &n.recovery
	if n.role != Recovering || !r.planned || n.log.last.Less(r.target) || n.stored < n.log.base.Index {
		return
	}
	if n.outcome != GoesOn {
		return
	}
	n.role = Follower
	n.state.Lost, n.state.Joined[n.self] = false, max(r.term, n.state.Joined[n.self])
	r.undecided = n.log.last
	if f := n.lastRoster(); f.Out() == n.self {
		r.undecided = n.log.At(max(f.Index, n.commit)) // it has helped to commit nothing after the fence
	}
	for _, peer := range Peers(n.self) {
		n.Greet(peer)
	}
	n.vet()
}

// IsGreeting reports whether the replica has yet to find out how far it must catch up.
func (n *Node) IsGreeting() bool {
	return n.role == Recovering && !n.recovery.planned && !n.IsSeeding()
}

// Readable reports whether the commit index covers every entry that this replica has helped to commit.
// After a start that takes until the log's end at that time is committed or replaced.
func (n *Node) Readable() bool {
	undecided := n.recovery.undecided
	return n.role != Recovering && (n.commit >= undecided.Index || n.log.At(n.commit).Term > undecided.Term)
}

// Obstacle says what keeps the replica from recovering, or the shard from committing.
func (n *Node) Obstacle() Obstacle {
	switch {
	case n.mapObstacle != NoObstacle && n.role == Recovering:
		return n.mapObstacle
	case n.state.Frozen != 0, n.IsSeeding():
		return NoObstacle
	case n.role == Recovering && !n.recovery.planned:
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
			return PartnerAway
		}
	}
	return NoObstacle
}

// voucher returns the reply from which a replica may recover alone, if there is one.
// Its sender is one of a fixed pair, and has recovered itself.
func (n *Node) voucher() (_ Status, ok bool) {
	for _, peer := range Peers(n.self) {
		reply := n.recovery.replies[peer]
		isFixed := n.state.Version < NamesNodes || reply.Roster.Fixed && reply.Roster == n.newest
		if n.recovery.heard[peer] && isFixed && reply.Vouches != None && !n.hasBadDisk(peer, reply) {
			return reply, true
		}
	}
	return Status{}, false
}

// believe makes a voucher the only source, unless an override has given it up while it was cut off.
// It cannot know that itself, but the third replica or a root may.
func (n *Node) believe(voucher Status) ([]Status, Obstacle) {
	peers := Peers(n.self)
	switch latest := max(n.recovery.saved.Term, n.peers[peers[0]].term, n.peers[peers[1]].term); {
	case n.state.Version < NamesNodes:
	case !n.hasAskedAround():
		return nil, NoObstacle
	case logid.Era(latest) > logid.Era(voucher.Term):
		return nil, TwoLost
	}
	return []Status{voucher}, NoObstacle
}

// hasAskedAround reports whether the roots and both peers have answered or failed.
func (n *Node) hasAskedAround() bool {
	peers := Peers(n.self)
	return n.recovery.hasAskedWriters && n.recovery.tried[peers[0]] && n.recovery.tried[peers[1]]
}
