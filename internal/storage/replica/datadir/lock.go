package datadir

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// Lock makes a data folder on the real disk if need be, and keeps other processes out of it until the lock is closed.
func (d Dir) Lock() (io.Closer, error) {
	if err := disk.MakeDir(d.FS, d.Root); err != nil {
		return nil, err
	}
	folder, err := os.Open(d.Root)
	if err != nil {
		return nil, err
	}
	// A file system that locks no folders is left to the lock of the store.
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, errors.Join(fmt.Errorf("%s is in use by another process; stop the node first", d.Root), folder.Close())
	}
	return folder, nil
}
