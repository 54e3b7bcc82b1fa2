package disk

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/quiet"
)

// A quietFile reads what the page cache has without waking the Go runtime's monitor thread. A node that
// serves a night works in bursts of a millisecond, and the monitor's polling after each was a tenth of its CPU.
type quietFile struct {
	vfs.File
	cached *quiet.File
}

// quieten returns f as a quietFile, if it is a file of the operating system.
func quieten(f vfs.File) vfs.File {
	if conn, ok := f.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			return quietFile{f, quiet.NewFile(raw)}
		}
	}
	return f
}

func (f quietFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.cached.ReadCached(p, offset) {
		return len(p), nil
	}
	return f.File.ReadAt(p, offset)
}

func (f quietFile) Prefetch(offset, length int64) error {
	if f.cached.SkipsPrefetch(offset, length) {
		return nil
	}
	return f.File.Prefetch(offset, length)
}

// IsCached reports whether the page cache is known to have some of f's bytes.
func (f *File) IsCached(offset, size int64) bool {
	file, ok := f.File.(quietFile)
	return ok && file.cached.IsCached(offset, size)
}
