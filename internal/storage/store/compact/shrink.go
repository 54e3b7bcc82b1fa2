package compact

import (
	"errors"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// Earlier releases left segments of months, for whose copy a disk may have no room. Such a one is split
// a front at a time, and the space of each front is given back before the next moves.
//
// What is left becomes a new file of the store, which is a link to the old one. So whoever still
// reads the old one, such as a snapshot or the scrub, sees it unchanged until the last has closed it.

// LinkRest returns the file for what is left of f, which is not open yet.
func (q *Scheduler) LinkRest(f *version.SegmentFile, left segment.Info) (*version.SegmentFile, error) {
	rest := *f
	rest.Record, rest.Info = version.Record{Number: q.versions.NextFileNumber()}, left
	err := disk.WriteError(q.versions.FS.Link(f.Disk.Path, q.versions.FilePath(rest.Number, version.SegmentSuffix)))
	if err != nil && !errors.Is(err, disk.ErrFull) {
		q.cannotShrink(f, err)
	}
	return &rest, err
}

// FreeFront gives back the space of what has moved out of f.
func (q *Scheduler) FreeFront(f *version.SegmentFile) {
	if err := disk.KeepTail(q.versions.FS, f.Disk.Path, f.Size); err != nil {
		q.cannotShrink(f, err)
		return
	}
	q.Update(func() { f.Front, f.Former = version.FrontFreed, nil })
}

// cannotShrink is for a file system without hard links or without holes, and for a file that an operator has linked.
func (q *Scheduler) cannotShrink(f *version.SegmentFile, err error) {
	q.versions.Log.Warn("a large segment cannot shrink, so it is rewritten once there is room for all of it",
		"file", f.Disk.Path, "error", err)
	q.Update(func() { f.Front, f.Former = version.FrontStays, nil })
}

// MinFrontBytes is the least that is worth moving.
const MinFrontBytes = version.SmallBytes / 8

// frontJob returns the next step in splitting f, if f is too large for one. The kind is empty if that has to wait.
func (l *Layout) frontJob(f *version.SegmentFile) (j Job, tooLarge bool) {
	bytes := min(l.longBytes(), l.Room) / 2
	switch {
	case version.PeriodOf(f.Times).Level == 0 || !l.MayDivide || f.Front == version.FrontStays:
		return Job{}, false
	case f.HoldsFront():
		return Job{}, true
	case f.Size <= min(l.longBytes(), l.Room) || f.PagesLeft() < 2 || bytes < MinFrontBytes:
		return Job{}, false
	}
	return Job{Kind: split, Segments: []*version.SegmentFile{f}, cuts: CutsOf(f.Times), frontBytes: bytes}, true
}
