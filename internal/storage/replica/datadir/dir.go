// Package datadir is a replica's data folder: what it holds, its notes, and the store that is open in it.
package datadir

import (
	"errors"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// The folders in a data folder.
const (
	StoreDir = "store"
	LogDir   = "log"
	// RefillDir receives a copy of a peer's store, which then takes the place of StoreDir.
	RefillDir = "refill"
	// DamagedDir keeps what could not be opened, until the peers have replaced it.
	DamagedDir = "damaged"
	// OverriddenDir keeps the store and the log of a replica that its shard went on without. Only an operator
	// deletes it.
	OverriddenDir = "overridden"
)

// A Dir is a data folder.
type Dir struct {
	FS   vfs.FS
	Root string
	Log  *slog.Logger
}

// Path returns that of a file or folder in it.
func (d Dir) Path(name string) string { return d.FS.PathJoin(d.Root, name) }

// SetAside moves folders into another. What a replica cannot use may still be the only copy of something.
func (d Dir) SetAside(into string, folders ...string) error {
	for _, folder := range folders {
		if err := disk.SetAside(d.FS, d.Path(folder), d.Path(into)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Erase deletes all of a replica, but for what it keeps for an operator. The log goes first, so that a crash leaves
// a disk which knows that it is lost.
func (d Dir) Erase() error {
	for _, name := range []string{LogDir, StoreDir, RefillDir, DamagedDir, DamageNote, ScrubNote, CompareNote} {
		if err := d.FS.RemoveAll(d.Path(name)); err != nil {
			return err
		}
	}
	return disk.SyncDir(d.FS, d.Root)
}

// Discard deletes a folder that was set aside.
func (d Dir) Discard(folder string) {
	if err := d.FS.RemoveAll(d.Path(folder)); err != nil {
		d.Log.Warn("a folder that was set aside cannot be deleted", "error", err)
	}
}
