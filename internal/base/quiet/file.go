package quiet

import (
	"sync/atomic"
	"syscall"
)

// A File reads what the page cache has of an open file. It is safe for concurrent use.
// Wherever it says no, as it always does before Linux 6.5, the caller takes the ordinary way.
type File struct {
	raw syscall.RawConn
	// These say that the kernel or the file system lacks cachestat, or reads that never wait.
	cannotTell, cannotRead atomic.Bool
}

// NewFile returns a File for the descriptor behind raw.
func NewFile(raw syscall.RawConn) *File { return &File{raw: raw} }

// maxCachedRead takes about a tenth of a millisecond to copy, for which nothing can preempt the caller.
const maxCachedRead = 512 << 10

// Each try is a further system call. A process that makes more than maxTries of them without waiting for
// the network is reading scattered blocks, and the monitor then costs it less than asking does.
const maxTries = 64

// tries counts them since a socket last woke its reader.
var tries atomic.Int64

// ReadCached fills p, if the page cache has all those bytes.
func (f *File) ReadCached(p []byte, offset int64) bool {
	return len(p) <= maxCachedRead && !f.cannotRead.Load() && mayTry() && f.try(offset, int64(len(p)), p)
}

// IsCached reports whether the page cache has some bytes, or is fetching them.
func (f *File) IsCached(offset, size int64) bool { return f.try(offset, size, nil) }

// SkipsPrefetch is IsCached for a caller that would otherwise make an ordinary call to fetch the bytes.
func (f *File) SkipsPrefetch(offset, size int64) bool { return mayTry() && f.IsCached(offset, size) }

// mayTry says no once the monitor is needed, so that the caller's ordinary call wakes it.
func mayTry() bool { return !needsMonitor() && tries.Add(1) <= maxTries }

func (f *File) try(offset, size int64, into []byte) (isCached bool) {
	r := cachedRange{offset: offset, size: size, into: into}
	if size <= 0 || f.cannotTell.Load() || f.raw.Control(r.try) != nil {
		return false
	}
	switch {
	case r.cannotTell:
		f.cannotTell.Store(true)
	case r.cannotRead:
		f.cannotRead.Store(true)
	case !r.isCached: // the disk is cold, and the ordinary call that follows wakes the monitor anyway
		tries.Store(maxTries)
	}
	return r.isCached
}

// A cachedRange is the arguments and the results of one try.
type cachedRange struct {
	offset, size int64
	into         []byte // nil if the bytes are not wanted

	isCached, cannotTell, cannotRead bool
}
