package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

const (
	copyBufferBytes = 256 << 10
	// copySyncBytes are written between syncs. The logs of the disk's other nodes wait behind each.
	copySyncBytes = 1 << 20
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
	version.Folder
	id version.Identity
	// held is what each file holds durably, by path. So Fill reads nothing but its snapshot, which a long pause would lose.
	held map[string]summer
}

// NewCopy returns a copy in dir. It keeps what an earlier one has left only after Resume. No store may be open there.
func NewCopy(fs vfs.FS, dir string, id version.Identity) *Copy {
	return &Copy{version.Folder{FS: fs, Dir: dir}, id, make(map[string]summer)}
}

// Resume reads the files that an earlier Copy has left, for their checksums. It passes over those that it cannot read.
func (c *Copy) Resume(ctx context.Context) error {
	paths, _, err := c.List()
	for _, path := range paths {
		if _, known := c.held[path]; known {
			continue
		}
		if sum, err := c.reread(ctx, path); err == nil {
			c.held[path] = sum
		}
	}
	return errors.Join(err, ctx.Err())
}

func (c *Copy) reread(ctx context.Context, path string) (sum summer, err error) {
	f, err := c.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return sum, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	for buffer := make([]byte, copyBufferBytes); err == nil; {
		if ctx.Err() != nil {
			return sum, ctx.Err()
		}
		var n int
		n, err = f.ReadAt(buffer, sum.Size)
		_, _ = sum.Write(buffer[:n])
	}
	if !errors.Is(err, io.EOF) {
		return sum, err
	}
	return sum, f.SyncData()
}

// Restore wipes dir, and durably fills it from any replica's snapshot. The store must not be open.
// If it is interrupted, Open finds the old store or fails with ErrUnformatted.
func Restore(fs vfs.FS, dir string, id version.Identity, snapshot io.Reader) error {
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
	for f := range m.Files {
		if c.held[c.FilePath(f.Number, f.Suffix)].Extent != f.Extent {
			var read summer
			if _, err := io.CopyN(&read, snapshot(offset), f.Extent.Size); err != nil {
				return fmt.Errorf("reading a snapshot: %w", err)
			}
			if read.Extent != f.Extent {
				return &DamagedCopyError{f.Extent}
			}
		}
		offset += f.Extent.Size
	}
	return nil
}

// Bytes returns how much the folder holds.
func (c *Copy) Bytes() (bytes int64) {
	paths, _, _ := c.List() // a folder that cannot be listed holds nothing of use
	for _, path := range paths {
		if info, err := c.FS.Stat(path); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// readHeader returns the snapshot's manifest, made out to this replica, and the offset of its first file.
func (c *Copy) readHeader(snapshot io.Reader) (_ *version.Manifest, offset int64, _ error) {
	var size uint32
	if err := binary.Read(snapshot, binary.LittleEndian, &size); err != nil {
		return nil, 0, fmt.Errorf("reading a snapshot: %w", err)
	}
	text, err := io.ReadAll(io.LimitReader(snapshot, int64(size)))
	if err != nil {
		return nil, 0, fmt.Errorf("reading a snapshot: %w", err)
	}
	m, err := version.DecodeManifest("the snapshot", text)
	if err != nil {
		return nil, 0, err
	}
	source := m.Identity
	m.Identity.Replica = c.id.Replica
	if source.ResidueAt(&m.State).Holds(uint64(c.id.Shard)) { // a parent that has yet to be cut
		m.Identity.Shard = c.id.Shard
	}
	if m.Identity != c.id {
		return nil, 0, fmt.Errorf("%w: the snapshot is of %v, but this node is %v", version.ErrWrongDisk, source, c.id)
	}
	return m, int64(binary.Size(size)) + int64(size), nil
}

func (c *Copy) fill(m *version.Manifest, offset int64, snapshot SnapshotReader, sound bool) error {
	return c.Locked(func() error {
		if err := c.keepOnly(m); err != nil {
			return err
		}
		if err := c.checkRoom(m); err != nil {
			return err
		}
		for f := range m.Files {
			err := c.fillFile(f, func(skip int64) io.Reader { return snapshot(offset + skip) })
			_, f.Suspect = errors.AsType[*DamagedCopyError](err)
			if err != nil && (sound || !f.Suspect) {
				return err
			}
			offset += f.Extent.Size
		}
		if err := disk.SyncDir(c.FS, c.Dir); err != nil {
			return err
		}
		return c.WriteManifest(m)
	})
}

// keepOnly removes the folder's manifest, and the files that m does not name or whose checksums are unknown.
func (c *Copy) keepOnly(m *version.Manifest) error {
	stale, formatted, err := c.List()
	if err != nil {
		return err
	}
	for f := range m.Files {
		if wanted := c.FilePath(f.Number, f.Suffix); c.held[wanted].Size > 0 {
			stale = slices.DeleteFunc(stale, func(path string) bool { return path == wanted })
		}
	}
	if formatted {
		stale = slices.Insert(stale, 0, c.Path(version.ManifestName))
	}
	for _, path := range stale {
		if err := c.remove(path); err != nil {
			return err
		}
	}
	return nil
}

// checkRoom fails if the rest of the files do not fit the disk. A copy that went
// on until it was stopped would leave no room for writes, also to the disk's other nodes.
func (c *Copy) checkRoom(m *version.Manifest) error {
	var lacking int64
	for f := range m.Files {
		lacking += f.Extent.Size - c.held[c.FilePath(f.Number, f.Suffix)].Size
	}
	if usage, err := c.FS.GetDiskUsage(c.Dir); err == nil && lacking > 0 && uint64(lacking) > usage.AvailBytes {
		return fmt.Errorf("%w: the copy needs %s more, and %s are free",
			ErrFull, humanize.IBytes(uint64(lacking)), humanize.IBytes(usage.AvailBytes))
	}
	return nil
}

func (c *Copy) fillFile(f version.File, source SnapshotReader) error {
	path := c.FilePath(f.Number, f.Suffix)
	kept := c.held[path].Size
	err := c.complete(path, f.Extent, source)
	if err == nil && kept > 0 && c.held[path].Extent != f.Extent {
		// What was there has not survived a crash, or is of another file.
		if err = c.remove(path); err == nil {
			err = c.complete(path, f.Extent, source)
		}
	}
	if err == nil && c.held[path].Extent != f.Extent {
		return &DamagedCopyError{f.Extent}
	}
	return disk.WriteError(err)
}

// complete appends to a file until it is as long as wanted, and makes it durable.
func (c *Copy) complete(path string, want tree.Extent, source SnapshotReader) (err error) {
	sum, exists := c.held[path]
	if exists && sum.Size >= want.Size {
		return nil
	}
	out, err := c.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	for buffer := make([]byte, min(copyBufferBytes, want.Size)); sum.Size < want.Size && err == nil; {
		stretch := &io.LimitedReader{R: source(sum.Size), N: min(copySyncBytes, want.Size-sum.Size)}
		err = appendAll(out, &sum, stretch, buffer)
		if syncErr := out.SyncData(); syncErr != nil { // nobody knows what the file holds now
			return errors.Join(syncErr, c.remove(path))
		}
	}
	c.held[path] = sum
	return err
}

// appendAll writes all of a stretch of a snapshot behind what sum covers, and extends sum by what was written.
func appendAll(out io.WriterAt, sum *summer, stretch *io.LimitedReader, buffer []byte) error {
	for stretch.N > 0 {
		n, readErr := io.ReadFull(stretch, buffer[:min(int64(len(buffer)), stretch.N)])
		if _, err := out.WriteAt(buffer[:n], sum.Size); err != nil {
			return err
		}
		_, _ = sum.Write(buffer[:n])
		if readErr != nil {
			return fmt.Errorf("reading a snapshot: %w", readErr)
		}
	}
	return nil
}

func (c *Copy) remove(path string) error {
	delete(c.held, path)
	return c.FS.Remove(path)
}

// A summer is the size and checksum of what is written to it.
type summer struct{ tree.Extent }

func (s *summer) Write(data []byte) (int, error) {
	s.Size += int64(len(data))
	s.Checksum = disk.Extend(s.Checksum, data)
	return len(data), nil
}
