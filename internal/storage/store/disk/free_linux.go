package disk

import "golang.org/x/sys/unix"

func punchHole(fd uintptr, bytes int64) error {
	return unix.Fallocate(int(fd), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, bytes)
}
