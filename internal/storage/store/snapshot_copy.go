package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

const (
	copyBufferBytes = 256 << 10
	// copySyncBytes bounds the dirty pages of a file being copied, so that its last sync does not hold up the log's.
	copySyncBytes = 32 << 20
)

// A SnapshotReader returns the bytes of a snapshot from an offset on. It is first called with 0.
type SnapshotReader func(offset int64) io.Reader

// A DamagedCopyError names a file of a snapshot that does not match its checksum.
type DamagedCopyError struct{ File tree.Extent }

func (*DamagedCopyError) Error() string { return "a file of the peer's store is damaged" }

// A Copy fills a folder from the snapshots of any replica. Files never change, so what an interrupted attempt has
// left is still of use in a later snapshot of the same store. A file is kept only if it then matches its checksum.
// The folder has a manifest only once the copy is complete.
type Copy struct {
	folder
	id    Identity
	whole map[string]tree.Extent // the files that are known to be complete and durable, by path
}

// NewCopy returns a copy in dir, which may hold what an earlier one has left. No store may be open there.
func NewCopy(fs vfs.FS, dir string, id Identity) *Copy {
	return &Copy{folder{fs, dir}, id, make(map[string]tree.Extent)}
}

// Restore wipes dir, and durably fills it from any replica's snapshot. The store must not be open.
// If it is interrupted, Open finds the old store or fails with ErrUnformatted.
func Restore(fs vfs.FS, dir string, id Identity, snapshot io.Reader) error {
	c := NewCopy(fs, dir, id)
	m, offset, err := c.readHeader(snapshot)
	if err != nil {
		return err
	}
	if err := Wipe(fs, dir); err != nil {
		return err
	}
	return c.fill(m, offset, func(int64) io.Reader { return snapshot }, false) // an empty folder skips nothing
}

// Fill fetches what the folder lacks of a snapshot. If sound is set, a damaged file ends it
// with a DamagedCopyError. Otherwise the manifest marks that file, and the store mends it.
func (c *Copy) Fill(snapshot SnapshotReader, sound bool) error {
	m, offset, err := c.readHeader(snapshot(0))
	if err != nil {
		return err
	}
	return c.fill(m, offset, snapshot, sound)
}

// Verify reads what the folder lacks of a snapshot, and stores nothing. It fails unless all of that is sound.
func (c *Copy) Verify(snapshot SnapshotReader) error {
	m, offset, err := c.readHeader(snapshot(0))
	if err != nil {
		return err
	}
	for f := range m.files {
		if c.whole[c.filePath(f.Number, f.suffix)] != f.extent {
			var read summer
			if _, err := io.CopyN(&read, snapshot(offset), f.extent.Size); err != nil {
				return fmt.Errorf("reading a snapshot: %w", err)
			}
			if read.Extent != f.extent {
				return &DamagedCopyError{f.extent}
			}
		}
		offset += f.extent.Size
	}
	return nil
}

// Bytes returns how much the folder holds.
func (c *Copy) Bytes() (bytes int64) {
	paths, _, _ := c.list() // a folder that cannot be listed holds nothing of use
	for _, path := range paths {
		if info, err := c.fs.Stat(path); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// readHeader returns the snapshot's manifest, made out to this replica, and the offset of its first file.
func (c *Copy) readHeader(snapshot io.Reader) (_ *manifest, offset int64, _ error) {
	var size uint32
	if err := binary.Read(snapshot, binary.LittleEndian, &size); err != nil {
		return nil, 0, fmt.Errorf("reading a snapshot: %w", err)
	}
	text, err := io.ReadAll(io.LimitReader(snapshot, int64(size)))
	if err != nil {
		return nil, 0, fmt.Errorf("reading a snapshot: %w", err)
	}
	m, err := decodeManifest("the snapshot", text)
	if err != nil {
		return nil, 0, err
	}
	source := m.Identity
	m.Identity.Replica = c.id.Replica
	if m.Identity != c.id {
		return nil, 0, fmt.Errorf("%w: the snapshot is of %v, but this node is %v", ErrWrongDisk, source, c.id)
	}
	return m, int64(binary.Size(size)) + int64(size), nil
}

func (c *Copy) fill(m *manifest, offset int64, snapshot SnapshotReader, sound bool) error {
	return c.locked(func() error {
		if err := c.keepOnly(m); err != nil {
			return err
		}
		for f := range m.files {
			err := c.fillFile(f, func(skip int64) io.Reader { return snapshot(offset + skip) })
			_, f.Suspect = errors.AsType[*DamagedCopyError](err)
			if err != nil && (sound || !f.Suspect) {
				return err
			}
			offset += f.extent.Size
		}
		if err := disk.SyncDir(c.fs, c.dir); err != nil {
			return err
		}
		return c.writeManifest(m)
	})
}

// keepOnly removes the folder's manifest, and the files that m does not name.
func (c *Copy) keepOnly(m *manifest) error {
	stale, formatted, err := c.list()
	if err != nil {
		return err
	}
	for f := range m.files {
		stale = slices.DeleteFunc(stale, func(path string) bool { return path == c.filePath(f.Number, f.suffix) })
	}
	if formatted {
		stale = slices.Insert(stale, 0, c.path(manifestName))
	}
	for _, path := range stale {
		delete(c.whole, path)
		if err := c.fs.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

func (c *Copy) fillFile(f file, source SnapshotReader) error {
	path := c.filePath(f.Number, f.suffix)
	if c.whole[path] == f.extent {
		return nil
	}
	delete(c.whole, path)
	kept, sound, err := c.complete(path, f.extent, source)
	if kept > 0 && !sound && (err == nil || errors.Is(err, ErrCorrupt)) {
		// What was there has not survived a crash, or is of another file.
		if err = c.fs.Remove(path); err == nil {
			_, sound, err = c.complete(path, f.extent, source)
		}
	}
	switch {
	case err != nil:
		return disk.WriteError(err)
	case !sound:
		return &DamagedCopyError{f.extent}
	}
	c.whole[path] = f.extent
	return nil
}

// complete appends what a file lacks. It returns how much was there, and whether the result is what is wanted.
func (c *Copy) complete(path string, want tree.Extent, source SnapshotReader) (kept int64, sound bool, err error) {
	out, err := c.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, false, err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	info, err := out.Stat()
	if err != nil {
		return 0, false, err
	}
	var sum summer
	kept, buffer := info.Size(), make([]byte, min(copyBufferBytes, want.Size))
	if _, err := io.CopyBuffer(&sum, io.NewSectionReader(out, 0, kept), buffer); err != nil {
		return kept, false, disk.ReadError(path, err)
	}
	for synced := kept; sum.Size < want.Size; {
		part, at := buffer[:min(int64(len(buffer)), want.Size-sum.Size)], sum.Size
		n, readErr := io.ReadFull(source(at), part)
		_, _ = sum.Write(part[:n])
		if _, err = out.WriteAt(part[:n], at); err == nil && sum.Size-synced > copySyncBytes {
			synced, err = sum.Size, out.SyncData()
		}
		if readErr != nil {
			return kept, false, fmt.Errorf("reading a snapshot: %w", readErr)
		}
		if err != nil {
			return kept, false, err
		}
	}
	return kept, sum.Extent == want, out.SyncData()
}

// A summer is the size and checksum of what is written to it.
type summer struct{ tree.Extent }

func (s *summer) Write(data []byte) (int, error) {
	s.Size += int64(len(data))
	s.Checksum = disk.Extend(s.Checksum, data)
	return len(data), nil
}
