package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// contents are the store on disk, as its manifest has it. All their parts are immutable.
type contents struct {
	Version uint32 `json:"-"` // of the format; it is in the manifest's header
	State   state
	// Tables are in the order of their numbers. Dropped are their series that no longer exist.
	Tables  []*tableFile
	Dropped numberSet `json:",omitzero"`
	// Segments are oldest first. Two hold a sample for the same series and time only after an
	// edit or a mend. Then a tombstone hides the older, or else the newer wins.
	Segments   []*segmentFile `json:",omitzero"`
	Tombstones []*tombstone   `json:",omitzero"`
	backlog    int            // how many of the last are not compiled
	// Spent are the tombstones that hide nothing any more, and that a peer may have missed.
	Spent []*tombstone `json:",omitzero"`
	// Mended is the last entry whose effects a mend may have brought into the files.
	Mended           uint64             `json:",omitzero"`
	ProvisionalMends []*provisionalMend `json:",omitempty"`
	// Breaks counts the times that the store has given up keys, or the writes that were left in its log.
	Breaks uint64 `json:",omitzero"`
	// KeyBreaks counts the last of those in a row that were only for keys. Earlier releases do not note it.
	KeyBreaks uint64 `json:",omitzero"`
	// Excerpts are this replica's own. An earlier release ignores them.
	Excerpts []*excerpt `json:",omitempty"`
}

// A record is what the manifest says of any file.
type record struct {
	Number int64
	// Suspect marks a copy that did not match its checksum.
	Suspect bool `json:",omitzero"`
	*handle `json:"-"`
}

// A handle is an open file, and what the running store knows about it.
type handle struct {
	disk, bulk   *disk.File // only a local segment has bulk
	whole        *disk.File // for reading all of the extent
	openArchive  func() remote.Reader
	users        atomic.Int32 // checkpoints
	damaged      atomic.Bool
	lacksArchive atomic.Bool  // its last job could not fetch a chunk
	announced    atomic.Int64 // when a dense scan last did that, in Unix nanoseconds

	// These are under scheduler.mu.
	busy       bool   // a job will replace it
	affected   bool   // it is known to hold deleted or replaced samples
	lackedRoom uint64 // the last removal for which a purge has found too little room
	front      frontState
	former     *handle // of the same bytes, before the last front moved

	openErr error                        // of a file that was damaged at the start
	filter  atomic.Pointer[table.Filter] // of a table, once it is loaded
	indexed                              // of a segment
}

type tableFile struct {
	record
	table.Info
}

func (f *tableFile) open() *table.File    { return &table.File{Info: f.Info, Disk: f.disk} }
func (f *tableFile) numbers() numberRange { return numberRange{f.FirstNumber, f.LastNumber} }

func (f *tableFile) cursor(selection *table.Selection, readAhead int64) table.Cursor {
	return f.open().Cursor(selection, readAhead)
}

type segmentFile struct {
	record
	segment.Info
	// The segment has no sample that a deletion up to the index Deleted has taken, and none that a
	// replacement up to Replaced has overwritten.
	Deleted, Replaced uint64
	// Since is the durable index at which it joined the store. No later entry went into it, and the store
	// keeps the tombstone or the replacement of each later edit in its times until Deleted or Replaced passes that.
	Since uint64 `json:",omitzero"`
	// Provisional is the last entry whose effects a mend from ahead may have brought into it.
	Provisional uint64 `json:",omitzero"`
	// MendOf is the number of the damaged segment with which those mends began. Earlier releases note neither it nor patches.
	MendOf int64 `json:",omitzero"`
	replacements
	Stub stub `json:",omitzero"`
	keys *keyRange

	// These are set in a part of an excerpt that stands in for its origin, which no contents hold.
	excerpt *excerpt
	origin  *segmentFile
}

func (f *segmentFile) open() *segment.File {
	opened := &segment.File{Info: f.Info, Disk: f.disk, Bulk: f.bulk, OpenArchive: f.openArchive}
	if f.excerpt != nil && f.excerpt.Form == summaries {
		opened.Origin = f.origin.open()
	}
	return opened
}
func (f *segmentFile) numbers() numberRange { return numberRange{f.FirstNumber, f.LastNumber} }

// A file is a table, a segment or a part of an excerpt.
type file struct {
	*record
	suffix string
	extent tree.Extent
	start  int64 // the offset of the extent
	// hasBulk gives it a second descriptor, with which the kernel reads ahead. Small stubs are too many for that, and need none.
	hasBulk bool
}

func (f *tableFile) file() file { return file{&f.record, tableSuffix, f.Extent, 0, false} }

func (f *segmentFile) file() file {
	return file{&f.record, segmentSuffix, f.Extent, f.Moved.Bytes, f.isLocal() || f.Size > readAheadBytes}
}

// files yields the tables and the segments.
func (c *contents) files(yield func(file) bool) {
	for _, f := range c.Tables {
		if !yield(f.file()) {
			return
		}
	}
	for _, f := range c.Segments {
		if !yield(f.file()) {
			return
		}
	}
}

func (c *contents) filterBytes() (bytes int64) {
	for _, f := range c.Tables {
		if filter := f.filter.Load(); filter != nil {
			bytes += int64(len(*filter))
		}
	}
	return bytes
}

// close returns no error, since nothing can be lost by then.
func (h *handle) close() {
	for _, f := range []*disk.File{h.disk, h.bulk} {
		if f != nil && f.File != nil {
			_ = f.Close()
		}
	}
}

// A checkpoint is contents whose files stay open, even if they are removed, until its last release.
type checkpoint struct {
	contents
	users atomic.Int32 // the store while this is its latest, and readers
	// archivingRoom is the contents' archivingBytes, which each write asks for.
	archivingRoom int64
}

func newCheckpoint(c contents) *checkpoint {
	for f := range c.filesAndExcerpts {
		f.users.Add(1)
	}
	pinned := &checkpoint{contents: c, archivingRoom: c.archivingBytes()}
	pinned.users.Store(1)
	return pinned
}

func (c *checkpoint) release() {
	if c.users.Add(-1) > 0 {
		return
	}
	for f := range c.filesAndExcerpts {
		if f.users.Add(-1) == 0 {
			f.close()
		}
	}
}

// loadCheckpoint reads the manifest, opens its files, and removes the debris.
func (s *Store) loadCheckpoint() (*checkpoint, error) {
	m, err := s.loadManifest()
	if err != nil {
		return nil, err
	}
	if m.Identity != s.id {
		return nil, fmt.Errorf("%w: %s holds %v, but this node is %v", ErrWrongDisk, s.dir, m.Identity, s.id)
	}
	for _, t := range slices.Concat(m.Tombstones, m.Spent) {
		if err := t.measure(); err != nil {
			return nil, fmt.Errorf("the deletion at index %d: %w", t.Index, err)
		}
	}
	if err := m.compileTombstones(s.budget); err != nil {
		return nil, err
	}
	for _, f := range m.Segments {
		f.Since = cmp.Or(f.Since, m.State.Index) // earlier releases did not record it
		// On a full disk, jobs carry out deletions that are not durable. An override may give their indexes to others.
		f.Deleted = min(f.Deleted, m.State.Index)
	}
	s.nameReach(&m.contents)
	// The last process may have died between renaming the manifest and syncing that.
	if err := disk.SyncDir(s.fs, s.dir); err != nil {
		return nil, err
	}
	debris, _, err := s.list()
	if err != nil {
		return nil, err
	}
	var opened []*handle
	for f := range m.filesAndExcerpts {
		if err := s.openDespiteDamage(f); err != nil {
			for _, h := range opened {
				h.close()
			}
			return nil, err
		}
		opened = append(opened, f.handle)
		if i, found := slices.BinarySearch(debris, f.disk.Path); found {
			debris = slices.Delete(debris, i, i+1)
		}
		s.lastFile.Store(max(s.lastFile.Load(), f.Number))
	}
	for _, path := range debris {
		if !s.discard(path) { // a new file must not get its name
			stem, _, _ := strings.Cut(s.fs.PathBase(path), ".")
			number, _ := strconv.ParseInt(stem, 10, 62) // list has checked the digits
			s.lastFile.Store(max(s.lastFile.Load(), number))
		}
	}
	return newCheckpoint(m.contents), nil
}

// commit durably changes the contents, and removes the files that have left them. The change may add
// new files, which must be finished but not open. The sealed memtables leave the view at the same moment.
func (s *Store) commit(added []file, sealed []*frozen, change func(*contents)) error {
	unsure := s.debris.takeUnsure()
	old, err := s.replaceCheckpoint(added, sealed, change)
	if err != nil {
		s.debris.addUnsure(unsure)
		for _, f := range added {
			if f.handle != nil {
				f.close()
			}
		}
		if errors.Is(err, disk.ErrUnsure) {
			s.debris.addUnsure(added)
		} else {
			s.discardAll(added)
		}
		return err
	}
	s.discardAll(unsure)
	old.release()
	s.unpinScans()
	return nil
}

func (s *Store) replaceCheckpoint(
	added []file, sealed []*frozen, change func(*contents),
) (old *checkpoint, _ error) {
	for _, f := range added {
		open := s.openFile
		if f.Suspect { // an undone mend lists what it loses as missing files
			open = s.openDespiteDamage
		}
		if err := open(f); err != nil {
			return nil, err
		}
	}
	if len(added) > 0 {
		if err := disk.SyncDir(s.fs, s.dir); err != nil {
			return nil, err
		}
	}
	s.committing.Lock()
	defer s.committing.Unlock()
	if err := s.err(); err != nil {
		return nil, err
	}
	old = s.view.Load().checkpoint
	c := old.contents
	c.Tables, c.Segments, c.Tombstones = slices.Clone(c.Tables), slices.Clone(c.Segments), slices.Clone(c.Tombstones)
	change(&c)
	c.Excerpts = where(c.Excerpts, c.hasOriginOf)
	c.settleMends()
	s.retireTombstones(&c)
	if err := c.compileTombstones(s.budget); err != nil {
		return nil, err
	}
	if s.usesVersion3() {
		c.Version = 3
	}
	if !c.State.Withdrawals.IsZero() || c.State.Losses.Count > 0 {
		c.Version = 4
	}
	if c.State.Cut.Index > 0 || slices.ContainsFunc(c.Segments, (*segmentFile).isStub) {
		c.Version = 5
	}
	s.nameReach(&c)
	if err := s.reserve.replaceManifest(&manifest{s.id, c}); err != nil {
		return nil, err
	}
	s.publish(func(v *view) { v.checkpoint, v.frozen = newCheckpoint(c), slices.Clone(v.frozen[len(sealed):]) })
	kept := make(map[int64]bool)
	for f := range c.filesAndExcerpts {
		kept[f.Number] = true
	}
	for f := range old.filesAndExcerpts {
		if !kept[f.Number] {
			s.discard(f.disk.Path)
		}
	}
	s.reserve.keep(&c)
	return old, nil
}

// usesVersion3 reports whether the store may write what only this release and later ones can use.
func (s *Store) usesVersion3() bool {
	return s.view.Load().Version >= 3 || s.opts.Version3 == nil || s.opts.Version3()
}

// sequential returns the descriptor for reading the whole file.
func (h *handle) sequential() *disk.File { return h.whole }

// where returns a new slice of the elements that keep accepts.
func where[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(v T) bool { return !keep(v) })
}
