package datadir_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// An unlistableFS fails to list one folder.
type unlistableFS struct {
	vfs.FS
	folder string
}

func (fs unlistableFS) List(dir string) ([]string, error) {
	if dir == fs.folder {
		return nil, syscall.EIO
	}
	return fs.FS.List(dir)
}

func TestADamagedStoreThatCannotBeListedIsNotPassedOver(t *testing.T) {
	knownbug.Expect(t, "the store is left behind in silence", func(t *testing.T) {
		fs := vfs.NewMem()
		store := fs.PathJoin("/", datadir.DamagedDir, datadir.StoreDir)
		if err := errors.Join(fs.MkdirAll(store, 0o700), datadir.NameHistory(fs, store, raft.History{ID: 1})); err != nil {
			t.Fatal(err)
		}
		dir := datadir.Dir{FS: unlistableFS{fs, store}, Root: "/"}
		renameErr := dir.RenameDamagedStores(raft.Ancestor{ID: 1}, raft.History{ID: 2})
		got, _, err := datadir.ReadHistory(fs, store)
		if err != nil {
			t.Fatal(err)
		}
		if got.ID != 2 && renameErr == nil {
			t.Error("the store is left behind in silence")
		}
	})
}
