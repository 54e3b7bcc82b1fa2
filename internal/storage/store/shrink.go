package store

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

// linkRest returns the file for what is left of f, which is not open yet.
func (s *Store) linkRest(f *version.SegmentFile, left segment.Info) (*version.SegmentFile, error) {
	rest := *f
	rest.Record, rest.Info = version.Record{Number: s.versions.NextFileNumber()}, left
	err := disk.WriteError(s.versions.FS.Link(f.Disk.Path, s.versions.FilePath(rest.Number, version.SegmentSuffix)))
	if err != nil && !errors.Is(err, ErrFull) {
		s.cannotShrink(f, err)
	}
	return &rest, err
}

// freeFront gives back the space of what has moved out of f.
func (s *Store) freeFront(f *version.SegmentFile) {
	if err := disk.KeepTail(s.versions.FS, f.Disk.Path, f.Size); err != nil {
		s.cannotShrink(f, err)
		return
	}
	s.jobs.update(func() { f.Front, f.Former = version.FrontFreed, nil })
}

// cannotShrink is for a file system without hard links or without holes, and for a file that an operator has linked.
func (s *Store) cannotShrink(f *version.SegmentFile, err error) {
	s.versions.Log.Warn("a large segment cannot shrink, so it is rewritten once there is room for all of it",
		"file", f.Disk.Path, "error", err)
	s.jobs.update(func() { f.Front, f.Former = version.FrontStays, nil })
}

// minFrontBytes is the least that is worth moving.
const minFrontBytes = version.SmallBytes / 8

// frontJob returns the next step in splitting f, if f is too large for one. The kind is empty if that has to wait.
func (l *layout) frontJob(f *version.SegmentFile) (j fileJob, tooLarge bool) {
	bytes := min(l.longBytes(), l.room) / 2
	switch {
	case version.PeriodOf(f.Times).Level == 0 || !l.mayDivide || f.Front == version.FrontStays:
		return fileJob{}, false
	case f.HoldsFront():
		return fileJob{}, true
	case f.Size <= min(l.longBytes(), l.room) || f.PagesLeft() < 2 || bytes < minFrontBytes:
		return fileJob{}, false
	}
	return fileJob{kind: split, segments: []*version.SegmentFile{f}, cuts: cutsOf(f.Times), frontBytes: bytes}, true
}
