// Package disk holds what all of the store's files share: the errors that a
// disk causes, checksums, and durable replacement of a small file.
//
// Its errors tell damage from a full disk, since the first calls for a mend and the second for waiting. For example, a
// [File] that is missing fails each read as damage, so the store still opens, and mends it like any other. [SetAside]
// never replaces what is in its folder already.
package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ChecksumBytes is the size of a checksum.
const ChecksumBytes = 4

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return Extend(0, data) }

// Extend returns the checksum of the bytes whose checksum is sum, followed by data.
func Extend(sum uint32, data []byte) uint32 {
	return crc32.Update(sum, crc32.MakeTable(crc32.Castagnoli), data)
}

// Seal appends the checksum of data to it.
func Seal(data []byte) []byte { return binary.LittleEndian.AppendUint32(data, Checksum(data)) }

// Unseal returns what was passed to Seal, if it is intact.
func Unseal(sealed []byte) (data []byte, ok bool) {
	n := len(sealed) - ChecksumBytes
	if n < 0 || Checksum(sealed[:n]) != binary.LittleEndian.Uint32(sealed[n:]) {
		return nil, false
	}
	return sealed[:n], true
}

// SealedPrefixes yields each beginning of data that its checksum follows.
func SealedPrefixes(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var sum uint32
		for end := 1; end+ChecksumBytes <= len(data); end++ {
			sum = Extend(sum, data[end-1:end])
			if sum == binary.LittleEndian.Uint32(data[end:]) && !yield(data[:end]) {
				return
			}
		}
	}
}

// A File is an open file that is read by position. One with only a Path stands for a
// file that is missing: every Fetch fails.
type File struct {
	vfs.File
	Path string
	Size int64
}

// Open opens a file that must exist.
func Open(fs vfs.FS, path string, opts ...vfs.OpenOption) (*File, error) {
	f, err := fs.Open(path, opts...)
	if err != nil {
		return nil, ReadError(path, err)
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(ReadError(path, err), f.Close())
	}
	return &File{quieten(f), path, info.Size()}, nil
}

// Fetch returns size bytes from offset, in buf if it is large enough.
func (f *File) Fetch(buf []byte, offset int64, size int) ([]byte, error) {
	if offset < 0 || size < 0 || int64(size) > f.Size-offset {
		return nil, Corrupt(f.Path, "%d bytes at %d lie outside the file", size, offset)
	}
	buf = Resize(buf, size)
	if n, err := f.ReadAt(buf, offset); n < size {
		return nil, ReadError(f.Path, err)
	}
	return buf, nil
}

// pageBytes is the least that the kernel fails to read.
const pageBytes = 4 << 10

// FetchRemains fills p from offset. With ErrCorrupt it has done so too, with zeros for the pages that cannot be read.
func (f *File) FetchRemains(p []byte, offset int64) (damage error) {
	if _, err := f.Fetch(p, offset, len(p)); !errors.Is(err, ErrCorrupt) {
		return err
	}
	for len(p) > 0 {
		size := min(len(p), int(pageBytes-offset%pageBytes))
		if _, err := f.Fetch(p, offset, size); errors.Is(err, ErrCorrupt) {
			clear(p[:size])
			damage = err
		} else if err != nil {
			return err
		}
		p, offset = p[size:], offset+int64(size)
	}
	return damage
}

// Resize returns size bytes of any content, in buf if it is large enough.
func Resize(buf []byte, size int) []byte {
	if cap(buf) < size {
		return make([]byte, size, size+size/8)
	}
	return buf[:size]
}

// Replace durably gives the file name in dir new contents. If it fails with
// anything but ErrUnsure, the file is as it was.
func Replace(fs vfs.FS, dir, name string, data []byte) error {
	draft := name + ".new"
	f, err := fs.Create(fs.PathJoin(dir, draft), vfs.WriteCategoryUnspecified)
	if IsUnreadable(err) { // only fsck can remove a left-over draft with a damaged inode
		draft = name + ".2.new"
		f, err = fs.Create(fs.PathJoin(dir, draft), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return WriteError(err)
	}
	// A vfs.File may change what it is given to write, and the caller may try again.
	if _, err = f.Write(bytes.Clone(data)); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return WriteError(err)
	}
	return Rename(fs, dir, draft, name)
}

// Rename durably renames a file in dir. It fails as Replace does.
func Rename(fs vfs.FS, dir, from, to string) error {
	if err := fs.Rename(fs.PathJoin(dir, from), fs.PathJoin(dir, to)); err != nil {
		return WriteError(err)
	}
	if err := SyncDir(fs, dir); err != nil {
		return fmt.Errorf("%w: %w", ErrUnsure, err)
	}
	return nil
}

// MoveMarker renames an empty file, or makes a new one if that is missing or has a damaged inode. It does not sync.
func MoveMarker(fs vfs.FS, from, to string) error {
	if err := fs.Rename(from, to); !IsUnreadable(err) && !errors.Is(err, os.ErrNotExist) {
		return WriteError(err)
	}
	f, err := Create(fs, to)
	if err != nil {
		return err
	}
	return f.Close()
}

// SyncDir makes the names in dir durable.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return WriteError(errors.Join(d.Sync(), d.Close()))
}

// MakeDir durably makes dir, and its parents.
func MakeDir(fs vfs.FS, dir string) error {
	if _, err := fs.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := fs.PathDir(dir)
	if parent != dir {
		if err := MakeDir(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(dir, 0o750); err != nil {
		return WriteError(err)
	}
	return SyncDir(fs, parent)
}
