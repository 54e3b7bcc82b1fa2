package pagecache

import (
	"os"

	"golang.org/x/sys/unix"
)

func release(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
