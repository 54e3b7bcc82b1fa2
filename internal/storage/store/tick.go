package store

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// maxMemtableAge bounds how much of its history the replica's log has to keep.
const maxMemtableAge = 50 * time.Minute

func (s *Store) tick() {
	if s.enter(s.versions.Life) != nil {
		return
	}
	defer s.versions.ForgetSpent()
	defer s.applying.Unlock()
	v, q := s.versions.Current(), s.jobs
	m := v.Active
	days := m.Days.Above(version.BusyShare)
	for _, f := range v.Segments {
		if p := version.PeriodOf(f.Times); p.Level == 0 {
			days = append(days, p.Start())
		}
	}

	now := q.BeginTick(&s.machine.recent, days)
	s.machine.recent = version.DayCounts{}
	if v.DropUnusedLocators(); now.IsIdle() {
		s.sealed.forgetPresence()
		s.memory.shrinkToFit(v)
	}

	unsealed := !m.Changed.IsZero()
	holdsEndedDays := m.Days.Total > 0 && now.HasEnded(m.Extent().Times.End) ||
		slices.ContainsFunc(m.Days.Above(version.BusyShare), now.HasEnded)
	settlesMend := len(v.ProvisionalMends) > 0 && s.Applied() >= v.Mended
	due := now.IsIdle() || holdsEndedDays || settlesMend || m.Replacements.LastReplacement > 0 || m.Stubs > 0 ||
		m.Series.Len() >= table.ManyFresh || time.Since(m.Changed) >= maxMemtableAge
	if unsealed && due && v.MaySealMore() {
		if time.Since(m.Changed) >= maxMemtableAge {
			s.memory.shrinkToFit(v)
		}
		s.freeze(version.Frozen{})
		unsealed = false
	}
	// Nothing announces that the disk works or has room again, that the peers have been upgraded or have caught up,
	// or that a snapshot has closed.
	hindered := s.versions.RetryDiscards() || !s.versions.UsesVersion3() || s.versions.SpareRoom() < s.Stats().DiskBytes || len(v.Tombstones)+len(v.Spent) > 0 ||
		slices.ContainsFunc(v.Segments, func(f *version.SegmentFile) bool { return f.Moved.Pages > 0 })

	q.EndTick(now, unsealed || hindered || v.LocatorBytes() > 0 || s.memory.leased.Load() > 0)
}
