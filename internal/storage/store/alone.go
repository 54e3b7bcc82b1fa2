package store

import (
	"context"

	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// These calls make a store differ from one that has applied the same log. So both other replicas must copy it afterwards.

// ApplyComparable is Apply without the samples that damage keeps the store from comparing with those that it has saved.
// It compares each time by itself. So it drops every value for a time or none, and saves none that was refused.
func (s *Store) ApplyComparable(ctx context.Context, index uint64, cmd []byte) error {
	dropped := incomparable{times: noTimes}
	_, err := s.applyEntry(ctx, index, cmd, &dropped)
	if err == nil && dropped.samples > 0 {
		s.opts.Log.Warn("samples of a write are given up for good, since those that they may repeat cannot be read",
			"index", index, "samples", dropped.samples, "from", formatTime(dropped.times.Start), "to", formatTime(dropped.times.End))
	}
	return err
}

// incomparable sums up the samples that ApplyComparable has dropped.
type incomparable struct {
	samples int
	times   piece.Range
}

// GiveUpPreparedWrites durably makes every Write and Replace that has been prepared so far Stale.
func (s *Store) GiveUpPreparedWrites(ctx context.Context) error {
	if err := s.enter(ctx); err != nil {
		return err
	}
	defer s.applying.Unlock()
	err := s.commit(nil, nil, func(c *contents) { c.Breaks++ })
	s.cache.drop(s.view.Load().generation(), numberSet{})
	return err
}
