package store

import (
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// retentionInterval is how often the horizon is moved up to the retention period.
const retentionInterval = 10 * time.Minute

// Horizon returns the time before which samples may have been deleted, or
// series.MinTime. It is the start of a day, is durable, and never moves back.
func (s *Store) Horizon() int64 { return s.view.Load().horizon }

// Expire moves the Horizon up to the start of the day that holds before. Disk
// space is given back in the background.
func (s *Store) Expire(before int64) error {
	horizon := chunk.WindowStart(min(max(before, series.MinTime), series.MaxTime))
	if horizon <= s.Horizon() {
		return nil
	}
	err := s.commit(func(v *view) { v.horizon = max(v.horizon, horizon) })
	s.startJobs()
	return err
}

func (s *Store) applyRetention() {
	if s.opts.Retention <= 0 {
		return
	}
	if err := s.Expire(time.Now().Add(-s.opts.Retention).UnixMilli()); err != nil && s.err() == nil {
		s.opts.Log.Warn("cannot apply the retention period", "error", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err() == nil {
		s.expiry = time.AfterFunc(retentionInterval, s.applyRetention)
	}
}

func errExpired(horizon int64) error {
	earliest := time.UnixMilli(horizon).UTC().Format(time.RFC3339)
	return fault.New(fault.BadRequest, "the range reaches into time that retention has deleted; the earliest start is %s", earliest)
}
