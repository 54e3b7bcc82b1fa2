package quiet

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

var pageBytes = int64(unix.Getpagesize())

// try asks cachestat before it reads. RWF_NOWAIT alone never waits for a page, but it starts the disk's read of a missing
// one, which can wait for the disk's queue. A raw call that waits holds up the next garbage collection, and so the whole process.
func (r *cachedRange) try(fd uintptr) {
	var state unix.Cachestat_t
	asked := unix.CachestatRange{Off: uint64(r.offset), Len: uint64(r.size)}
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, fd, uintptr(unsafe.Pointer(&asked)), uintptr(unsafe.Pointer(&state)), 0, 0, 0)
	pages := (r.offset+r.size-1)/pageBytes - r.offset/pageBytes + 1
	if r.isCached, r.cannotTell = errno == 0 && state.Cache == uint64(pages), errno != 0; !r.isCached || r.into == nil {
		return
	}
	vector := unix.Iovec{Base: &r.into[0]}
	vector.SetLen(len(r.into))
	low, high := uintptr(r.offset), uintptr(r.offset>>32) // a kernel of 64 bits ignores the second
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, low, high, unix.RWF_NOWAIT)
	r.isCached, r.cannotRead = errno == 0 && int64(n) == r.size, errno == unix.EOPNOTSUPP
}
