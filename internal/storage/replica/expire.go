package replica

import (
	"context"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/retention"
)

// dueCutoff returns the cutoff by this replica's own clock and setting, or retention.NoVote.
func (r *Replica) dueCutoff() int64 {
	if r.Abstains() {
		return retention.NoVote
	}
	return retention.Due(r.cfg.now(), r.cfg.Nodes.Snapshot().Retention)
}

// Abstains reports whether the replica has no vote on the cutoff.
func (r *Replica) Abstains() bool { return r.abstains.Load() }

// EndAbstention gives it that vote, from its next message on.
func (r *Replica) EndAbstention() { r.abstains.Store(false) }

// RetentionVotes returns nil unless the replica has caught up.
func (r *Replica) RetentionVotes(ctx context.Context) *retention.Votes {
	s := r.session.Load()
	votes, _ := eventloop.Ask(ctx, s.Loop, func() func() *retention.Votes { return s.retentionVotes })
	return votes
}

func (s *session) retentionVotes() *retention.Votes {
	if !s.readiness.caughtUp {
		return nil
	}
	votes := &retention.Votes{Agreed: series.MinTime}
	if source := s.store.Load(); source.Cutoff() > source.Purged() {
		votes.Agreed = source.Cutoff()
	}
	for _, peer := range raft.Peers(s.self) {
		if _, reachable := s.node.Peer(peer); reachable {
			votes.Due[peer] = new(s.contacts[peer].notes.due)
		}
	}
	return votes
}

// expire makes a leader move the cutoff, or make it final. That comes before any further samples.
func (s *session) expire() {
	if s.readiness.caughtUp || s.rounds.current { // a store that replays passes through old cutoffs
		if err := s.retention.Count(s.Now, s.store.Load()); err != nil {
			s.End(err)
		}
	}
	if !s.rounds.current || s.decided.Pause {
		return
	}
	due := append(make([]int64, 0, raft.Size), s.dueCutoff())
	for _, peer := range raft.Peers(s.self) {
		if _, reachable := s.node.Peer(peer); reachable {
			due = append(due, s.contacts[peer].notes.due)
		}
	}
	if command := s.retention.Next(s.store.Load(), due); command != nil {
		s.proposeFirst(command)
	}
}

// sweep makes a leader drop the series that deletions and retention have left without samples.
func (s *session) sweep() {
	source := s.store.Load()
	if s.sweeping.IsRunning() || !s.rounds.current || !source.Sweeper.IsDue() {
		return
	}
	term := s.rounds.term
	s.Start(&s.sweeping, "a sweep", func() error {
		return source.Sweeper.Run(s.Ctx, func(ctx context.Context, command []byte) error {
			return s.proposeOwn(ctx, term, command)
		})
	})
}
