package store

import (
	"errors"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
)

// Earlier releases left segments of months, for whose copy a disk may have no room. Such a one is split
// a front at a time, and the space of each front is given back before the next moves.
//
// What is left becomes a new file of the store, which is a link to the old one. So whoever still
// reads the old one, such as a snapshot or the scrub, sees it unchanged until the last has closed it.

// linkRest returns the file for what is left of f, which is not open yet.
func (s *Store) linkRest(f *segmentFile, left segment.Info) (*segmentFile, error) {
	rest := *f
	rest.record, rest.Info = record{Number: s.lastFile.Add(1)}, left
	err := disk.WriteError(s.fs.Link(f.disk.Path, s.filePath(rest.Number, segmentSuffix)))
	if err != nil && !errors.Is(err, ErrFull) {
		s.cannotShrink(f, err)
	}
	return &rest, err
}

// follow is called as f, which is what is left of a segment, is committed. The damage of that one may lie in f.
func (f *segmentFile) follow(whole *segmentFile) {
	f.former, f.Suspect = whole.handle, whole.damaged.Load()
	f.damaged.Store(f.Suspect)
}

// freeFront gives back the space of what has moved out of f.
func (s *Store) freeFront(f *segmentFile) {
	if err := disk.KeepTail(s.fs, f.disk.Path, f.Size); err != nil {
		s.cannotShrink(f, err)
		return
	}
	s.jobs.update(func() { f.front, f.former = frontFreed, nil })
}

// cannotShrink is for a file system without hard links or without holes, and for a file that an operator has linked.
func (s *Store) cannotShrink(f *segmentFile, err error) {
	s.opts.Log.Warn("a large segment cannot shrink, so it is rewritten once there is room for all of it",
		"file", f.disk.Path, "error", err)
	s.jobs.update(func() { f.front, f.former = frontStays, nil })
}

// A frontState says what has become of the space of a segment's front since the segment was opened.
type frontState int

const (
	frontHeld frontState = iota
	frontFreed
	frontStays
)

// minFrontBytes is the least that is worth moving.
const minFrontBytes = smallBytes / 8

func (f *segmentFile) holdsFront() bool { return f.Moved.Pages > 0 && f.front == frontHeld }

// mayFreeFront reports whether f has a front that nobody reads any more.
func (f *segmentFile) mayFreeFront() bool {
	return f.holdsFront() && (f.former == nil || f.former.users.Load() == 0)
}

// frontJob returns the next step in splitting f, if f is too large for one. The kind is empty if that has to wait.
func (l *layout) frontJob(f *segmentFile) (j fileJob, tooLarge bool) {
	bytes := min(l.longBytes(), l.room) / 2
	switch {
	case periodOf(f.Times).level == 0 || !l.mayDivide || f.front == frontStays:
		return fileJob{}, false
	case f.holdsFront():
		return fileJob{}, true
	case f.Size <= min(l.longBytes(), l.room) || f.PagesLeft() < 2 || bytes < minFrontBytes:
		return fileJob{}, false
	}
	return fileJob{kind: split, segments: []*segmentFile{f}, cuts: cutsOf(f.Times), frontBytes: bytes}, true
}
