package store

import "kestrelgrid.example/sluice/internal/storage/store/disk"

// Earlier releases left segments of months, for whose copy a disk may have no room. Such a one is split
// a front at a time, and the space of each front is given back before the next moves.
//
// What is left becomes a new file of the store, which is a link to the old one. So whoever still
// reads the old one, such as a snapshot or the scrub, sees it unchanged until the last has closed it.

// withoutFront returns what is left of f once about so many bytes have moved. It is not open yet.
func (s *Store) withoutFront(f *segmentFile, bytes int64, pause func() error) (_ *segmentFile, err error) {
	rest := *f
	rest.record = record{Number: s.lastFile.Add(1)}
	if rest.Info, err = f.open().WithoutFront(bytes, pause); err != nil {
		return nil, err
	}
	return &rest, disk.WriteError(s.fs.Link(f.disk.Path, s.filePath(rest.Number, segmentSuffix)))
}

// freeFront gives back the space of what has moved out of f.
func (s *Store) freeFront(f *segmentFile) {
	state := frontFreed
	if err := disk.KeepTail(s.fs, f.disk.Path, f.Size); err != nil {
		s.opts.Log.Warn("a large segment cannot shrink, so it is split once there is room for all of it",
			"file", f.disk.Path, "error", err)
		state = frontStays
	}
	s.jobs.update(func() { f.front, f.former = state, nil })
}

// A frontState says what has become of the space of a segment's front since the segment was opened.
type frontState int

const (
	frontHeld frontState = iota
	frontFreed
	frontStays
)

// mayFreeFront reports whether f has a front that nobody reads any more.
func (f *segmentFile) mayFreeFront() bool {
	return f.Moved.Pages > 0 && f.front == frontHeld && (f.former == nil || f.former.users.Load() == 0)
}

// frontJob returns the next step in splitting f, if f is too large for one. The kind is empty if that has to wait.
func (l *layout) frontJob(f *segmentFile) (j job, tooLarge bool) {
	bytes := min(l.longBytes(), l.room) / 2
	switch {
	case periodOf(f.Times).level == 0 || !l.mayDivide || f.front == frontStays:
		return job{}, false
	case f.Moved.Pages > 0 && f.front == frontHeld:
		return job{}, true
	case f.Size <= min(l.longBytes(), l.room) || f.PagesLeft() < 2 || bytes < smallBytes/8:
		return job{}, false
	}
	return job{kind: split, segments: []*segmentFile{f}, cuts: cutsOf(f.Times), frontBytes: bytes}, true
}
