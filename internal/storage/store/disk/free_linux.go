package disk

import (
	"errors"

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
