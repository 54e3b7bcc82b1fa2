package store

import (
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/segment"
)

// A mend from a peer that is ahead leaves parts of later entries in a segment: a value that replaces another, or the
// absence of one that was deleted. Applying those entries makes that right. But a shard may have to go on from this
// store alone, whose log ends before them. So the mend is provisional until the store is durable that far.
// Meanwhile the manifest keeps the damaged segment's record and which parts were supplied, and no merge mixes the new one with others.
// A purge may rewrite it, so that a full disk can still free its day. journal/provisional-mends.md has the alternatives.

// A provisionalMend is what it takes to undo a mend that may show the entries up to Until.
type provisionalMend struct {
	Until   uint64
	Damaged segmentFile // without a file
	Patches patches     `json:",omitempty"`
}

// noteMendAhead records that outputs take the place of damaged, and may show the entries up to reach.
func (c *contents) noteMendAhead(damaged *segmentFile, outputs []*segmentFile, supplied patches, reach uint64) {
	c.Mended = max(c.Mended, reach)
	if reach <= c.State.Index {
		return
	}
	kept := c.recordOf(damaged)
	if damaged.Provisional <= c.State.Index {
		kept.MendOf = damaged.Number
	}
	for _, out := range outputs {
		out.Provisional, out.MendOf = max(out.Provisional, reach), kept.MendOf
	}
	c.ProvisionalMends = append(slices.Clip(c.ProvisionalMends), &provisionalMend{reach, kept, supplied.beyond(c.State.Index)})
}

// recordOf returns what stands for f once its file is gone.
func (c *contents) recordOf(f *segmentFile) segmentFile {
	kept := segmentFile{Info: f.Info, Provisional: f.Provisional, MendOf: f.MendOf}
	kept.Sum, kept.Moved = 0, segment.Front{} // later edits may have made an exact copy wrong
	if len(c.shadowedBy(f)) > 0 {
		kept.replacements = f.replacements
	}
	return kept
}

// settleMends forgets the records that are no longer needed.
func (c *contents) settleMends() {
	c.ProvisionalMends = where(c.ProvisionalMends, func(p *provisionalMend) bool { return p.Until > c.State.Index })
}
