package disk

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// OpenLate stands in for a file of a known size that cannot be opened now. Each read calls open, until that succeeds.
func OpenLate(path string, size int64, open func() (*File, error)) *File {
	return &File{&lateFile{open: open}, path, size}
}

// A lateFile has only the methods that the readers of a File use.
type lateFile struct {
	vfs.File
	open   func() (*File, error)
	opened atomic.Pointer[File]
}

func (f *lateFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.opened.Load() == nil {
		opened, err := f.open()
		if err != nil {
			return 0, err
		}
		if !f.opened.CompareAndSwap(nil, opened) {
			_ = opened.Close() // another reader was quicker
		}
	}
	return f.opened.Load().ReadAt(p, offset)
}

func (*lateFile) Prefetch(int64, int64) error { return nil }

func (f *lateFile) Close() error {
	if opened := f.opened.Load(); opened != nil {
		return opened.Close()
	}
	return nil
}
