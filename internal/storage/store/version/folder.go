package version

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// These are the names and the endings of a store's files.
const (
	ManifestName  = "MANIFEST"
	lockName      = "LOCK"
	TableSuffix   = ".table"
	SegmentSuffix = ".samples"
	ExcerptSuffix = ".excerpt"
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

// A Folder is the directory of one store.
type Folder struct {
	FS  vfs.FS
	Dir string
}

// Path returns the path of a name in the folder.
func (f Folder) Path(name string) string { return f.FS.PathJoin(f.Dir, name) }

// FilePath returns the path of a numbered file.
func (f Folder) FilePath(number int64, suffix string) string {
	return f.Path(fmt.Sprintf("%08d%s", number, suffix))
}

func (f Folder) lock() (io.Closer, error) {
	lock, err := f.FS.Lock(f.Path(lockName))
	if disk.IsUnreadable(err) {
		return nil, disk.ReadError(f.Path(lockName), err)
	}
	if _, cannotCreate := errors.AsType[*os.PathError](err); err != nil && !cannotCreate {
		return nil, fmt.Errorf("%w: %s: %w", ErrLocked, f.Dir, err)
	}
	return lock, disk.WriteError(err)
}

// List returns the paths of all numbered files of a store, and whether there is a manifest.
func (f Folder) List() (paths []string, formatted bool, err error) {
	names, err := f.FS.List(f.Dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, false, disk.ReadError(f.Dir, err)
	}
	slices.Sort(names)
	for _, name := range names {
		stem, _, _ := strings.Cut(name, ".")
		numbered := len(stem) >= 8 && strings.Trim(stem, "0123456789") == ""
		suffix := name[len(stem):]
		ours := suffix == TableSuffix || suffix == SegmentSuffix || suffix == ExcerptSuffix || strings.HasSuffix(suffix, table.ScratchSuffix)
		if numbered && ours {
			paths = append(paths, f.Path(name))
		}
	}
	return paths, slices.Contains(names, ManifestName), nil
}

// ReadManifest returns the manifest's bytes, or what is left of them beside disk.ErrCorrupt.
func (f Folder) ReadManifest() ([]byte, error) { return f.read(ManifestName) }

// read may return what is left of a file beside disk.ErrCorrupt.
func (f Folder) read(name string) ([]byte, error) {
	file, err := disk.Open(f.FS, f.Path(name))
	if err != nil {
		return nil, err
	}
	data := make([]byte, file.Size)
	err = file.FetchRemains(data, 0)
	return data, errors.Join(err, file.Close())
}

// LoadManifest needs one of the manifest's two copies.
func (f Folder) LoadManifest() (*Manifest, error) {
	data, readErr := f.ReadManifest()
	m, err := DecodeManifest(f.Path(ManifestName), data)
	if errors.Is(err, disk.ErrCorrupt) {
		return nil, cmp.Or(readErr, err)
	}
	return m, err
}

// WriteManifest durably replaces the manifest.
func (f Folder) WriteManifest(m *Manifest) error {
	data, err := m.Encode()
	if err != nil {
		return err
	}
	return disk.Replace(f.FS, f.Dir, ManifestName, data)
}

// Locked makes the folder if need be, and calls do while it holds the lock.
func (f Folder) Locked(do func() error) error {
	if err := disk.MakeDir(f.FS, f.Dir); err != nil {
		return err
	}
	lock, err := f.lock()
	if err != nil {
		return err
	}
	return errors.Join(do(), lock.Close())
}

// Wipe removes the manifest first, so that no crash leaves a part of the store in use.
func (f Folder) Wipe() error {
	paths, formatted, err := f.List()
	if err != nil {
		return err
	}
	if formatted {
		if err := f.FS.Remove(f.Path(ManifestName)); err != nil {
			return err
		}
		if err := disk.SyncDir(f.FS, f.Dir); err != nil {
			return err
		}
	}
	for _, path := range paths {
		if err := f.FS.Remove(path); err != nil {
			return err
		}
	}
	return disk.SyncDir(f.FS, f.Dir)
}
