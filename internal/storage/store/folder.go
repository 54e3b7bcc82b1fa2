package store

import (
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// Format makes an empty store, at index 0. It refuses a folder that holds a store, or files of one.
// The store's files are MANIFEST, LOCK, RESERVE* and NNNNNNNN.{table,samples,excerpt,scratch}; it leaves others alone.
func Format(fs vfs.FS, dir string, id version.Identity) error {
	f := version.Folder{FS: fs, Dir: dir}
	return f.Locked(func() error {
		paths, formatted, err := f.List()
		if err != nil {
			return err
		}
		if formatted || len(paths) > 0 {
			return fmt.Errorf("%s holds a store: %w", dir, os.ErrExist)
		}
		empty := version.State{Cutoff: series.MinTime, Purged: series.MinTime, NextNumber: 1}
		return f.WriteManifest(&version.Manifest{Identity: id, Contents: version.Contents{Version: version.OldestFormat, State: empty}})
	})
}

// ReadIdentity says whose disk a store is, without opening the store.
func ReadIdentity(fs vfs.FS, dir string) (version.Identity, error) {
	m, err := version.Folder{FS: fs, Dir: dir}.LoadManifest()
	if err != nil {
		return version.Identity{}, err
	}
	return m.Identity, nil
}

// WouldOpenAt returns the index at which Open would find a store, or 0 if it would fail.
func WouldOpenAt(fs vfs.FS, dir string, id version.Identity) uint64 {
	f := version.Folder{FS: fs, Dir: dir}
	m, err := f.LoadManifest()
	if err != nil || m.Identity != id || f.Locked(func() error { return nil }) != nil {
		return 0
	}
	return m.State.Index
}

// Wipe removes a store that is not open, and no other file in its folder.
// If it is interrupted, Open finds the whole store or fails with ErrUnformatted.
func Wipe(fs vfs.FS, dir string) error {
	f := version.Folder{FS: fs, Dir: dir}
	paths, formatted, err := f.List()
	if err != nil || !formatted && len(paths) == 0 {
		return err
	}
	return f.Locked(f.Wipe)
}

// ReadReach returns the last entry of which a store holds anything, without opening the store.
func ReadReach(fs vfs.FS, dir string) (uint64, error) {
	m, err := version.Folder{FS: fs, Dir: dir}.LoadManifest()
	if err != nil {
		return 0, err
	}
	return m.Reach(), nil
}

// NamedReach returns the reach that the names in a store's folder show, or 0.
// The store may reach further: release cbf88cf3 names none, and a full disk may refuse to.
func NamedReach(names []string) uint64 { return version.NamedReach(names) }
