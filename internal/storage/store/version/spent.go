package version

import (
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/budget"
)

// A tombstone is spent once no segment holds what it has deleted. A peer that has missed it still does, and may have
// the last good copy of the samples around those. So the manifest keeps it, uncompiled, until both peers have its
// entry, and a mend takes it out of what such a peer supplies. Losing one can make a mend fail, but never go wrong.

// retireTombstones moves the spent ones to c.Spent, and keeps of those the oldest that are needed and have room.
func (s *Set) retireTombstones(c *Contents) {
	spent, waiting := slices.Clone(c.Spent), c.Tombstones[:0:0]
	for _, t := range c.Tombstones {
		if slices.ContainsFunc(c.Segments, t.Hides) {
			waiting = append(waiting, t)
		} else {
			spent = append(spent, t.uncompiled())
		}
	}
	c.Tombstones, c.Spent = waiting, nil
	replicated := s.replicated()
	spent = slices.DeleteFunc(spent, func(t *Tombstone) bool {
		return t.Index <= replicated || !slices.ContainsFunc(c.Segments, func(f *SegmentFile) bool { return t.Times.Overlaps(f.Times) })
	})
	if len(spent) == 0 {
		return
	}
	const encodingCopies = 4 // of a command, while package json encodes the list
	room := min(s.Budget.Tombstones(), s.SpareRoom())
	for _, t := range spent {
		if bytes := t.Bytes + encodingCopies*int64(len(t.Command)); bytes <= room && len(c.Spent) < budget.MaxTombstones {
			c.Spent, room = append(c.Spent, t), room-bytes
		}
	}
}

func (s *Set) replicated() uint64 {
	if s.opts.Replicated == nil {
		return math.MaxUint64
	}
	return s.opts.Replicated()
}

// ForgetSpent takes those that no peer lacks off the disk, since their selectors may name what was to be erased.
func (s *Set) ForgetSpent() {
	if slices.ContainsFunc(s.Current().Spent, func(t *Tombstone) bool { return t.Index <= s.replicated() }) {
		_ = s.Commit(nil, nil, func(*Contents) {}) // the next tick tries again
	}
}

func (t *Tombstone) uncompiled() *Tombstone {
	return &Tombstone{Index: t.Index, Generation: t.Generation, Command: t.Command, Times: t.Times, Bytes: t.Bytes}
}

// CarriedOutIn returns the deletions that f has been purged of, as far as they are known, or nil.
func (c *Contents) CarriedOutIn(f *SegmentFile) (*TombstoneFinder, error) {
	var all []*Tombstone
	for _, t := range slices.Concat(c.Spent, c.compiled()) {
		if t.Index > f.Deleted || !t.Times.Overlaps(f.Times) {
			continue
		}
		if t.Filter == nil {
			t = t.uncompiled()
			if err := t.Compile(); err != nil {
				return nil, err
			}
		}
		all = append(all, t)
	}
	return NewTombstoneSet(all).Pick(func(*Tombstone) bool { return true }), nil
}

// WithoutDeleted returns what is left of a series' samples after those deletions of f that follow an index.
func (f *TombstoneFinder) WithoutDeleted(key series.Key, samples chunk.Samples, after uint64) (left chunk.Samples) {
	missed := slices.DeleteFunc(f.AppendMatches(nil, key), func(t *Tombstone) bool { return t.Index <= after })
	if len(missed) == 0 {
		return samples
	}
	for i, at := range samples.Times {
		if !slices.ContainsFunc(missed, func(t *Tombstone) bool { return t.Times.Start <= at && at <= t.Times.End }) {
			left.Append(at, samples.Values[i])
		}
	}
	return left
}
