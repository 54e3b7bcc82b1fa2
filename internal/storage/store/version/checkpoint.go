package version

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

// Contents are the store on disk, as its manifest has it. All their parts are immutable.
type Contents struct {
	Version uint32 `json:"-"` // of the format; it is in the manifest's header
	State   State
	// Tables are in the order of their numbers. Dropped are their series that no longer exist.
	Tables  []*TableFile
	Dropped NumberSet `json:",omitzero"`
	// Segments are oldest first. Two hold a sample for the same series and time only after an
	// edit or a mend. Then a tombstone hides the older, or else the newer wins.
	Segments   []*SegmentFile `json:",omitzero"`
	Tombstones []*Tombstone   `json:",omitzero"`
	Backlog    int            `json:"-"` // how many of the last are not compiled
	// Spent are the tombstones that hide nothing any more, and that a peer may have missed.
	Spent []*Tombstone `json:",omitzero"`
	// Mended is the last entry whose effects a mend may have brought into the files.
	Mended           uint64             `json:",omitzero"`
	ProvisionalMends []*ProvisionalMend `json:",omitempty"`
	// Breaks counts the times that the store has given up keys, or the writes that were left in its log.
	Breaks uint64 `json:",omitzero"`
	// KeyBreaks counts the last of those in a row that were only for keys. Earlier releases do not note it.
	KeyBreaks uint64 `json:",omitzero"`
	// Excerpts are this replica's own. An earlier release ignores them.
	Excerpts []*Excerpt `json:",omitempty"`
}

// A Record is what the manifest says of any file.
type Record struct {
	Number int64
	// Suspect marks a copy that did not match its checksum.
	Suspect bool `json:",omitzero"`
	*Handle `json:"-"`
}

// A Handle is an open file, and what the running store knows about it.
type Handle struct {
	Disk, bulk   *disk.File // only a local segment has bulk
	whole        *disk.File // for reading all of the extent
	OpenArchive  func() remote.Reader
	Users        atomic.Int32 // checkpoints
	Damaged      atomic.Bool
	LacksArchive atomic.Bool  // its last job could not fetch a chunk
	Announced    atomic.Int64 // when a dense scan last did that, in Unix nanoseconds

	// These are under scheduler.mu.
	Busy       bool   // a job will replace it
	Affected   bool   // it is known to hold deleted or replaced samples
	LackedRoom uint64 // the last removal for which a purge has found too little room
	Front      frontState
	Former     *Handle // of the same bytes, before the last front moved

	openErr      error                        // of a file that was damaged at the start
	LoadedFilter atomic.Pointer[table.Filter] // of a table, once it is loaded
	indexed                                   // of a segment
}

// A TableFile holds the keys of one range of series' numbers.
type TableFile struct {
	Record
	table.Info
}

// Open returns the file for reading.
func (f *TableFile) Open() *table.File { return &table.File{Info: f.Info, Disk: f.Disk} }

// NumberRange bounds the numbers of its series.
func (f *TableFile) NumberRange() NumberRange { return NumberRange{f.FirstNumber, f.LastNumber} }

// Cursor returns a cursor over its selected series.
func (f *TableFile) Cursor(selection *table.Selection, readAhead int64) table.Cursor {
	return f.Open().Cursor(selection, readAhead)
}

// A SegmentFile holds samples, in the order of their series' keys and then of time.
type SegmentFile struct {
	Record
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
	Replacements
	Stub Stub      `json:",omitzero"`
	Keys *KeyRange `json:"-"`

	// These are set in a part of an excerpt that stands in for its origin, which no contents hold.
	Excerpt *Excerpt     `json:"-"`
	Origin  *SegmentFile `json:"-"`
}

// Open returns the file for reading.
func (f *SegmentFile) Open() *segment.File {
	opened := &segment.File{Info: f.Info, Disk: f.Disk, Bulk: f.bulk, OpenArchive: f.OpenArchive}
	if f.Excerpt != nil && f.Excerpt.Form == Summaries {
		opened.Origin = f.Origin.Open()
	}
	return opened
}

// NumberRange bounds the numbers of its series.
func (f *SegmentFile) NumberRange() NumberRange { return NumberRange{f.FirstNumber, f.LastNumber} }

// A File is a table, a segment or a part of an excerpt.
type File struct {
	*Record
	Suffix string
	Extent tree.Extent
	start  int64 // the offset of the extent
	// hasBulk gives it a second descriptor, with which the kernel reads ahead. Small stubs are too many for that, and need none.
	hasBulk bool
}

// File returns what the table has in common with all files.
func (f *TableFile) File() File { return File{&f.Record, TableSuffix, f.Extent, 0, false} }

// File returns what the segment has in common with all files.
func (f *SegmentFile) File() File {
	return File{&f.Record, SegmentSuffix, f.Extent, f.Moved.Bytes, f.IsLocal() || f.Size > ReadAheadBytes}
}

// Files yields the tables and the segments.
func (c *Contents) Files(yield func(File) bool) {
	for _, f := range c.Tables {
		if !yield(f.File()) {
			return
		}
	}
	for _, f := range c.Segments {
		if !yield(f.File()) {
			return
		}
	}
}

// FilterBytes returns the memory of the tables' loaded Bloom filters.
func (c *Contents) FilterBytes() (bytes int64) {
	for _, f := range c.Tables {
		if filter := f.LoadedFilter.Load(); filter != nil {
			bytes += int64(len(*filter))
		}
	}
	return bytes
}

// Close returns no error, since nothing can be lost by then.
func (h *Handle) Close() {
	for _, f := range []*disk.File{h.Disk, h.bulk} {
		if f != nil && f.File != nil {
			_ = f.Close()
		}
	}
}

// A Checkpoint is contents whose files stay open, even if they are removed, until its last release.
type Checkpoint struct {
	Contents
	Users atomic.Int32 // the store while this is its latest, and readers
	// archivingRoom is the contents' archivingBytes, which each write asks for.
	archivingRoom int64
}

func newCheckpoint(c Contents) *Checkpoint {
	for f := range c.FilesAndExcerpts {
		f.Users.Add(1)
	}
	pinned := &Checkpoint{Contents: c, archivingRoom: c.archivingBytes()}
	pinned.Users.Store(1)
	return pinned
}

// Release ends one use. The last closes the files that no other checkpoint has.
func (c *Checkpoint) Release() {
	if c.Users.Add(-1) > 0 {
		return
	}
	for f := range c.FilesAndExcerpts {
		if f.Users.Add(-1) == 0 {
			f.Close()
		}
	}
}

// loadContents reads the manifest, and opens none of its files.
func (s *Set) loadContents() (*Contents, error) {
	m, err := s.LoadManifest()
	if err != nil {
		return nil, err
	}
	if m.Identity != s.ID {
		return nil, fmt.Errorf("%w: %s holds %v, but this node is %v", ErrWrongDisk, s.Dir, m.Identity, s.ID)
	}
	for _, t := range slices.Concat(m.Tombstones, m.Spent) {
		if err := t.Measure(); err != nil {
			return nil, fmt.Errorf("the deletion at index %d: %w", t.Index, err)
		}
	}
	if err := m.compileTombstones(s.Budget); err != nil {
		return nil, err
	}
	for _, f := range m.Segments {
		f.Since = cmp.Or(f.Since, m.State.Index) // earlier releases did not record it
		// On a full disk, jobs carry out deletions that are not durable. An override may give their indexes to others.
		f.Deleted = min(f.Deleted, m.State.Index)
	}
	return &m.Contents, nil
}

// openFiles opens all files of some contents, or none.
func (s *Set) openFiles(c *Contents) error {
	var opened []*Handle
	for f := range c.FilesAndExcerpts {
		if err := s.openDespiteDamage(f); err != nil {
			for _, h := range opened {
				h.Close()
			}
			return err
		}
		opened = append(opened, f.Handle)
	}
	return nil
}

// loadCheckpoint reads the manifest, opens its files, and removes the debris.
func (s *Set) loadCheckpoint() (*Checkpoint, error) {
	c, err := s.loadContents()
	if err != nil {
		return nil, err
	}
	s.nameReach(c)
	// The last process may have died between renaming the manifest and syncing that.
	if err := disk.SyncDir(s.FS, s.Dir); err != nil {
		return nil, err
	}
	debris, _, err := s.List()
	if err != nil {
		return nil, err
	}
	if err := s.openFiles(c); err != nil {
		return nil, err
	}
	for f := range c.FilesAndExcerpts {
		if i, found := slices.BinarySearch(debris, f.Disk.Path); found {
			debris = slices.Delete(debris, i, i+1)
		}
		s.LastFile.Store(max(s.LastFile.Load(), f.Number))
	}
	for _, path := range debris {
		if !s.Discard(path) { // a new file must not get its name
			stem, _, _ := strings.Cut(s.FS.PathBase(path), ".")
			number, _ := strconv.ParseInt(stem, 10, 62) // list has checked the digits
			s.LastFile.Store(max(s.LastFile.Load(), number))
		}
	}
	return newCheckpoint(*c), nil
}

// Commit durably changes the contents, and removes the files that have left them. The change may add
// new files, which must be finished but not open. The sealed memtables leave the view at the same moment.
func (s *Set) Commit(added []File, sealed []*Frozen, change func(*Contents)) error {
	unsure := s.debris.takeUnsure()
	old, err := s.replaceCheckpoint(added, sealed, change)
	if err != nil {
		s.debris.addUnsure(unsure)
		for _, f := range added {
			if f.Handle != nil {
				f.Close()
			}
		}
		if errors.Is(err, disk.ErrUnsure) {
			s.debris.addUnsure(added)
		} else {
			s.DiscardAll(added)
		}
		return err
	}
	s.DiscardAll(unsure)
	old.Release()
	if s.opts.OnCommit != nil {
		s.opts.OnCommit()
	}
	return nil
}

func (s *Set) replaceCheckpoint(
	added []File, sealed []*Frozen, change func(*Contents),
) (old *Checkpoint, _ error) {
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
		if err := disk.SyncDir(s.FS, s.Dir); err != nil {
			return nil, err
		}
	}
	s.Committing.Lock()
	defer s.Committing.Unlock()
	if err := s.Err(); err != nil {
		return nil, err
	}
	old = s.Current().Checkpoint
	c := old.Contents
	c.Tables, c.Segments, c.Tombstones = slices.Clone(c.Tables), slices.Clone(c.Segments), slices.Clone(c.Tombstones)
	change(&c)
	c.Excerpts = Where(c.Excerpts, func(e *Excerpt) bool { return c.HasOriginOf(e) && !e.isMislabelled() })
	c.settleMends()
	s.retireTombstones(&c)
	if err := c.compileTombstones(s.Budget); err != nil {
		return nil, err
	}
	if s.UsesVersion3() {
		c.Version = 3
	}
	if !c.State.Withdrawals.IsZero() || c.State.Losses.Count > 0 {
		c.Version = 4
	}
	if c.State.Cut.Index > 0 || slices.ContainsFunc(c.Segments, (*SegmentFile).IsStub) {
		c.Version = 5
	}
	s.nameReach(&c)
	if err := s.Reserve.replaceManifest(&Manifest{s.ID, c}); err != nil {
		return nil, err
	}
	s.Publish(func(v *View) { v.Checkpoint, v.Frozen = newCheckpoint(c), slices.Clone(v.Frozen[len(sealed):]) })
	kept := make(map[int64]bool)
	for f := range c.FilesAndExcerpts {
		kept[f.Number] = true
	}
	for f := range old.FilesAndExcerpts {
		if !kept[f.Number] {
			s.Discard(f.Disk.Path)
		}
	}
	s.Reserve.keep(&c)
	return old, nil
}

// UsesVersion3 reports whether the store may write what only this release and later ones can use.
func (s *Set) UsesVersion3() bool {
	return s.Current().Version >= 3 || s.opts.Version3 == nil || s.opts.Version3()
}

// Sequential returns the descriptor for reading the whole file.
func (h *Handle) Sequential() *disk.File { return h.whole }

// Where returns a new slice of the elements that keep accepts.
func Where[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(v T) bool { return !keep(v) })
}
