package store

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// Some work is due by time, and not by size. A store ticks while it has any: that is, from a
// command until a few ticks after the last one. Clocks decide only how the files are laid out.
const (
	tickInterval = 2 * time.Minute
	// maxMemtableAge bounds how much of its history the replica's log has to keep.
	maxMemtableAge = 50 * time.Minute
)

// spread returns a part of d that differs from replica to replica, since many may share a machine.
func spread(id Identity, d time.Duration) time.Duration {
	return time.Duration(series.Mix(uint64(id.Shard*3+id.Replica)) % uint64(d))
}

func (q *scheduler) armTimer() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.armTimerLocked()
}

func (q *scheduler) armTimerLocked() {
	if s := q.store; q.timer == nil && s.err() == nil {
		q.timer = time.AfterFunc(tickInterval-spread(s.id, tickInterval/4), s.tick)
	}
}

func (s *Store) tick() {
	if s.enter(s.life) != nil {
		return
	}
	defer s.forgetSpent()
	defer s.applying.Unlock()
	v, q := s.view.Load(), &s.jobs
	m := v.active
	days := m.days.above(busyShare)
	for _, f := range v.Segments {
		if p := periodOf(f.Times); p.level == 0 {
			days = append(days, p.start())
		}
	}

	q.mu.Lock()
	now := q.calendar.next(time.Now(), &s.machine.recent, days)
	q.mu.Unlock()
	s.machine.recent = dayCounts{}
	if v.dropUnusedLocators(); now.isIdle() {
		s.sealed.forgetPresence()
	}

	unsealed := !m.changed.IsZero()
	holdsEndedDays := m.days.total > 0 && now.hasEnded(m.extent().times.End) ||
		slices.ContainsFunc(m.days.above(busyShare), now.hasEnded)
	settlesMend := len(v.ProvisionalMends) > 0 && s.Applied() >= v.Mended
	due := now.isIdle() || holdsEndedDays || settlesMend || m.replacements.LastReplacement > 0 || m.stubs > 0 ||
		m.series.Len() >= table.ManyFresh || time.Since(m.changed) >= maxMemtableAge
	if unsealed && due && v.maySealMore() {
		s.freeze(frozen{})
		unsealed = false
	}
	// Nothing announces that the disk works or has room again, that the peers have been upgraded or have caught up,
	// or that a snapshot has closed.
	hindered := s.retryDiscards() || !s.usesVersion3() || s.spareRoom() < s.Stats().DiskBytes || len(v.Tombstones)+len(v.Spent) > 0 ||
		slices.ContainsFunc(v.Segments, func(f *segmentFile) bool { return f.Moved.Pages > 0 })

	q.update(func() {
		q.calendar, q.timer = now, nil
		q.retryLocked()
		if unsealed || !now.isIdle() || now.waiting || hindered || v.locatorBytes() > 0 {
			q.armTimerLocked()
		}
	})
}
