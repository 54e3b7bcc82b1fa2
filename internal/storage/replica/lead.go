package replica

import (
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

const (
	// The wait for another replica to win an election doubles between these.
	minElectionWait, maxElectionWait = 100 * time.Millisecond, 2 * time.Second
	// A peer is fenced once its calls have failed for fenceAfter. It must have missed two, which discounts
	// a pause of this process's own.
	fenceAfter = 2 * time.Second
	// handOverTimeout is how long a leader takes no writes while it waits for a peer to take over.
	handOverTimeout = time.Second
)

// election is what a replica remembers of its attempts to find a leader, or to get rid of the lead.
type election struct {
	// term is the latest seen. The replica campaigns at campaignAt, if that is not zero.
	term       uint64
	campaignAt time.Time
	wait       time.Duration
	// handOverUntil is when the latest hand-over ends.
	handOverUntil time.Time
}

// elect campaigns while the shard has no leader that answers.
func (s *session) elect() {
	e := &s.election
	status, leader := s.node.Status(), s.node.Leader()
	switch {
	case status.Role == raft.Recovering, s.isLeaving() && s.leaving.absent == raft.None:
	case leader == s.self, leader != raft.None && !s.isAway(leader):
		e.campaignAt, e.wait = time.Time{}, 0
	case leader != raft.None:
		s.cfg.Log.Info("the leader does not answer", "leader", s.name(leader), "error", s.contacts[leader].err)
		s.node.Campaign()
		s.postponeCampaign()
	case e.campaignAt.IsZero() || e.term != status.Term:
		s.postponeCampaign() // another replica may be about to win
	case s.due(e.campaignAt) && !s.awaitsVote():
		s.node.Campaign()
		s.postponeCampaign()
	}
	e.term = status.Term
}

// postponeCampaign sets a random time for the next campaign. An election takes a few syncs, so slow disks wait longer.
func (s *session) postponeCampaign() {
	e := &s.election
	e.wait = min(max(e.wait*3/2, minElectionWait+4*s.syncTime), maxElectionWait)
	e.campaignAt = s.now.Add(e.wait + time.Duration(s.cfg.random()%uint64(e.wait)))
	s.due(e.campaignAt)
}

// awaitsVote reports whether a peer that is thought to be there has yet to answer a request for its vote.
func (s *session) awaitsVote() bool {
	for _, peer := range raft.Peers(s.self) {
		c := &s.contacts[peer]
		if c.calling && c.latest.kind == raft.Vote && !s.isAway(peer) {
			return true
		}
	}
	return false
}

// fence makes a leader fence a peer that is away, or that a replica which is leaving cannot reach.
func (s *session) fence() {
	if s.node.Leader() != s.self || s.node.Excluded() != raft.None {
		return
	}
	for _, peer := range raft.Peers(s.self) {
		c, third := &s.contacts[peer], &s.contacts[raft.Third(s.self, peer)]
		wanted := s.leaving.absent == peer || third.notes.absent == peer
		if wanted || c.failures >= 2 && s.due(c.failingSince.Add(fenceAfter)) {
			s.node.Fence(peer)
		}
	}
}

// isUnfit reports whether the replica cannot save or apply more samples.
func (s *session) isUnfit() bool { return s.log.Full() || s.applier.failure.Load() != nil }

// handOver makes a leader that is unfit or leaving pass the lead to a peer.
func (s *session) handOver() {
	e := &s.election
	if s.node.Leader() != s.self || !s.isUnfit() && !s.leaving.fenced {
		return
	}
	if s.due(e.handOverUntil) && s.successor() != raft.None && (s.isLeaving() || s.due(e.handOverUntil.Add(maxPause))) {
		e.handOverUntil = s.now.Add(handOverTimeout)
	}
	// Writers whose entries are still undecided would not learn of their outcome.
	if s.isHandingOver() && len(s.rounds.waiting) == 0 && s.successor() != raft.None {
		s.node.HandOver(s.successor())
	}
}

func (s *session) isHandingOver() bool { return !s.due(s.election.handOverUntil) }

// successor returns the peer that is best placed to lead, or raft.None.
func (s *session) successor() int {
	best, bestLast := raft.None, raft.Position{}
	for _, peer := range raft.Peers(s.self) {
		status, reachable := s.node.Peer(peer)
		notes := s.contacts[peer].notes
		if !reachable || status.Role == raft.Recovering || peer == s.node.Excluded() || notes.leaving {
			continue
		}
		if (!notes.unfit || s.isLeaving()) && (best == raft.None || bestLast.Less(status.Last)) {
			best, bestLast = peer, status.Last
		}
	}
	return best
}
