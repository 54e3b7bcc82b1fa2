// Package datadir is a replica's data folder: what it holds, its notes, and the store that is open in it.
//
// What a replica cannot use may still be the only copy of something. So data is deleted only with a [Proof] that other
// replicas hold it, and is otherwise set aside. For example, [Store.Dispose] deletes the store of a replaced replica if
// the voters have shown that they hold all of it, and else moves it to the folder "overridden".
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
	// UndeletableDir has the folders that were to be deleted, and in which the file system cannot remove a file.
	UndeletableDir = "undeletable"
)

// A Dir is a data folder.
type Dir struct {
	FS   vfs.FS
	Root string
	Log  *slog.Logger
}

// Path returns the path of a file or folder in the directory.
func (d Dir) Path(name string) string { return d.FS.PathJoin(d.Root, name) }

// Sync makes the folder durable as it is. An operator may just have copied it in, and a replica syncs only what it writes.
// A failure is only logged, since a replica must start to mend what it cannot read.
func (d Dir) Sync() {
	for _, folder := range []string{d.Path(StoreDir), d.Path(LogDir), d.Root} {
		names, _ := d.FS.List(folder) // the replica reports one that is missing or unreadable
		for _, name := range names {
			d.sync(d.FS.PathJoin(folder, name))
		}
	}
	d.sync(d.Root)
	d.sync(d.FS.PathDir(d.Root))
}

func (d Dir) sync(path string) {
	if info, err := d.FS.Stat(path); err != nil || !info.IsDir() && !info.Mode().IsRegular() {
		return
	}
	f, err := d.FS.Open(path)
	if err == nil {
		err = errors.Join(f.Sync(), f.Close())
	}
	if err != nil && !errors.Is(err, os.ErrPermission) { // as for lost+found
		d.Log.Warn("a file cannot be synced", "path", path, "error", err)
	}
}

// SetAside moves folders into another. What a replica cannot use may still be the only copy of something.
func (d Dir) SetAside(into string, folders ...string) error {
	for _, folder := range folders {
		if err := disk.SetAside(d.FS, d.Path(folder), d.Path(into)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Discard deletes a folder that was set aside.
func (d Dir) Discard(folder string) {
	if err := d.remove(folder); err != nil {
		d.Log.Warn("a folder that was set aside cannot be deleted", "error", err)
	}
}

// remove deletes a folder. Only fsck can remove a file with a damaged inode, so a folder with one moves out of the way.
func (d Dir) remove(folder string) error {
	err := d.FS.RemoveAll(d.Path(folder))
	if !disk.IsUnreadable(err) {
		return err
	}
	d.Log.Warn("a damaged file cannot be deleted; check the file system", "moves_to", d.Path(UndeletableDir), "error", err)
	return d.SetAside(UndeletableDir, folder)
}

// RetryRemovals deletes what it can of UndeletableDir, since the errors may have passed.
func (d Dir) RetryRemovals() {
	_ = d.FS.RemoveAll(d.Path(UndeletableDir)) // the first failure was logged
}
