package version

import (
	"cmp"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// openFile gives f its handle.
func (s *Set) openFile(f File) error {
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
func (s *Set) openDespiteDamage(f File) error {
	damage := s.openFile(f)
	if !errors.Is(damage, disk.ErrCorrupt) {
		return damage
	}
	path := s.FilePath(f.Number, f.Suffix)
	_, err := s.FS.Stat(path)
	standIn := func(opts ...vfs.OpenOption) *disk.File {
		if errors.Is(err, os.ErrNotExist) {
			return &disk.File{Path: path}
		}
		return disk.OpenLate(path, f.start+f.Extent.Size, func() (*disk.File, error) { return s.openDescriptor(f, opts...) })
	}
	s.setHandle(f, standIn(vfs.RandomReadsOption), standIn())
	f.openErr = damage
	return nil
}

func (s *Set) openDescriptor(f File, opts ...vfs.OpenOption) (*disk.File, error) {
	opened, err := disk.Open(s.FS, s.FilePath(f.Number, f.Suffix), opts...)
	// A copy of a segment lacks the front that had moved by then.
	if end := f.start + f.Extent.Size; err == nil && f.Extent.Size <= opened.Size && opened.Size < end {
		opened = opened.EndingAt(end)
	}
	return opened, err
}

func (s *Set) setHandle(f File, random, bulk *disk.File) {
	sequential := cmp.Or(bulk, random)
	f.Handle = &Handle{Disk: random, bulk: bulk, whole: sequential.EndingAt(max(sequential.Size-f.start, 0)), OpenArchive: s.OpenArchive}
}
