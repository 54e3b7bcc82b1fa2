package leadership

import (
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

const (
	// The wait for another replica to win an election grows between these.
	minElectionWait, maxElectionWait = 100 * time.Millisecond, 2 * time.Second
	// A replica whose store is maxLag behind would make a poor leader. It lets its peer ask first, for headStart.
	maxLag, headStart = 500 * time.Millisecond, 300 * time.Millisecond
	// After a start the preferred replica gets firstHeadStart, so that the leaders of a new cluster need not move.
	firstHeadStart = time.Second
	// When the lead site fails, the next site gets siteHeadStart, so that the lead need not move a second time.
	siteHeadStart = 100 * time.Millisecond
	// A peer is fenced once its calls have failed for fenceAfter. It must have missed two, which discounts
	// a pause of this process's own.
	fenceAfter = 2 * time.Second
	// A leader's entries wait so long for followers that have no room for them. That doubles while nothing is
	// committed, since each retraction takes a little of the room that is left.
	minRetractAfter, maxRetractAfter = time.Second, 5 * time.Minute
)

// election is what a replica remembers of its attempts to find a leader.
type election struct {
	// term is the latest seen. The replica campaigns at campaignAt, if that is not zero.
	term       uint64
	campaignAt time.Time
	wait       time.Duration
	hadLeader  bool
	// incumbent says that the last leader that the replica knew was itself.
	incumbent bool
	// A leader retracts at retractAt, if that is not zero, and the commit index is still stuckAt.
	stuckAt      uint64
	retractAt    time.Time
	retractAfter time.Duration
	// retractedAt is the commit index of the last retraction.
	retractedAt uint64
}

// elect campaigns while the shard has no leader that serves it.
func (m *Machine) elect() {
	e, leader := &m.election, m.shard.Leader
	if leader != raft.None {
		e.hadLeader, e.incumbent = true, leader == m.Self
	}
	switch {
	case m.shard.Role == raft.Recovering, m.isLeaving() && m.absent() == raft.None:
	case m.leads(), leader != raft.None && m.trustsLeader():
		e.campaignAt, e.wait = time.Time{}, 0
	case leader != raft.None:
		m.replaceLeader()
	case e.incumbent && e.term != m.shard.Term && m.isDeposedByAStart():
		m.campaign()
	case e.campaignAt.IsZero() || e.term != m.shard.Term:
		m.postponeCampaign() // another replica may be about to win
	case m.due(e.campaignAt) && !m.awaitsVote():
		m.campaign()
	}
	e.term = m.shard.Term
}

// isDeposedByAStart reports whether a term has begun for a peer's recovery, and nobody campaigns in it.
// Package raft campaigns when a leader is greeted. But the third replica may bring the news first, or a later term.
func (m *Machine) isDeposedByAStart() bool {
	for _, peer := range raft.Peers(m.Self) {
		p, third := m.peer(peer), m.peer(raft.Third(m.Self, peer))
		if p.Reachable && p.Role == raft.Recovering && third.Role == raft.Follower {
			return m.shard.Role == raft.Follower
		}
	}
	return false
}

// replaceLeader campaigns against a leader that is silent or slow.
func (m *Machine) replaceLeader() {
	e := &m.election
	if e.campaignAt.IsZero() {
		e.campaignAt = m.now.Add(m.reluctance())
		m.actions.Event = "the leader is much slower than its followers at " + m.watch.cause.String()
		switch {
		case m.now.Before(m.watch.refusedUntil):
			m.actions.Event = "the leader reaches no follower"
		case m.peer(m.shard.Leader).isAway():
			m.actions.Event = "the leader does not answer"
		}
	}
	if m.due(e.campaignAt) {
		m.campaign()
		m.actions.Depose = m.now.Before(m.watch.refusedUntil)
	}
}

func (m *Machine) campaign() {
	m.actions.Campaign = true
	m.postponeCampaign()
}

// postponeCampaign sets a random time for the next campaign. An election takes a few syncs, so slow disks wait longer.
func (m *Machine) postponeCampaign() {
	e := &m.election
	e.wait = min(max(e.wait*3/2, minElectionWait+4*m.pace.lastSync), maxElectionWait)
	wait := m.jitter(e.wait)
	if m.Self == m.preferred {
		wait /= 2
	}
	e.campaignAt = m.now.Add(wait + m.reluctance())
	m.wakeAt(e.campaignAt)
}

// reluctance returns how long the replica lets a better one go first.
func (m *Machine) reluctance() time.Duration {
	switch {
	case m.preferred != raft.None && m.preferred != m.Self && !m.election.hadLeader && m.peer(m.preferred).Reachable:
		return firstHeadStart
	case m.handOver.motive == forSlowness && m.now.Before(m.handOver.until): // its vote may be slow to arrive
		return handOverTimeout
	case m.shard.Unfit || m.shard.Stuck || m.pace.apply.age(m.now) > maxLag:
		return headStart
	case m.hasSites() && m.preferred != m.Self:
		return siteHeadStart
	default:
		return 0
	}
}

// awaitsVote reports whether a peer that is thought to be there, or is the only voter, has yet to answer a request for its vote.
func (m *Machine) awaitsVote() bool {
	for _, peer := range raft.Peers(m.Self) {
		if p := m.peer(peer); p.Voting && (!p.isAway() || m.shard.Excluded == raft.Third(m.Self, peer)) {
			return true
		}
	}
	return false
}

// fence makes a leader fence a peer that is away, and that no other leader would reach. Before a stop, both other
// replicas must have found it absent, unless the third is one that never says so.
func (m *Machine) fence() {
	if m.shard.Excluded != raft.None {
		return
	}
	for _, peer := range raft.Peers(m.Self) {
		p, third := m.peer(peer), m.peer(raft.Third(m.Self, peer))
		wanted := m.absent() == peer && third.Absent == peer
		if !m.isLeaving() && !third.Leaving {
			at := p.FailingSince.Add(fenceAfter)
			wanted = p.Failures >= 2 && m.due(at)
			if wanted && third.Answered.Before(at) { // a fence that it cannot commit would leave no quorum
				wanted, m.actions.Greet[raft.Third(m.Self, peer)] = false, true
			}
			wanted = wanted && m.isBeyondReach(peer) || m.isStrandedByCut(peer)
		}
		if third.Reachable && !third.Unanswered && wanted {
			m.actions.Fence = peer
		}
	}
}

// retract makes a leader drop entries that no follower has room for. They would hold up the deletion
// that makes room, or the lift that lets the third replica count.
func (m *Machine) retract() {
	e, followers := &m.election, 0
	stuck := m.shard.Commit.Index < m.shard.Last.Index
	for _, peer := range raft.Peers(m.Self) {
		if p := m.peer(peer); m.counts(peer) {
			followers++
			stuck = stuck && p.Unfit && p.Last.Index < m.shard.Last.Index
		}
	}
	if e.stuckAt != m.shard.Commit.Index {
		e.stuckAt, e.retractAt = m.shard.Commit.Index, time.Time{}
	}
	// A follower that is merely slow takes the first entry of each new term, which is no progress.
	if e.stuckAt > e.retractedAt+1 {
		e.retractAfter = 0
	}
	switch {
	case !stuck || followers == 0:
		e.retractAt = time.Time{}
	case e.retractAt.IsZero():
		e.retractAt = m.now.Add(max(e.retractAfter, minRetractAfter))
		m.wakeAt(e.retractAt)
	case m.due(e.retractAt):
		m.actions.Retract, e.retractAt, e.retractedAt = true, time.Time{}, e.stuckAt
		e.retractAfter = min(2*max(e.retractAfter, minRetractAfter), maxRetractAfter)
	}
}
