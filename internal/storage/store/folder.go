package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

const (
	manifestName  = "MANIFEST"
	lockName      = "LOCK"
	tableSuffix   = ".table"
	segmentSuffix = ".samples"
	excerptSuffix = ".excerpt"
)

// An Identity says whose disk a store is. Shards is the count with which its cluster began.
type Identity struct {
	Cluster string `json:"cluster"`
	Shards  int    `json:"shards"`
	Shard   int    `json:"shard"`
	Replica int    `json:"replica"`
	ShardBy string `json:"shard_by,omitempty"`
}

func (id Identity) String() string {
	text := fmt.Sprintf("replica %d of shard %d of %d in cluster %q", id.Replica, id.Shard, id.Shards, id.Cluster)
	if id.ShardBy != "" {
		text += fmt.Sprintf(", sharded by %q", id.ShardBy)
	}
	return text
}

// A folder is the directory of one store.
type folder struct {
	fs  vfs.FS
	dir string
}

func (f folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f folder) filePath(number int64, suffix string) string {
	return f.path(fmt.Sprintf("%08d%s", number, suffix))
}

func (f folder) lock() (io.Closer, error) {
	lock, err := f.fs.Lock(f.path(lockName))
	if disk.IsUnreadable(err) {
		return nil, disk.ReadError(f.path(lockName), err)
	}
	if _, cannotCreate := errors.AsType[*os.PathError](err); err != nil && !cannotCreate {
		return nil, fmt.Errorf("%w: %s: %w", ErrLocked, f.dir, err)
	}
	return lock, disk.WriteError(err)
}

// list returns the paths of all numbered files of a store, and whether there is a manifest.
func (f folder) list() (paths []string, formatted bool, err error) {
	names, err := f.fs.List(f.dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, false, disk.ReadError(f.dir, err)
	}
	slices.Sort(names)
	for _, name := range names {
		stem, _, _ := strings.Cut(name, ".")
		numbered := len(stem) >= 8 && strings.Trim(stem, "0123456789") == ""
		suffix := name[len(stem):]
		ours := suffix == tableSuffix || suffix == segmentSuffix || suffix == excerptSuffix || strings.HasSuffix(suffix, table.ScratchSuffix)
		if numbered && ours {
			paths = append(paths, f.path(name))
		}
	}
	return paths, slices.Contains(names, manifestName), nil
}

func (f folder) readManifest() ([]byte, error) { return f.read(manifestName) }

// read may return what is left of a file beside ErrCorrupt.
func (f folder) read(name string) ([]byte, error) {
	file, err := disk.Open(f.fs, f.path(name))
	if err != nil {
		return nil, err
	}
	data := make([]byte, file.Size)
	err = file.FetchRemains(data, 0)
	return data, errors.Join(err, file.Close())
}

// loadManifest needs one of the manifest's two copies.
func (f folder) loadManifest() (*manifest, error) {
	data, readErr := f.readManifest()
	m, err := decodeManifest(f.path(manifestName), data)
	if errors.Is(err, ErrCorrupt) {
		return nil, cmp.Or(readErr, err)
	}
	return m, err
}

func (f folder) writeManifest(m *manifest) error {
	data, err := m.encode()
	if err != nil {
		return err
	}
	return disk.Replace(f.fs, f.dir, manifestName, data)
}

// locked makes the folder if need be, and calls do while it holds the lock.
func (f folder) locked(do func() error) error {
	if err := disk.MakeDir(f.fs, f.dir); err != nil {
		return err
	}
	lock, err := f.lock()
	if err != nil {
		return err
	}
	return errors.Join(do(), lock.Close())
}

// wipe removes the manifest first, so that no crash leaves a part of the store in use.
func (f folder) wipe() error {
	paths, formatted, err := f.list()
	if err != nil {
		return err
	}
	if formatted {
		if err := f.fs.Remove(f.path(manifestName)); err != nil {
			return err
		}
		if err := disk.SyncDir(f.fs, f.dir); err != nil {
			return err
		}
	}
	for _, path := range paths {
		if err := f.fs.Remove(path); err != nil {
			return err
		}
	}
	return disk.SyncDir(f.fs, f.dir)
}

// Format makes an empty store, at index 0. It refuses a folder that holds a store, or files of one.
// The store's files are MANIFEST, LOCK, RESERVE* and NNNNNNNN.{table,samples,excerpt,scratch}; it leaves others alone.
func Format(fs vfs.FS, dir string, id Identity) error {
	f := folder{fs, dir}
	return f.locked(func() error {
		paths, formatted, err := f.list()
		if err != nil {
			return err
		}
		if formatted || len(paths) > 0 {
			return fmt.Errorf("%s holds a store: %w", dir, os.ErrExist)
		}
		empty := state{Cutoff: series.MinTime, Purged: series.MinTime, NextNumber: 1}
		return f.writeManifest(&manifest{id, contents{Version: oldestFormat, State: empty}})
	})
}

// ReadIdentity says whose disk a store is, without opening the store.
func ReadIdentity(fs vfs.FS, dir string) (Identity, error) {
	m, err := folder{fs, dir}.loadManifest()
	if err != nil {
		return Identity{}, err
	}
	return m.Identity, nil
}

// WouldOpenAt returns the index at which Open would find a store, or 0 if it would fail.
func WouldOpenAt(fs vfs.FS, dir string, id Identity) uint64 {
	f := folder{fs, dir}
	m, err := f.loadManifest()
	if err != nil || m.Identity != id || f.locked(func() error { return nil }) != nil {
		return 0
	}
	return m.State.Index
}

// Wipe removes a store that is not open, and no other file in its folder.
// If it is interrupted, Open finds the whole store or fails with ErrUnformatted.
func Wipe(fs vfs.FS, dir string) error {
	f := folder{fs, dir}
	paths, formatted, err := f.list()
	if err != nil || !formatted && len(paths) == 0 {
		return err
	}
	return f.locked(f.wipe)
}
