package replica

import (
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/leadership"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// stuckAfter is how long the store may take to prepare a command, before the replica is unfit to lead.
const stuckAfter = 2 * time.Second

// scrubStuckAfter is the same for a step of the scrub, by which a shard without writes finds out.
const scrubStuckAfter = 2 * time.Minute

// lead tells package leadership how the shard stands, and does what that decides.
func (s *session) lead() {
	shard := leadership.Shard{
		Status: s.node.Status(), Leader: s.node.Leader(), Excluded: s.node.Excluded(), Fitness: s.fitness(),
		Proposing: s.applier.IsExpecting(), Applying: s.applier.IsBusy(), Unmended: s.mender.LacksRoom(),
		LacksLink: s.lacksLink(),
	}
	t := s.cfg.Nodes.Snapshot()
	if learner, seat := learnerOf(t, s.cfg.Self.Shard); learner != nil {
		shard.Moving[seat] = raft.NodeID(learner.ID()) != s.view.Load().occupants[seat]
	}
	for seat := range raft.Size {
		shard.Ranks[seat] = t.LeadRank(s.peers.node(seat))
	}
	for _, peer := range raft.Peers(s.self) {
		c := &s.contacts[peer]
		status, reachable := s.node.Peer(peer)
		// A pair's candidate can win by no other vote, so it also waits while its request is behind another call.
		isOnlyVoter := shard.Role == raft.Candidate && shard.Excluded == raft.Third(s.self, peer)
		shard.Peers[peer] = leadership.Peer{
			Status: status, Report: c.notes.Report, Heard: c.heard, Reachable: reachable, Answered: c.answered,
			FailingSince: c.failingSince, Failed: c.failed, Failures: c.failures,
			Unanswered: c.unanswered, Voting: c.calling && (c.latest.kind == raft.Vote || isOnlyVoter),
		}
		if c.calling {
			shard.Peers[peer].Called = c.called
		}
	}
	s.decided = s.leadership.Tick(s.Now, shard)
	s.act(&s.decided)
}

func (s *session) act(do *leadership.Actions) {
	if do.Event != "" {
		s.cfg.Log.Info(do.Event, "leader", s.name(s.view.Load(), s.node.Leader()))
	}
	for _, peer := range raft.Peers(s.self) {
		if do.Miss[peer] {
			s.messenger.miss(peer, s.Now, errors.New("no answer"))
		}
		if do.Greet[peer] {
			s.node.Greet(peer)
		}
		if do.Probe[peer] {
			prober{s.messenger, s.leadership}.start(peer)
		}
		if do.Greet[peer] && do.Hurry {
			s.contacts[peer].notBefore = time.Time{}
		}
	}
	if do.Depose {
		s.node.Depose()
	} else if do.Campaign {
		s.node.Campaign()
	}
	if do.Fence != raft.None {
		s.node.FixPairs(placer.HasThreeMachines(s.cfg.Nodes.Snapshot()))
		s.node.Fence(do.Fence)
	}
	if do.HandOver != raft.None {
		s.node.HandOver(do.HandOver)
	}
	if do.Retract && s.node.Retract() {
		s.cfg.Log.Warn("the leader takes back entries that no follower has room for")
	}
	if do.ProbeDisk {
		s.timeDisk()
	}
	if !do.WakeAt.IsZero() && s.Due(do.WakeAt) {
		s.Wake()
	}
}

// reportProgress lets package leadership time the store and the followers.
func (s *session) reportProgress() {
	status := s.node.Status()
	target := s.store.Load()
	at := leadership.Progress{Last: status.Last.Index, Commit: status.Commit.Index, Applied: target.Applied(), IsPacedBySeal: target.IsPacedBySeal()}
	for _, peer := range raft.Peers(s.self) {
		held, _ := s.node.Peer(peer)
		at.Held[peer] = held.Last.Index
	}
	s.leadership.Advanced(s.Now, at)
}

// notes returns what the replica now tells its peers beside Raft.
func (s *session) notes() notes {
	n := notes{Report: s.leadership.Report(s.Now), due: s.dueCutoff(), full: s.room.isLacking(), room: s.log.Room()}
	n.Fitness, n.Damaged, n.LacksLink = s.fitness(), s.mender.IsBusy(), s.lacksLink()
	return n
}

// lacksLink leaves out a learner's archive, since a bucket that is down must not keep it from its seat.
func (r *Replica) lacksLink() bool {
	return r.lacksArchive.Load() && !r.links.isLearner() || r.links.isCutOff.Load()
}

func (s *session) fitness() leadership.Fitness {
	failing := s.applier.Failure() != nil || s.stuckReads.Load() > 0
	isHindered := s.refiller.Progress() != nil || s.store.Load().SealFailure() != nil
	return leadership.Fitness{Unfit: failing || s.room.isLacking(), Stuck: failing || isHindered}
}

// watchStore makes the replica unfit to lead if a read of its store takes too long to call done.
func (s *session) watchStore(patience time.Duration) (done func()) {
	alarm := time.AfterFunc(patience, func() {
		s.stuckReads.Add(1)
		s.Wake()
	})
	return func() {
		if !alarm.Stop() {
			s.stuckReads.Add(-1)
		}
	}
}
