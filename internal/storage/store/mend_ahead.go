package store

import (
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
)

// A mend from a peer that is ahead leaves parts of later entries in a segment: a value that replaces another, or the
// absence of one that was deleted. Applying those entries makes that right. But a shard may have to go on from this
// store alone, whose log ends before them. So the mend is provisional until the store is durable that far.
// Meanwhile the manifest keeps the damaged segment's record, and no merge mixes the new segment with others.
// A purge may rewrite it, so that a full disk can still free its day. journal/provisional-mends.md has the alternatives.

// A provisionalMend is what it takes to undo a mend that may show the entries up to Until.
type provisionalMend struct {
	Until   uint64
	Damaged segmentFile // without a file
}

// noteMendAhead records that outputs take the place of damaged, and may show the entries up to reach.
func (c *contents) noteMendAhead(damaged *segmentFile, outputs []*segmentFile, reach uint64) {
	c.Mended = max(c.Mended, reach)
	if reach <= c.State.Index {
		return
	}
	for _, out := range outputs {
		out.Provisional = max(out.Provisional, reach)
	}
	kept := segmentFile{Info: damaged.Info, Provisional: damaged.Provisional}
	kept.Sum, kept.Moved = 0, segment.Front{} // later edits may have made an exact copy wrong
	if len(c.shadowedBy(damaged)) > 0 {
		kept.replacements = damaged.replacements
	}
	c.ProvisionalMends = append(slices.Clip(c.ProvisionalMends), &provisionalMend{reach, kept})
}

// settleMends forgets the records that are no longer needed.
func (c *contents) settleMends() {
	c.ProvisionalMends = where(c.ProvisionalMends, func(p *provisionalMend) bool { return p.Until > c.State.Index })
}

// UndoMendsAhead is for a store that will never get the entries after last, which it need not have applied yet.
// It removes what mends have
// brought from peers that were further, and puts back the damaged segments, of which nothing can be read any more.
// A mend then salvages those. Afterwards Mended is no later than last.
func (s *Store) UndoMendsAhead(ctx context.Context, last uint64) error {
	if s.Mended() <= last {
		return nil
	}
	all, err := s.jobs.claimAll(ctx)
	if err != nil {
		return err
	}
	defer s.jobs.unclaim(all, true)
	var restored []*segmentFile
	for _, p := range all.ProvisionalMends {
		if f := p.Damaged; p.Until > last && f.Provisional <= last {
			// It comes last in the order of the segments, so only a peer with all entries so far may supply it.
			f.record, f.Since = record{Number: s.lastFile.Add(1), Suspect: true}, s.Applied()
			f.Deleted, f.Replaced = all.State.Index, all.State.Index
			restored = append(restored, &f)
		}
	}
	err = s.commit(filesOf(restored), nil, func(c *contents) {
		c.Mended = min(c.Mended, last)
		c.ProvisionalMends = where(c.ProvisionalMends, func(p *provisionalMend) bool { return p.Until <= last })
		c.Segments = where(c.Segments, func(f *segmentFile) bool { return f.Provisional <= last })
		for _, f := range restored {
			c.doubtShadowed(f)
			f.damaged.Store(true) // before a job can take it
		}
		c.Segments = append(c.Segments, restored...)
	})
	if err != nil {
		return err
	}
	for _, f := range restored {
		s.announceDamage(disk.Corrupt(f.disk.Path, "it stands for a segment that was mended with entries which are given up"))
	}
	return nil
}

// doubtShadowed marks the segments that a restored segment may shadow as not yet purged of the values that it replaces.
// A purge since the mend has gone by the peer's samples, which may have lacked one.
func (c *contents) doubtShadowed(restored *segmentFile) {
	for i, f := range c.Segments {
		if f.Replaced >= restored.LastReplacement && restored.Times.Overlaps(f.Times) && restored.meet(f.Times) {
			doubted := *f
			doubted.Replaced = restored.LastReplacement - 1
			c.Segments[i] = &doubted
		}
	}
}
