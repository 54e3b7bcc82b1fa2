// Package offload replaces a store's segments of a day by a stub, once the archive has that day's chunks.
//
// It decides which days need that, and whether the store has room for their stubs. Package compact does the merge, and
// package stub matches a day's series with the archive's index. No answer ever changes: a series' chunks are left to the
// archive only if that has exactly its samples, and each chunk has been read from there first.
//
//	if o.NeedsArchiving(day) && o.CheckRoomFor(day) == nil {
//		err = o.Archive(ctx, day, files)
//	}
package offload

import (
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// An Offloader does that for one store. It is safe for concurrent use.
type Offloader struct {
	versions *version.Set
	jobs     *compact.Scheduler
	flush    func(context.Context) error
}

// New returns an offloader of a store's files. flush seals the store's memtables.
func New(versions *version.Set, jobs *compact.Scheduler, flush func(context.Context) error) *Offloader {
	return &Offloader{versions, jobs, flush}
}

// A day is archived again once its files have grown by one in regrowthShare, by late samples, edits or mends.
const regrowthShare = 8

// NeedsArchiving reports whether Archive may have something to do. It reads no file.
func (o *Offloader) NeedsArchiving(day stub.ArchivedDay) bool {
	v := o.versions.Current()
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
func (o *Offloader) ArchiveBytes() int64 { return budget.ScanBytes + o.versions.Budget.Job() }

// Archive replaces the segments of a day by one stub. No answer changes, since it is a merge like any other: a series'
// chunks are left to the archive only if that has exactly the samples of these segments. All others are local afterwards.
// It reads each chunk that it newly leaves there, and changes nothing if one is damaged. A day without a Source is fetched back whole.
func (o *Offloader) Archive(ctx context.Context, day stub.ArchivedDay, files stub.DayFiles) error {
	if o.versions.Current().MayHoldUnsealed(day.Times()) {
		if err := o.flush(ctx); err != nil {
			return err
		}
	}
	for {
		c, err := o.jobs.ClaimFiles(ctx, func(v *version.View) (handles []*version.Handle) {
			for _, f := range version.Where(v.Contents.Segments, day.Overlaps) {
				handles = append(handles, f.Handle)
			}
			return handles
		})
		if c == nil {
			return err
		}
		isDone, err := o.jobs.StepTowardsStub(ctx, c, day, files)
		err = o.versions.Notice(err)
		if o.jobs.Release(c, false); isDone || err != nil {
			return err
		}
	}
}
