package replica

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// Retention is the one thing that deletes by itself, so it trusts no single clock and no single setting.
// Each replica tells its peers which cutoff it finds due, and the leader logs the one that two of them reach.
//
// All three may share one wrong clock or one typing error, and a small error looks like the daily step. So every step
// only hides its samples at first. It is taken back if two replicas no longer find it due, and otherwise becomes final.
const day = 24 * time.Hour

// retention is the loop's state for moving the cutoff.
type retention struct {
	holds holds
	sweep job
}

// dueCutoff returns the cutoff by this replica's own clock and setting: a midnight in UTC.
func (s *session) dueCutoff() int64 {
	if s.cfg.Topology.Retention <= 0 {
		return series.MinTime
	}
	return max(series.MinTime, s.cfg.now().Add(-s.cfg.Topology.Retention).Truncate(day).UnixMilli())
}

// expire makes a leader move the cutoff, or make it final. That comes before any further samples.
func (s *session) expire() {
	if s.readiness.caughtUp || s.rounds.current { // a store that replays passes through old cutoffs
		s.countHolds()
	}
	if !s.rounds.current || s.decided.Pause {
		return
	}
	source := s.store.Load()
	cutoff, purged := source.Cutoff(), source.Purged()
	forward, back, known := s.agreedCutoffs()
	final := s.retention.holds.final(source.Retreat())
	var command []byte
	switch {
	case !known:
		return
	case forward > cutoff:
		command = store.CutoffCommand(forward)
	case max(back, purged) < cutoff:
		command = store.CutoffCommand(max(back, purged))
	case forward == cutoff && final > purged:
		command = store.PurgeCommand(final)
	default:
		return
	}
	s.proposeFirst(command)
}

// proposeFirst appends a command of the leader's own, if there is room. No round starts until the store has applied it.
func (s *session) proposeFirst(command []byte) {
	if s.log.Reserve(wal.RecordBytes(raft.Entry{Data: command})) {
		s.rounds.gate, s.rounds.current = s.node.Propose(command).Index, false
	}
}

// agreedCutoffs returns the latest cutoff that two replicas reach, and the earliest that two do not pass.
// They differ only while a replica is away.
func (s *session) agreedCutoffs() (forward, back int64, known bool) {
	due := append(make([]int64, 0, raft.Size), s.dueCutoff())
	for _, peer := range raft.Peers(s.self) {
		if _, reachable := s.node.Peer(peer); reachable {
			due = append(due, s.contacts[peer].notes.due)
		}
	}
	if len(due) < 2 {
		return 0, 0, false
	}
	slices.Sort(due)
	return due[len(due)-2], due[1], true
}

// countHolds keeps the holds up to date. Every replica does, since any may lead when one ends.
func (s *session) countHolds() {
	h, source := &s.retention.holds, s.store.Load()
	if s.now.Sub(h.counted) < holdCountEvery {
		return
	}
	h.count(s.now, source.Cutoff(), source.Retreat(), max(source.Purged(), source.Stats().MinTime))
	if first, saved := h.first(), s.log.Hold(); first.Cutoff != saved.Cutoff || first.Retreat != saved.Retreat ||
		(first.For-saved.For).Abs() >= holdSaveEvery {
		if err := s.log.SetHold(first); err != nil {
			s.end(err)
		}
	}
}

// logRetention reports what an entry has changed.
func (s *session) logRetention(source *store.Store, cutoff, purged int64) {
	date := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.DateOnly) }
	switch now := source.Cutoff(); {
	case now > cutoff:
		s.cfg.Log.Info("the retention cutoff has moved; earlier samples are hidden and refused", "cutoff", date(now))
	case now < cutoff:
		s.cfg.Log.Warn("the retention cutoff is taken back", "cutoff", date(now), "from", date(cutoff))
	}
	if now := source.Purged(); now != purged {
		s.cfg.Log.Info("the samples before the retention cutoff are deleted for good", "cutoff", date(now))
	}
}

// sweep makes a leader drop the series that deletions and retention have left without samples.
func (s *session) sweep() {
	source := s.store.Load()
	if s.retention.sweep.running || !s.rounds.current || !source.SweepDue() {
		return
	}
	term := s.rounds.term
	s.start(&s.retention.sweep, "a sweep", func() error {
		return source.Sweep(s.ctx, func(ctx context.Context, command []byte) error {
			return s.proposeOwn(ctx, term, command)
		})
	})
}
