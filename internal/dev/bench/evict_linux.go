package bench

import (
	"os"

	"golang.org/x/sys/unix"
)

// evict drops one file from the page cache, and leaves the rest of the machine's alone.
func evict(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Sync(); err != nil {
		return err
	}
	return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
}
