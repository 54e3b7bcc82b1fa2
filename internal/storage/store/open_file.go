package store

import (
	"cmp"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// openFile gives f its handle.
func (s *Store) openFile(f file) error {
	random, err := s.openDescriptor(f, vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	var bulk *disk.File
	if f.hasBulk {
		if bulk, err = s.openDescriptor(f); err != nil {
			return errors.Join(err, random.Close())
		}
	}
	s.setHandle(f, random, bulk)
	return nil
}

// openDespiteDamage is openFile, but a damaged file gets a handle whose reads fail:
// for good if it is missing, and otherwise for as long as it cannot be opened.
func (s *Store) openDespiteDamage(f file) error {
	damage := s.openFile(f)
	if !errors.Is(damage, ErrCorrupt) {
		return damage
	}
	path := s.filePath(f.Number, f.suffix)
	_, err := s.fs.Stat(path)
	standIn := func(opts ...vfs.OpenOption) *disk.File {
		if errors.Is(err, os.ErrNotExist) {
			return &disk.File{Path: path}
		}
		return disk.OpenLate(path, f.start+f.extent.Size, func() (*disk.File, error) { return s.openDescriptor(f, opts...) })
	}
	s.setHandle(f, standIn(vfs.RandomReadsOption), standIn())
	f.openErr = damage
	return nil
}

func (s *Store) openDescriptor(f file, opts ...vfs.OpenOption) (*disk.File, error) {
	opened, err := disk.Open(s.fs, s.filePath(f.Number, f.suffix), opts...)
	// A copy of a segment lacks the front that had moved by then.
	if end := f.start + f.extent.Size; err == nil && f.extent.Size <= opened.Size && opened.Size < end {
		opened = opened.EndingAt(end)
	}
	return opened, err
}

func (s *Store) setHandle(f file, random, bulk *disk.File) {
	sequential := cmp.Or(bulk, random)
	f.handle = &handle{disk: random, bulk: bulk, whole: sequential.EndingAt(max(sequential.Size-f.start, 0)), openArchive: s.openArchive}
}
