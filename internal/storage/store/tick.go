package store

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Some work is due by time, and not by size. A store ticks while it has any: that is, from a
// command until a few ticks after the last one. Clocks decide only how the files are laid out.
const (
	tickInterval = 2 * time.Minute
	// maxMemtableAge bounds how much of its history the replica's log has to keep.
	maxMemtableAge = 50 * time.Minute
	// After so many ticks without a sample, the store counts as idle.
	idleTicks = 3
	// A day is being written while it takes over one sample in busyShare.
	busyShare = 16
)

func (s *Store) armTimerLocked() {
	if s.jobs.timer != nil || s.err() != nil {
		return
	}
	// Many replicas may share a disk, so they tick at different moments.
	spread := series.Mix(uint64(s.id.Shard*3+s.id.Replica)) % uint64(tickInterval/4)
	s.jobs.timer = time.AfterFunc(tickInterval-time.Duration(spread), s.tick)
}

func (s *Store) tick() {
	if s.enter(s.life) != nil {
		return
	}
	defer s.applying.Unlock()
	v := s.view.Load()
	m := v.active

	s.mu.Lock()
	s.noteDaysLocked(v)
	idle := s.jobs.idleTicks >= idleTicks
	holdsFinishedDay := slices.ContainsFunc(m.days.above(busyShare), s.isFinishedLocked)
	s.jobs.timer, s.jobs.failed, s.jobs.sealErr = nil, nil, nil
	s.mu.Unlock()

	unsealed := !m.changed.IsZero()
	due := idle || holdsFinishedDay || m.overrides > 0 || time.Since(m.changed) >= maxMemtableAge
	if unsealed && due && len(v.frozen) < maxFrozenByWrites {
		s.freeze(frozen{})
		unsealed = false
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.startJobsLocked()
	if unsealed || !idle {
		s.armTimerLocked()
	}
}

// noteDaysLocked finds the days that have ended since the last tick, as far as the writers are concerned.
func (s *Store) noteDaysLocked(v *view) {
	j := &s.jobs
	if recent := &s.machine.recent; recent.total > 0 {
		j.busyDays, j.idleTicks = recent.above(busyShare), 0
		*recent = dayCounts{}
	} else {
		j.idleTicks++
	}
	days := v.active.days.above(busyShare)
	for _, f := range v.Segments {
		days = append(days, f.day())
	}
	j.finished = slices.DeleteFunc(days, func(day int64) bool {
		if j.idleTicks >= idleTicks {
			// Some senders pause for many minutes, so being idle does not end the present day.
			return day == manyDays || day+chunk.Window > time.Now().UnixMilli()
		}
		return day == manyDays || j.idleTicks > 0 || slices.Contains(j.busyDays, day)
	})
}

func (s *Store) isFinishedLocked(day int64) bool { return slices.Contains(s.jobs.finished, day) }
