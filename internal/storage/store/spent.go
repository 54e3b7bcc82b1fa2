package store

import (
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A tombstone is spent once no segment holds what it has deleted. A peer that has missed it still does, and may have
// the last good copy of the samples around those. So the manifest keeps it, uncompiled, until both peers have its
// entry, and a mend takes it out of what such a peer supplies. Losing one can make a mend fail, but never go wrong.

// retireTombstones moves the spent ones to c.Spent, and keeps of those the oldest that are needed and have room.
func (s *Store) retireTombstones(c *contents) {
	spent, waiting := slices.Clone(c.Spent), c.Tombstones[:0:0]
	for _, t := range c.Tombstones {
		if slices.ContainsFunc(c.Segments, t.hides) {
			waiting = append(waiting, t)
		} else {
			spent = append(spent, t.uncompiled())
		}
	}
	c.Tombstones, c.Spent = waiting, nil
	replicated := s.replicated()
	spent = slices.DeleteFunc(spent, func(t *tombstone) bool {
		return t.Index <= replicated || !slices.ContainsFunc(c.Segments, func(f *segmentFile) bool { return t.times.Overlaps(f.Times) })
	})
	if len(spent) == 0 {
		return
	}
	const encodingCopies = 4 // of a command, while package json encodes the list
	room := min(s.budget.tombstones(), s.spareRoom())
	for _, t := range spent {
		if bytes := t.bytes + encodingCopies*int64(len(t.Command)); bytes <= room && len(c.Spent) < maxTombstones {
			c.Spent, room = append(c.Spent, t), room-bytes
		}
	}
}

func (s *Store) replicated() uint64 {
	if s.opts.Replicated == nil {
		return math.MaxUint64
	}
	return s.opts.Replicated()
}

// forgetSpent takes those that no peer lacks off the disk, since their selectors may name what was to be erased.
func (s *Store) forgetSpent() {
	if slices.ContainsFunc(s.view.Load().Spent, func(t *tombstone) bool { return t.Index <= s.replicated() }) {
		_ = s.commit(nil, nil, func(*contents) {}) // the next tick tries again
	}
}

func (t *tombstone) uncompiled() *tombstone {
	return &tombstone{Index: t.Index, Generation: t.Generation, Command: t.Command, times: t.times, bytes: t.bytes}
}

// carriedOutIn returns the deletions that f has been purged of, as far as they are known, or nil.
func (c *contents) carriedOutIn(f *segmentFile) (*tombstoneFinder, error) {
	var all []*tombstone
	for _, t := range slices.Concat(c.Spent, c.compiled()) {
		if t.Index > f.Deleted || !t.times.Overlaps(f.Times) {
			continue
		}
		if t.filter == nil {
			t = t.uncompiled()
			if err := t.compile(); err != nil {
				return nil, err
			}
		}
		all = append(all, t)
	}
	return newTombstoneSet(all).pick(func(*tombstone) bool { return true }), nil
}

// withoutDeleted returns what is left of a series' samples after those deletions of f that follow an index.
func (f *tombstoneFinder) withoutDeleted(key series.Key, samples chunk.Samples, after uint64) (left chunk.Samples) {
	missed := slices.DeleteFunc(f.appendMatches(nil, key), func(t *tombstone) bool { return t.Index <= after })
	if len(missed) == 0 {
		return samples
	}
	for i, at := range samples.Times {
		if !slices.ContainsFunc(missed, func(t *tombstone) bool { return t.times.Start <= at && at <= t.times.End }) {
			left.Append(at, samples.Values[i])
		}
	}
	return left
}
