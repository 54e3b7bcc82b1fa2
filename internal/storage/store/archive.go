package store

import (
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A day is archived again once its files have grown by one in regrowthShare, by late samples, edits or mends.
const regrowthShare = 8

// NeedsArchiving reports whether Archive may have something to do. It reads no file.
func (s *Store) NeedsArchiving(day stub.ArchivedDay) bool {
	v := s.versions.Current()
	segments := version.Where(v.Segments, day.Overlaps)
	stubs := version.Where(segments, (*version.SegmentFile).IsStub)
	switch {
	case day.Times().End < v.Latest.Purged:
		return false
	case len(stubs) == 0:
		return day.Source != "" && (len(segments) > 0 || v.MayHoldUnsealed(day.Times()))
	case slices.ContainsFunc(stubs, func(f *version.SegmentFile) bool { return f.Stub.Source != day.Source }):
		return true
	}
	first := version.StubOf(stubs).FirstSize
	return version.SizeOf(version.Where(segments, version.IsOfOneDay)) > first+first/regrowthShare
}

// ArchiveBytes is what Archive holds, beside its DayFiles.
func (s *Store) ArchiveBytes() int64 { return budget.ScanBytes + s.versions.Budget.Job() }

// Archive replaces the segments of a day by one stub. No answer changes, since it is a merge like any other: a series'
// chunks are left to the archive only if that has exactly the samples of these segments. All others are local afterwards.
// It reads each chunk that it newly leaves there, and changes nothing if one is damaged. A day without a Source is fetched back whole.
func (s *Store) Archive(ctx context.Context, day stub.ArchivedDay, files stub.DayFiles) error {
	if s.versions.Current().MayHoldUnsealed(day.Times()) {
		if err := s.Flush(ctx); err != nil {
			return err
		}
	}
	for {
		c, err := s.jobs.ClaimFiles(ctx, func(v *version.View) (handles []*version.Handle) {
			for _, f := range version.Where(v.Contents.Segments, day.Overlaps) {
				handles = append(handles, f.Handle)
			}
			return handles
		})
		if c == nil {
			return err
		}
		isDone, err := s.jobs.StepTowardsStub(ctx, c, day, files)
		err = s.versions.Notice(err)
		if s.jobs.Release(c, false); isDone || err != nil {
			return err
		}
	}
}
