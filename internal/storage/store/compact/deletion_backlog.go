package compact

import (
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// backlogAllows reports whether j may run. What it writes counts as purged up to r.index and no further. So while there is a
// backlog, it must not rewrite a later segment: the backlog's deletions would then take samples that came after them.
func backlogAllows(r version.Removals, j Job) bool {
	isLater := func(f *version.SegmentFile) bool { return f.Deleted > r.Index }
	return !r.Partial || j.Kind == inspect || j.Kind == expire || !slices.ContainsFunc(j.Segments, isLater)
}
