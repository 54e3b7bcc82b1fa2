package store

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// removals are the deletions and the purge that jobs may carry out: those up to an index.
type removals struct {
	index      uint64
	last       uint64        // of a command that has removed or replaced anything
	tombstones *tombstoneSet // which may have later ones too
	purged     int64
	partial    bool // a backlog of durable deletions follows index
}

// removals returns the durable ones. On a full disk no more can become durable, so it returns
// all. Replaying the commands before them then meets fewer conflicts, but ends in the same state.
func (v *view) removals(diskFull bool) removals {
	end := v.State
	if diskFull && len(v.frozen) > 0 {
		end = v.frozen[len(v.frozen)-1].end
	}
	r := removals{end.Index, max(end.Removed, end.LastEdit), v.tombstones, end.Purged, v.backlog > 0}
	if r.partial {
		r.index = v.Tombstones[len(v.compiled())].Index - 1
	}
	return r
}

// hide reports whether f may hold samples that have been deleted.
func (r removals) hide(f *segmentFile) bool {
	for _, t := range slices.Backward(r.tombstones.all) {
		if t.Index <= f.Deleted || t.Index <= r.index && t.hides(f) {
			return t.Index > f.Deleted
		}
	}
	return false
}

// replacements describes the replaced samples that a memtable or a segment holds. Such a segment is a replacer,
// and shadows the older segments that still have the former values.
type replacements struct {
	// LastReplacement is the log index of the last replacement, or 0.
	LastReplacement uint64 `json:"Overrides"`
	// ReplacedDays are the dayNumbers that they lie in. If it is missing, they may lie in any.
	ReplacedDays numberSet `json:",omitzero"`
}

func (r *replacements) add(index uint64, t int64) {
	if r.LastReplacement == 0 {
		r.ReplacedDays = numberSet{roaring64.New()}
	}
	r.LastReplacement = index
	r.ReplacedDays.Add(dayNumber(t))
}

func (r replacements) with(other replacements) replacements {
	switch {
	case other.LastReplacement == 0:
		return r
	case r.LastReplacement == 0:
		return other
	case r.ReplacedDays.Bitmap == nil || other.ReplacedDays.Bitmap == nil:
		return replacements{LastReplacement: max(r.LastReplacement, other.LastReplacement)}
	}
	return replacements{max(r.LastReplacement, other.LastReplacement), r.ReplacedDays.with(other.ReplacedDays)}
}

// meet reports whether any may lie in the days of times.
func (r replacements) meet(times piece.Range) bool {
	first, last := dayNumber(times.Start), dayNumber(times.End)
	days := r.ReplacedDays
	return r.LastReplacement > 0 && (days.Bitmap == nil || days.has(first) || days.meets(numberRange{first + 1, last}))
}

// appendDays appends the parts of times that lie in days with a replacement.
func (r replacements) appendDays(dst []piece.Range, times piece.Range) []piece.Range {
	if r.ReplacedDays.Bitmap == nil {
		return append(dst, times)
	}
	days := r.ReplacedDays.Iterator()
	for days.AdvanceIfNeeded(dayNumber(times.Start)); days.HasNext() && days.PeekNext() <= dayNumber(times.End); {
		start := series.MinTime + int64(days.Next())*chunk.Window
		dst = append(dst, piece.Range{Start: max(start, times.Start), End: min(start+chunk.Window-1, times.End)})
	}
	return dst
}

// within returns what a segment with the given times has to record of r.
func (r replacements) within(times piece.Range) replacements {
	switch {
	case !r.meet(times):
		return replacements{}
	case periodOf(times).level == 0 || r.ReplacedDays.Bitmap == nil:
		return replacements{LastReplacement: r.LastReplacement}
	}
	days := roaring64.New()
	days.AddRange(dayNumber(times.Start), dayNumber(times.End)+1)
	days.And(r.ReplacedDays.Bitmap)
	if days.RunOptimize(); days.GetSerializedSizeInBytes() > maxReplacedDaysBytes {
		return replacements{LastReplacement: r.LastReplacement}
	}
	return replacements{r.LastReplacement, numberSet{days}}
}

// maxReplacedDaysBytes limits what a segment adds to the manifest. Its days only spare others an inspection.
const maxReplacedDaysBytes = 512

// mayBeShadowedBy reports whether a later segment may replace samples which f still holds.
func (f *segmentFile) mayBeShadowedBy(later *segmentFile) bool {
	return later.LastReplacement > f.Replaced && later.Times.Overlaps(f.Times) && later.meet(f.Times)
}

// replacers returns the later segments that may replace samples which f still holds.
func (c *contents) replacers(f *segmentFile) (later []*segmentFile) {
	for _, other := range c.Segments[slices.Index(c.Segments, f)+1:] {
		if f.mayBeShadowedBy(other) {
			later = append(later, other)
		}
	}
	return later
}

// shadowedBy returns the segments that f may shadow, directly or through other segments, the newest first.
func (c *contents) shadowedBy(f *segmentFile) []*segmentFile {
	found := []*segmentFile{f}
	for _, older := range slices.Backward(c.Segments[:slices.Index(c.Segments, f)]) {
		if slices.ContainsFunc(found, older.mayBeShadowedBy) {
			found = append(found, older)
		}
	}
	return found[1:]
}

// replacementsLeft returns the replacements of inputs that other segments have yet to be purged for.
func (c *contents) replacementsLeft(inputs []*segmentFile) (left replacements) {
	for _, input := range inputs {
		needs := func(f *segmentFile) bool { return f.mayBeShadowedBy(input) && !slices.Contains(inputs, f) }
		if input.LastReplacement > 0 && slices.ContainsFunc(c.Segments[:slices.Index(c.Segments, input)], needs) {
			left = left.with(input.replacements)
		}
	}
	return left
}

// mayUncover reports whether j may take out a replacement, for a deletion that is not durable, while another segment
// has the old value. That would show again if an override gave the deletion up, so that segment's purge comes first.
func (l *layout) mayUncover(j fileJob) bool {
	if l.removals.index <= l.State.Index || j.kind == inspect || j.kind == expire || j.kind == free {
		return false
	}
	for _, f := range j.segments {
		unsealed := where(l.removals.tombstones.all, func(t *tombstone) bool {
			return t.Index > l.State.Index && t.hides(f) && f.meet(t.times)
		})
		for _, older := range l.Segments[:slices.Index(l.Segments, f)] {
			hides := func(t *tombstone) bool { return t.hides(older) }
			if older.mayBeShadowedBy(f) && !slices.Contains(j.segments, older) && slices.ContainsFunc(unsealed, hides) {
				return true
			}
		}
	}
	return false
}
