package store

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// Some work is due by time, and not by size. A store ticks while it has any: that is, from a
// command until a few ticks after the last one. Clocks decide only how the files are laid out.
const (
	tickInterval = 2 * time.Minute
	// maxMemtableAge bounds how much of its history the replica's log has to keep.
	maxMemtableAge = 50 * time.Minute
)

// spread returns a part of d that differs from replica to replica, since many may share a machine.
func spread(id version.Identity, d time.Duration) time.Duration {
	return time.Duration(series.Mix(uint64(id.Shard*3+id.Replica)) % uint64(d))
}

func (q *scheduler) armTimer() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.armTimerLocked()
}

func (q *scheduler) armTimerLocked() {
	if s := q.store; q.timer == nil && s.versions.Err() == nil {
		q.timer = time.AfterFunc(tickInterval-spread(s.versions.ID, tickInterval/4), s.tick)
	}
}

func (s *Store) tick() {
	if s.enter(s.versions.Life) != nil {
		return
	}
	defer s.versions.ForgetSpent()
	defer s.applying.Unlock()
	v, q := s.versions.Current(), &s.jobs
	m := v.Active
	days := m.Days.Above(version.BusyShare)
	for _, f := range v.Segments {
		if p := version.PeriodOf(f.Times); p.Level == 0 {
			days = append(days, p.Start())
		}
	}

	q.mu.Lock()
	now := q.calendar.next(time.Now(), &s.machine.recent, days)
	q.mu.Unlock()
	s.machine.recent = version.DayCounts{}
	if v.DropUnusedLocators(); now.isIdle() {
		s.sealed.forgetPresence()
	}

	unsealed := !m.Changed.IsZero()
	holdsEndedDays := m.Days.Total > 0 && now.hasEnded(m.Extent().Times.End) ||
		slices.ContainsFunc(m.Days.Above(version.BusyShare), now.hasEnded)
	settlesMend := len(v.ProvisionalMends) > 0 && s.Applied() >= v.Mended
	due := now.isIdle() || holdsEndedDays || settlesMend || m.Replacements.LastReplacement > 0 || m.Stubs > 0 ||
		m.Series.Len() >= table.ManyFresh || time.Since(m.Changed) >= maxMemtableAge
	if unsealed && due && v.MaySealMore() {
		s.freeze(version.Frozen{})
		unsealed = false
	}
	// Nothing announces that the disk works or has room again, that the peers have been upgraded or have caught up,
	// or that a snapshot has closed.
	hindered := s.versions.RetryDiscards() || !s.versions.UsesVersion3() || s.versions.SpareRoom() < s.Stats().DiskBytes || len(v.Tombstones)+len(v.Spent) > 0 ||
		slices.ContainsFunc(v.Segments, func(f *version.SegmentFile) bool { return f.Moved.Pages > 0 })

	q.update(func() {
		q.calendar, q.timer = now, nil
		q.retryLocked()
		if unsealed || !now.isIdle() || now.waiting || hindered || v.LocatorBytes() > 0 {
			q.armTimerLocked()
		}
	})
}
