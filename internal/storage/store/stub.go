package store

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// A stub is a segment of one day, most of whose chunks lie in the archive. Its pages are local, and have the chunks'
// summaries and checksums. So tombstones, replacements, digests, scrubs and snapshots treat it as any other segment.
//
// Whatever rewrites a stub keeps its rows as they are, and fetches only the chunks that it has to change. Those then
// stay in the new stub's own file. Only Archive mixes a stub with other segments, or gives it another source.
type stub struct {
	// Source names the archive's version of the day. The objects of that must be kept for as long as the stub is.
	Source string
	// FirstSize is the size that it had before any purge or mend.
	FirstSize int64
}

func (f *segmentFile) isStub() bool  { return f.Stub.Source != "" }
func (f *segmentFile) isLocal() bool { return !f.isStub() }

// stubOf returns the record for what takes the place of some segments, all of which have one source or none.
func stubOf(inputs []*segmentFile) (joined stub) {
	for _, f := range inputs {
		joined = stub{f.Stub.Source, joined.FirstSize + f.Stub.FirstSize}
	}
	return joined
}

// openArchive returns a reader for a job, or for a scan that has no batch. It holds what a local one reads ahead.
func (s *Store) openArchive() remote.Reader { return s.opts.Archive.Sequence(s.life, readAheadBytes) }

// StubScanBytes returns what a scan of all time holds beyond ScanBytes, since stubs are not held to maxSegments.
func (s *Store) StubScanBytes() int64 {
	const readerBytes = 256
	return int64(max(len(s.view.Load().Segments)-maxSegments, 0)) * (segment.IdleCursorBytes + readerBytes)
}

// keptRows finds the rows of some stubs that a copy of them can keep.
type keptRows []*segment.Cursor

func openRows(stubs []*segmentFile) (rows keptRows) {
	pool := segment.NewPool(cursorBytes / 4)
	for _, f := range stubs {
		rows = append(rows, pool.Cursor(f.open(), 0))
	}
	return rows
}

func (k keptRows) focus(row table.Row) {
	for _, c := range k {
		c.Focus(row.Key, row.Number)
	}
}

// has reports whether a row of the current series points at a fragment's chunk.
func (k keptRows) has(f piece.Remote) (bool, error) {
	for _, c := range k {
		own, err := c.At(f.MinTime)
		var block remote.Block
		if err == nil && own == f.Summary {
			block, _, err = c.Remote()
		}
		if err != nil || block == f.Block {
			return err == nil, err
		}
	}
	return false, nil
}

// find returns the row that has just the samples of r's next piece, if there is one.
func (k keptRows) find(r *reader, start, end int64) (_ piece.Remote, found bool, _ error) {
	p, err := r.Piece(start, end, piece.Summarized)
	for _, c := range k {
		if err != nil || p.Count == 0 {
			break
		}
		var own chunk.Summary
		if own, err = c.At(p.MinTime); own == p.Summary {
			block, isRemote, err := c.Remote()
			return piece.Remote{Summary: own, Block: block}, isRemote, err
		}
	}
	return piece.Remote{}, false, err
}

// keepRows adds the series' next pieces for as long as each is a row that can be kept, and moves from past them.
func (w *segmentWriter) keepRows(row table.Row, r *reader, from *int64, end int64) error {
	for len(w.kept) > 0 {
		kept, found, err := w.kept.find(r, *from, end)
		if found && err == nil {
			*from, err = kept.MaxTime+1, w.addRemote(row, kept)
		}
		if !found || err != nil {
			return err
		}
	}
	return nil
}

// Archived describes a store's stubs.
type Archived struct {
	// Sources maps each stub's source to the start of its day.
	Sources map[string]int64
	// Bytes is the size of their chunks in the archive.
	Bytes int64
}

// Archived returns what the store reads from the archive.
func (s *Store) Archived() Archived { return archivedOf(s.view.Load().Segments) }

// ReadArchived is Archived for a folder that is not open. One that has no store which could be opened reads nothing.
func ReadArchived(fs vfs.FS, dir string) (Archived, error) {
	f := folder{fs, dir}
	if _, err := fs.Stat(f.path(manifestName)); errors.Is(err, os.ErrNotExist) {
		return Archived{}, nil
	}
	data, err := f.readManifest()
	if m, err := decodeManifest(f.path(manifestName), data); err == nil {
		return archivedOf(m.Segments), nil
	}
	return Archived{}, err
}

func archivedOf(segments []*segmentFile) Archived {
	a := Archived{Sources: make(map[string]int64)}
	for _, f := range where(segments, (*segmentFile).isStub) {
		a.Sources[f.Stub.Source], a.Bytes = chunk.WindowStart(f.Times.Start), a.Bytes+f.RemoteBytes
	}
	return a
}
