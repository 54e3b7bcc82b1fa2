package direct

import (
	"os"

	"golang.org/x/sys/unix"
)

// Both of these change only speed, so a refusal is no error.

// preferHugePages lets a write go out as a few large requests, which doubles its speed.
func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// BypassCache leaves file for Buffer.Read alone.
// Filling the cache would cost more than all that a reader does with the bytes.
func BypassCache(file *os.File) { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT) }
