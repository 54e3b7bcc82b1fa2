package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// KeepTail gives the file system all of a file back but its last bytes. The file's size stays as it is.
func KeepTail(fs vfs.FS, path string, bytes int64) error {
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := f.Stat()
	if err == nil && info.Size() > bytes {
		err = punchHole(f.Fd(), info.Size()-bytes)
	}
	return errors.Join(err, f.Close())
}

// EndingAt returns f with its bytes numbered so that it has the given size: that cuts its front off, or adds one
// that cannot be read. Closing either closes both.
func (f *File) EndingAt(size int64) *File {
	if f.File == nil || size == f.Size {
		return f
	}
	return &File{shifted{f.File, f.Size - size}, f.Path, size}
}

type shifted struct {
	vfs.File
	by int64
}

func (f shifted) ReadAt(p []byte, offset int64) (int, error) { return f.File.ReadAt(p, offset+f.by) }
func (f shifted) Prefetch(offset, length int64) error        { return f.File.Prefetch(offset+f.by, length) }
