package compact

import (
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// mayUncover reports whether j may take out a replacement, for a deletion that is not durable, while another segment
// has the old value. That would show again if an override gave the deletion up, so that segment's purge comes first.
func (l *Layout) mayUncover(j Job) bool {
	if l.Removals.Index <= l.State.Index || j.Kind == inspect || j.Kind == expire || j.Kind == free {
		return false
	}
	for _, f := range j.Segments {
		unsealed := version.Where(l.Removals.Tombstones.All, func(t *version.Tombstone) bool {
			return t.Index > l.State.Index && t.Hides(f) && f.Meet(t.Times)
		})
		for _, older := range l.Segments[:slices.Index(l.Segments, f)] {
			hides := func(t *version.Tombstone) bool { return t.Hides(older) }
			if older.MayBeShadowedBy(f) && !slices.Contains(j.Segments, older) && slices.ContainsFunc(unsealed, hides) {
				return true
			}
		}
	}
	return false
}
