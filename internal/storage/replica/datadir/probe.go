package datadir

import (
	"cmp"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

const probeFile = "probe"

// Probe fails, or hangs, if the disk does. It syncs, since a dead device still takes writes into the page cache.
// A disk that is full works, and so does one whose folder an operator has removed.
func (d Dir) Probe() error {
	f, err := d.FS.OpenReadWrite(d.Path(probeFile), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = f.WriteAt([]byte{'\n'}, 0)
		err = cmp.Or(err, f.SyncData(), f.Close())
	}
	if errors.Is(err, os.ErrNotExist) || errors.Is(disk.WriteError(err), disk.ErrFull) {
		return nil
	}
	return err
}
