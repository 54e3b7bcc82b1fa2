package version

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// Removals are the deletions and the purge that jobs may carry out: those up to an index.
type Removals struct {
	Index      uint64
	Last       uint64        // of a command that has removed or replaced anything
	Tombstones *TombstoneSet // which may have later ones too
	Purged     int64
	Partial    bool // a backlog of durable deletions follows index
}

// Removals returns the durable ones. On a full disk no more can become durable, so it returns
// all. Replaying the commands before them then meets fewer conflicts, but ends in the same state.
func (v *View) Removals(diskFull bool) Removals {
	end := v.State
	if diskFull && len(v.Frozen) > 0 {
		end = v.Frozen[len(v.Frozen)-1].End
	}
	r := Removals{end.Index, max(end.Removed, end.LastEdit), v.Deletions, end.Purged, v.Backlog > 0}
	if r.Partial {
		r.Index = v.Tombstones[len(v.compiled())].Index - 1
	}
	return r
}

// Hide reports whether f may hold samples that have been deleted.
func (r Removals) Hide(f *SegmentFile) bool {
	for _, t := range slices.Backward(r.Tombstones.All) {
		if t.Index <= f.Deleted || t.Index <= r.Index && t.Hides(f) {
			return t.Index > f.Deleted
		}
	}
	return false
}

// Replacements describes the replaced samples that a memtable or a segment holds. Such a segment is a replacer,
// and shadows the older segments that still have the former values.
type Replacements struct {
	// LastReplacement is the log index of the last replacement, or 0.
	LastReplacement uint64 `json:"Overrides"`
	// ReplacedDays are the dayNumbers that they lie in. If it is missing, they may lie in any.
	ReplacedDays NumberSet `json:",omitzero"`
}

// Add notes that the entry with an index has replaced a sample at time t.
func (r *Replacements) Add(index uint64, t int64) {
	if r.LastReplacement == 0 {
		r.ReplacedDays = NumberSet{roaring64.New()}
	}
	r.LastReplacement = index
	r.ReplacedDays.Add(DayNumber(t))
}

// With returns the replacements of both.
func (r Replacements) With(other Replacements) Replacements {
	switch {
	case other.LastReplacement == 0:
		return r
	case r.LastReplacement == 0:
		return other
	case r.ReplacedDays.Bitmap == nil || other.ReplacedDays.Bitmap == nil:
		return Replacements{LastReplacement: max(r.LastReplacement, other.LastReplacement)}
	}
	return Replacements{max(r.LastReplacement, other.LastReplacement), r.ReplacedDays.With(other.ReplacedDays)}
}

// Meet reports whether any may lie in the days of times.
func (r Replacements) Meet(times piece.Range) bool {
	first, last := DayNumber(times.Start), DayNumber(times.End)
	days := r.ReplacedDays
	return r.LastReplacement > 0 && (days.Bitmap == nil || days.Has(first) || days.Meets(NumberRange{first + 1, last}))
}

// AppendDays appends the parts of times that lie in days with a replacement.
func (r Replacements) AppendDays(dst []piece.Range, times piece.Range) []piece.Range {
	if r.ReplacedDays.Bitmap == nil {
		return append(dst, times)
	}
	days := r.ReplacedDays.Iterator()
	for days.AdvanceIfNeeded(DayNumber(times.Start)); days.HasNext() && days.PeekNext() <= DayNumber(times.End); {
		start := series.MinTime + int64(days.Next())*chunk.Window
		dst = append(dst, piece.Range{Start: max(start, times.Start), End: min(start+chunk.Window-1, times.End)})
	}
	return dst
}

// Within returns what a segment with the given times has to record of r.
func (r Replacements) Within(times piece.Range) Replacements {
	switch {
	case !r.Meet(times):
		return Replacements{}
	case PeriodOf(times).Level == 0 || r.ReplacedDays.Bitmap == nil:
		return Replacements{LastReplacement: r.LastReplacement}
	}
	days := roaring64.New()
	days.AddRange(DayNumber(times.Start), DayNumber(times.End)+1)
	days.And(r.ReplacedDays.Bitmap)
	if days.RunOptimize(); days.GetSerializedSizeInBytes() > maxReplacedDaysBytes {
		return Replacements{LastReplacement: r.LastReplacement}
	}
	return Replacements{r.LastReplacement, NumberSet{days}}
}

// maxReplacedDaysBytes limits what a segment adds to the manifest. Its days only spare others an inspection.
const maxReplacedDaysBytes = 512

// MayBeShadowedBy reports whether a later segment may replace samples which f still holds.
func (f *SegmentFile) MayBeShadowedBy(later *SegmentFile) bool {
	return later.LastReplacement > f.Replaced && later.Times.Overlaps(f.Times) && later.Meet(f.Times)
}

// Replacers returns the later segments that may replace samples which f still holds.
func (c *Contents) Replacers(f *SegmentFile) (later []*SegmentFile) {
	for _, other := range c.Segments[slices.Index(c.Segments, f)+1:] {
		if f.MayBeShadowedBy(other) {
			later = append(later, other)
		}
	}
	return later
}

// ShadowedBy returns the segments that f may shadow, directly or through other segments, the newest first.
func (c *Contents) ShadowedBy(f *SegmentFile) []*SegmentFile {
	found := []*SegmentFile{f}
	for _, older := range slices.Backward(c.Segments[:slices.Index(c.Segments, f)]) {
		if slices.ContainsFunc(found, older.MayBeShadowedBy) {
			found = append(found, older)
		}
	}
	return found[1:]
}

// ReplacementsLeft returns the replacements of inputs that other segments have yet to be purged for.
func (c *Contents) ReplacementsLeft(inputs []*SegmentFile) (left Replacements) {
	for _, input := range inputs {
		needs := func(f *SegmentFile) bool { return f.MayBeShadowedBy(input) && !slices.Contains(inputs, f) }
		if input.LastReplacement > 0 && slices.ContainsFunc(c.Segments[:slices.Index(c.Segments, input)], needs) {
			left = left.With(input.Replacements)
		}
	}
	return left
}
