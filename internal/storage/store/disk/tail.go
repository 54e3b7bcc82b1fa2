package disk

import (
	"errors"
	"hash/crc32"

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

// TailChecksum returns the checksum of the last bytes of some data, given those of the whole and of the front.
// A CRC is linear, so the front's part in the whole is its own checksum times x^(8×bytes), as in zlib's crc32_combine.
func TailChecksum(whole, front uint32, bytes int64) uint32 {
	for power := uint32(1) << (31 - 8); bytes > 0; bytes, power = bytes/2, multiply(power, power) {
		if bytes%2 == 1 {
			front = multiply(front, power)
		}
	}
	return whole ^ front
}

// multiply works modulo the CRC's polynomial. The highest bit is the constant term.
func multiply(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b * (a >> 31)
		b = b>>1 ^ crc32.Castagnoli*(b&1)
	}
	return product
}
