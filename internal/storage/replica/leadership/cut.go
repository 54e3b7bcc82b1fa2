package leadership

import (
	"cmp"
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A peer that does not answer its leader may be dead, or the link between the two may be cut. A fence is right for a
// death. For a cut it would leave a sound replica unread, and the shard with no copy to spare. So the leader probes:
// it asks the third replica to greet the silent peer, and acts on the outcome.
//
//	The third replica           The leader
//	misses the peer too         fences the peer.
//	reaches it                  hands over to the third replica, which lifts any fence that the peer has.
//	reaches it, but is benched  waits, and fences nobody.
//	could not lead              fences the peer, since no leader would reach it.
//
// The first probe leaves before the leader's own call has failed, so a dead peer is fenced no later for it.
//
// The new leader probes the same link while it owes the lead to the preferred replica, and gives the lead back only
// once no probe has failed for linkProbation. A link that flaps therefore moves the lead once.
const (
	// ProbeTimeout is how long the probed replica waits for the answer to its greeting.
	ProbeTimeout = 1500 * time.Millisecond
	// doubtAfter is how long a call of the leader's may be in flight before the link is probed.
	doubtAfter = time.Second
	// Probes are urgentProbeEvery apart while a fence depends on them, and otherwise probeEvery.
	urgentProbeEvery, probeEvery = 500 * time.Millisecond, 2 * time.Second
	linkProbation                = time.Minute
)

// A Reach is the outcome of a probe.
type Reach uint8

const (
	// Unknown means that the probed replica did not answer.
	Unknown Reach = iota
	// Reached means that its greeting was answered.
	Reached
	// Missed means that its greeting was not answered.
	Missed
)

// A probe holds what a leader knows of one follower's calls to the other follower.
type probe struct {
	// The latest probe began at began, and isRunning until Probed is called.
	began     time.Time
	isRunning bool
	// reach is the outcome of the last probe that has ended, which began at asked.
	reach Reach
	asked time.Time
	// reachedSince is since when every probe has reached a peer that the leader doubts, or zero.
	reachedSince time.Time
}

// cuts is what a replica knows of the link between its two peers.
type cuts struct {
	// probes is indexed by the replica that is asked.
	probes [raft.Size]probe
	// lastCut is when the link was last found cut while this replica reached both of its ends.
	lastCut time.Time
	// recoveries is indexed by the replica that recovers.
	recoveries [raft.Size]peerRecovery
}

// A peerRecovery is a leader's record of one process that has yet to recover.
type peerRecovery struct {
	incarnation uint64
	since       time.Time
	wasFenced   bool
}

// Probed reports the outcome of a probe that Actions.Probe has asked for.
func (m *Machine) Probed(now time.Time, via int, reach Reach) {
	p := &m.cuts.probes[via]
	p.isRunning, p.reach, p.asked = false, reach, p.began
	switch reach {
	case Reached:
		p.reachedSince = cmp.Or(p.reachedSince, now)
	case Missed:
		p.reachedSince, m.cuts.lastCut = time.Time{}, now
	case Unknown:
	}
}

// Bridged reports that this replica has reached a peer on behalf of a leader whose own calls to that peer fail.
func (m *Machine) Bridged(now time.Time) { m.cuts.lastCut = now }

// probeLinks makes a leader start the probes that are due.
func (m *Machine) probeLinks() {
	for _, via := range raft.Peers(m.Self) {
		p, target := &m.cuts.probes[via], raft.Third(m.Self, via)
		if !m.reaches(target) {
			m.cuts.lastCut = time.Time{} // the fault may well be the target's own
		} else if p.reach == Missed && m.peer(target).Answered.Before(p.asked) {
			m.actions.Greet[target] = true // to find out whether it is
		}
		isDoubted := m.doubts(target)
		if !isDoubted {
			p.reachedSince = time.Time{}
		}
		every := probeEvery
		switch {
		case !m.reaches(via):
			continue
		case isDoubted && m.counts(via):
			if m.shard.Excluded == raft.None {
				every = urgentProbeEvery
			}
		case m.reaches(target) && (via == m.preferred || m.isSlowToRecover(via)):
		default:
			continue
		}
		if !p.isRunning && m.due(p.began.Add(every)) {
			p.began, p.isRunning, m.actions.Probe[via] = m.now, true, true
		}
	}
}

// reaches reports whether a peer answers this replica's calls.
func (m *Machine) reaches(peer int) bool { return m.peer(peer).Reachable && !m.peer(peer).Unanswered }

// doubts reports whether the last call to a peer has failed, or the one in flight is late.
func (m *Machine) doubts(peer int) bool {
	p := m.peer(peer)
	return p.Unanswered || !p.Called.IsZero() && m.due(p.Called.Add(doubtAfter))
}

// couldLead reports whether a peer would serve the shard as its leader.
func (m *Machine) couldLead(peer int) bool {
	p := m.peer(peer)
	return m.counts(peer) && !p.Leaving && !p.Unfit && !p.Stuck && !p.Damaged
}

// isBeyondReach reports whether no voter that could lead reaches a peer whose calls from this leader fail.
func (m *Machine) isBeyondReach(peer int) bool {
	third := raft.Third(m.Self, peer)
	p := &m.cuts.probes[third]
	return !m.couldLead(third) || p.reach == Missed && !p.asked.Before(m.peer(peer).FailingSince)
}

// isCutFromAPeer reports whether a whole call to a peer has failed while the third replica kept reaching that peer.
// One successful probe would not show a cut, since the peer may have come back, or died, between the two calls.
func (m *Machine) isCutFromAPeer() bool {
	for _, peer := range raft.Peers(m.Self) {
		target, p := m.peer(peer), &m.cuts.probes[raft.Third(m.Self, peer)]
		isBridged := p.reach == Reached && !p.isRunning && !p.reachedSince.IsZero()
		if isBridged && target.Unanswered && target.Failed.After(p.reachedSince) && m.due(p.reachedSince.Add(fenceAfter)) {
			return true
		}
	}
	return false
}

// hasLinkHeld reports whether the link between the followers has been sound for long enough that either may lead.
func (m *Machine) hasLinkHeld() bool { return m.due(m.cuts.lastCut.Add(linkProbation)) }

// isSlowToRecover reports whether a voter's process has been recovering for fenceAfter, and has not been fenced for that.
func (m *Machine) isSlowToRecover(peer int) bool {
	p, r := m.peer(peer), &m.cuts.recoveries[peer]
	if p.Role != raft.Recovering || !m.reaches(peer) {
		return false
	}
	if r.since.IsZero() || r.incarnation != p.Incarnation {
		*r = peerRecovery{incarnation: p.Incarnation, since: m.now}
	}
	r.wasFenced = r.wasFenced || m.shard.Excluded == peer
	return m.shard.Excluded == raft.None && !r.wasFenced && m.due(r.since.Add(fenceAfter))
}

// isStrandedByCut reports whether a voter has restarted behind a cut link. It counts for nothing until it has heard both
// peers, or has been added anew. So the leader fences it, once, and adds it again as soon as it has caught up.
func (m *Machine) isStrandedByCut(peer int) bool {
	p, third := &m.cuts.probes[peer], raft.Third(m.Self, peer)
	return m.isSlowToRecover(peer) && p.reach == Missed && p.asked.After(m.cuts.recoveries[peer].since) &&
		m.counts(third) && !m.peer(third).Answered.Before(p.asked)
}
