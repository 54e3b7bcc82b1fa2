package store

import (
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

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
