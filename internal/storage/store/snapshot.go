package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A Snapshot is the store at Index, as Size bytes for a Copy. It keeps its files open until Close.
// Damage travels with it. The copy knows at Open which of its files are damaged, and is then mended.
//
// The bytes are the uint32 size of a manifest, the manifest, and the files in its order.
type Snapshot struct {
	Index uint64
	Size  int64

	store      *Store
	checkpoint *version.Checkpoint
	header     []byte
	mu         sync.Mutex
	closed     bool // under mu
	// replaced is ReplacedBytes, while the store has the checkpoint measured.
	replaced int64
	measured *version.Checkpoint
}

// Snapshot returns the store as it is at Durable. Flush first for a recent one.
// If that is before Mended, so is the copy.
func (s *Store) Snapshot() (*Snapshot, error) {
	v, err := s.versions.Acquire()
	if err != nil {
		return nil, err
	}
	copied := &version.Manifest{Identity: s.versions.ID, Contents: v.Contents}
	copied.Excerpts = nil // the copy makes its own
	text, err := copied.Encode()
	if err != nil {
		v.Release()
		return nil, err
	}
	header := append(binary.LittleEndian.AppendUint32(nil, uint32(len(text))), text...)
	snapshot := &Snapshot{
		Index: v.State.Index, Size: int64(len(header)),
		store: s, checkpoint: v.Checkpoint, header: header,
	}
	for f := range v.Files {
		snapshot.Size += f.Extent.Size
	}
	return snapshot, nil
}

// ReplacedBytes returns how much the snapshot keeps on the disk of files that have left the store.
// Only one goroutine may call it.
func (s *Snapshot) ReplacedBytes() int64 {
	current := s.store.versions.Current().Checkpoint
	if current == s.measured {
		return s.replaced
	}
	sizes := make(map[int64]int64)
	for f := range current.Files {
		sizes[f.Number] = f.Extent.Size
	}
	s.replaced, s.measured = 0, current
	for f := range s.checkpoint.Files {
		s.replaced += f.Extent.Size - sizes[f.Number] // a split frees a segment from its front
	}
	return s.replaced
}

// ReadAt implements io.ReaderAt.
func (s *Snapshot) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < 0 {
		return 0, fmt.Errorf("offset %d in a snapshot", offset)
	}
	if !s.pin() {
		return 0, version.ErrClosed
	}
	defer s.checkpoint.Release()
	start := int64(len(s.header))
	if offset < start {
		n = copy(p, s.header[offset:])
	}
	for f := range s.checkpoint.Files {
		at := offset + int64(n) - start
		start += f.Extent.Size
		if n == len(p) || at >= f.Extent.Size {
			continue
		}
		part := p[n:][:min(int64(len(p)-n), f.Extent.Size-at)]
		if err := s.readFile(f, part, at); err != nil {
			return n, err
		}
		n += len(part)
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// readFile gives zeros for the pages that the disk has lost.
func (s *Snapshot) readFile(f version.File, p []byte, offset int64) error {
	// The kernel may read 8 MiB ahead of a sequential reader, and the log's syncs would wait behind those.
	const aheadBytes = 256 << 10
	source := f.Disk.EndingAt(f.Sequential().Size)
	if source.File != nil { // or the disk has lost it
		_ = source.Prefetch(offset, int64(len(p))+aheadBytes) // only advice
	}
	if err := s.store.versions.Notice(source.FetchRemains(p, offset)); !errors.Is(err, ErrCorrupt) {
		return err
	}
	return nil
}

// pin keeps the files open for one read, unless the snapshot is closed.
func (s *Snapshot) pin() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		s.checkpoint.Users.Add(1)
	}
	return !s.closed
}

// Close releases the snapshot's files. Later reads fail.
func (s *Snapshot) Close() {
	s.mu.Lock()
	wasOpen := !s.closed
	s.closed = true
	s.mu.Unlock()
	if wasOpen {
		s.checkpoint.Release()
	}
}
