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
// All three may share one wrong clock or one typing error. So a large step only hides its samples at first.
// It is taken back if two replicas no longer find it due, and becomes final after holdFor of running time.
const (
	day       = 24 * time.Hour
	largeStep = int64(2 * day / time.Millisecond)
	holdFor   = day
	// holdSaveEvery bounds the running time that a restart forgets.
	holdSaveEvery = 10 * time.Minute
)

// retention is the loop's state for moving the cutoff.
type retention struct {
	hold    wal.Hold
	counted time.Time // up to when hold.For has been counted
	sweep   job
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
		s.countHold()
	}
	if !s.rounds.current || s.decided.Pause {
		return
	}
	source, hold := s.store.Load(), s.retention.hold
	cutoff, purged := source.Cutoff(), source.Purged()
	forward, back, known := s.agreedCutoffs()
	var command []byte
	switch {
	case !known:
		return
	case forward > cutoff:
		command = store.CutoffCommand(forward)
	case max(back, purged) < cutoff:
		command = store.CutoffCommand(max(back, purged))
	case forward < cutoff || hold.Final >= cutoff || purged >= cutoff || hold.Cutoff == series.MinTime:
		return
	case cutoff-max(hold.Final, purged) <= largeStep:
		command = store.PurgeCommand(cutoff)
	case hold.For >= holdFor && hold.Cutoff > purged:
		command = store.PurgeCommand(hold.Cutoff)
	default:
		return
	}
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

// countHold keeps the hold up to date. Every replica does, since any may lead when it ends.
func (s *session) countHold() {
	r, source := &s.retention, s.store.Load()
	cutoff, hold := source.Cutoff(), &r.hold
	if hold.Final == cutoff && hold.Cutoff == series.MinTime && !r.counted.IsZero() {
		return
	}
	oldest := max(source.Purged(), source.Stats().MinTime)
	if oldest < hold.Final { // the cutoff was taken back, and has let earlier samples in
		hold.Final = series.MinTime
	}
	switch {
	case oldest >= cutoff:
		// A step that hides nothing needs no purge, and so can still be taken back.
		*hold = wal.Hold{Final: cutoff, Cutoff: series.MinTime}
	case cutoff < hold.Cutoff || cutoff-hold.Cutoff > largeStep:
		hold.Cutoff, hold.For = cutoff, 0
	case !r.counted.IsZero():
		hold.For += s.now.Sub(r.counted)
	}
	r.counted = s.now
	saved := s.log.Hold()
	if saved.Final != hold.Final || saved.Cutoff != hold.Cutoff || hold.For-saved.For >= holdSaveEvery {
		if err := s.log.SetHold(*hold); err != nil {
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
