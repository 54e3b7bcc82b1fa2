package disk

import (
	"errors"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func punchHole(fd uintptr, bytes int64) error {
	var info unix.Stat_t
	if err := unix.Fstat(int(fd), &info); err != nil {
		return err
	}
	if info.Nlink > 1 {
		return errors.New("the file has a hard link elsewhere, which would lose the same bytes")
	}
	return unix.Fallocate(int(fd), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, bytes)
}

// noCopyOnWrite is FS_NOCOW_FL, which `chattr +C` sets.
const noCopyOnWrite = 0x00800000

// CopiesOnWrite reports whether each write to f needs new space.
func CopiesOnWrite(f vfs.File) bool {
	var system unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &system) != nil || uint32(system.Type) != unix.BTRFS_SUPER_MAGIC {
		return false
	}
	flags, err := unix.IoctlGetUint32(int(f.Fd()), unix.FS_IOC_GETFLAGS)
	return err != nil || flags&noCopyOnWrite == 0
}

// stopCopyOnWrite reports whether f is written in place from now on. Btrfs ignores the request unless f is empty.
func stopCopyOnWrite(f vfs.File) bool {
	if !CopiesOnWrite(f) {
		return true
	}
	flags, err := unix.IoctlGetUint32(int(f.Fd()), unix.FS_IOC_GETFLAGS)
	if err == nil {
		const compression = 0x4 | 0x400 // FS_COMPR_FL and FS_NOCOMP_FL, which f may have from its folder, exclude it
		err = unix.IoctlSetPointerInt(int(f.Fd()), unix.FS_IOC_SETFLAGS, int(flags&^compression|noCopyOnWrite))
	}
	return err == nil && !CopiesOnWrite(f)
}

// AllocatedEnd returns how far from offset on f has space without a gap, also beyond its size.
// It returns offset if the file system does not tell.
func AllocatedEnd(f vfs.File, offset int64) int64 {
	const (
		getExtents      = 0xc020660b  // FS_IOC_FIEMAP
		delayed, shared = 0x4, 0x2000 // space that may be taken back, or that a write would copy
	)
	for {
		m := extentMap{start: uint64(offset), length: 1, capacity: 1}
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), getExtents, uintptr(unsafe.Pointer(&m)))
		end := int64(m.extent.start + m.extent.length)
		if errno != 0 || m.found == 0 || m.extent.flags&(delayed|shared) != 0 || int64(m.extent.start) > offset || end <= offset {
			return offset
		}
		offset = end
	}
}

// An extentMap is the kernel's struct fiemap, with room for one extent.
type extentMap struct {
	start, length         uint64
	_, found, capacity, _ uint32
	extent                struct {
		start, _, length, _, _ uint64
		flags, _, _, _         uint32
	}
}
