package version

import (
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/segment"
)

// A mend from a peer that is ahead leaves parts of later entries in a segment: a value that replaces another, or the
// absence of one that was deleted. Applying those entries makes that right. But a shard may have to go on from this
// store alone, whose log ends before them. So the mend is provisional until the store is durable that far.
// Meanwhile the manifest keeps the damaged segment's record and which parts were supplied, and no merge mixes the new one with others.
// A purge may rewrite it, so that a full disk can still free its day. journal/provisional-mends.md has the alternatives.

// A ProvisionalMend is what it takes to undo a mend that may show the entries up to Until.
type ProvisionalMend struct {
	Until   uint64
	Damaged SegmentFile // without a file
	Patches Patches     `json:",omitempty"`
}

// NoteMendAhead records that outputs take the place of damaged, and may show the entries up to reach.
func (c *Contents) NoteMendAhead(damaged *SegmentFile, outputs []*SegmentFile, supplied Patches, reach uint64) {
	c.Mended = max(c.Mended, reach)
	if reach <= c.State.Index {
		return
	}
	kept := c.RecordOf(damaged)
	if damaged.Provisional <= c.State.Index {
		kept.MendOf = damaged.Number
	}
	for _, out := range outputs {
		out.Provisional, out.MendOf = max(out.Provisional, reach), kept.MendOf
	}
	c.ProvisionalMends = append(slices.Clip(c.ProvisionalMends), &ProvisionalMend{reach, kept, supplied.Beyond(c.State.Index)})
}

// RecordOf returns what stands for f once its file is gone.
func (c *Contents) RecordOf(f *SegmentFile) SegmentFile {
	kept := SegmentFile{Info: f.Info, Provisional: f.Provisional, MendOf: f.MendOf}
	kept.Sum, kept.Moved = 0, segment.Front{} // later edits may have made an exact copy wrong
	if len(c.ShadowedBy(f)) > 0 {
		kept.Replacements = f.Replacements
	}
	return kept
}

// settleMends forgets the records that are no longer needed.
func (c *Contents) settleMends() {
	c.ProvisionalMends = Where(c.ProvisionalMends, func(p *ProvisionalMend) bool { return p.Until > c.State.Index })
}
