package store

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
)

// FormatVersion is the version of everything in a store's folder.
const FormatVersion = 1

const (
	manifestName  = "MANIFEST"
	manifestMagic = "sluice store\n"
	lockName      = "LOCK"
	logSuffix     = ".log"
	segmentSuffix = ".segment"

	// The reserve is given up when the disk is too full for a new manifest. So a
	// node can still register its restart, and retention can still free space.
	reserveName  = "RESERVE"
	reserveBytes = 64 << 10
)

// An Identity says whose disk a store is.
type Identity struct {
	Cluster string `json:"cluster"`
	Shards  int    `json:"shards"`
	Shard   int    `json:"shard"`
	Replica int    `json:"replica"`
}

func (id Identity) String() string {
	return fmt.Sprintf("replica %d of shard %d of %d in cluster %q", id.Replica, id.Shard, id.Shards, id.Cluster)
}

// A manifest names the files that make up the store. Any other is debris.
type manifest struct {
	Identity Identity        `json:"identity"`
	Meta     []byte          `json:"meta"`
	Horizon  int64           `json:"horizon"`
	Segments []segmentRecord `json:"segments"` // oldest first
	Logs     []int64         `json:"logs"`     // oldest first
}

type segmentRecord struct {
	Number int64 `json:"number"`
	// Overrides says that it may replace samples of earlier segments.
	Overrides bool         `json:"overrides"`
	Info      segment.Info `json:"info"`
}

func (m *manifest) encode() ([]byte, error) {
	text, err := json.Marshal(m)
	return disk.Seal(append(binary.LittleEndian.AppendUint32([]byte(manifestMagic), FormatVersion), text...)), err
}

func decodeManifest(path string, data []byte) (*manifest, error) {
	data, intact := disk.Unseal(data)
	data, known := bytes.CutPrefix(data, []byte(manifestMagic))
	if !intact || !known || len(data) < 4 {
		return nil, disk.Corrupt(path, "wrong checksum or header")
	}
	if version := binary.LittleEndian.Uint32(data); version > FormatVersion {
		return nil, fmt.Errorf("%w: %s has format %d, and this program reads up to %d", ErrNewerFormat, path, version, FormatVersion)
	}
	m := new(manifest)
	if err := json.Unmarshal(data[4:], m); err != nil {
		return nil, disk.Corrupt(path, "%v", err)
	}
	return m, nil
}

// A folder is the directory of one store.
type folder struct {
	fs  vfs.FS
	dir string
}

func (f folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f folder) logPath(number int64) string {
	return f.path(fmt.Sprintf("%08d%s", number, logSuffix))
}

func (f folder) segmentPath(number int64) string {
	return f.path(fmt.Sprintf("%08d%s", number, segmentSuffix))
}

func (f folder) lock() (io.Closer, error) {
	lock, err := f.fs.Lock(f.path(lockName))
	if _, cannotCreate := errors.AsType[*os.PathError](err); err != nil && !cannotCreate {
		return nil, fmt.Errorf("%w: %s: %w", ErrLocked, f.dir, err)
	}
	return lock, disk.WriteError(err)
}

// list returns the paths of all logs and segments, and whether there is a manifest.
func (f folder) list() (paths []string, formatted bool, err error) {
	names, err := f.fs.List(f.dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, false, err
	}
	for _, name := range names {
		if isNumbered(name) && (strings.HasSuffix(name, logSuffix) || strings.HasSuffix(name, segmentSuffix)) {
			paths = append(paths, f.path(name))
		}
	}
	return paths, slices.Contains(names, manifestName), nil
}

// isNumbered tells the store's files from others that share its folder, such as a node's own log.
func isNumbered(name string) bool {
	stem, _, _ := strings.Cut(name, ".")
	return len(stem) >= 8 && strings.Trim(stem, "0123456789") == ""
}

func (f folder) readManifest(id Identity) (*manifest, error) {
	file, err := disk.Open(f.fs, f.path(manifestName))
	if err != nil {
		return nil, err
	}
	data, err := file.Fetch(nil, 0, int(file.Size))
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	m, err := decodeManifest(file.Path, data)
	if err == nil && m.Identity != id {
		err = fmt.Errorf("%w: %s holds %v, but this node is %v", ErrWrongDisk, f.dir, m.Identity, id)
	}
	return m, err
}

func (f folder) writeManifest(m *manifest) error {
	data, err := m.encode()
	if err != nil {
		return err
	}
	err = disk.Replace(f.fs, f.dir, manifestName, data)
	if errors.Is(err, ErrFull) && !errors.Is(err, disk.ErrUnsure) && f.fs.Remove(f.path(reserveName)) == nil {
		err = disk.Replace(f.fs, f.dir, manifestName, data)
	}
	return err
}

// keepReserve sets space aside if it can.
func (f folder) keepReserve() {
	if info, err := f.fs.Stat(f.path(reserveName)); err == nil && info.Size() == reserveBytes {
		return
	}
	if file, err := f.fs.Create(f.path(reserveName), vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.Write(make([]byte, reserveBytes))
		_ = file.Close()
	}
}

// discard removes a file that no manifest names. If that fails, the next Open tries again.
func (f folder) discard(path string) { _ = f.fs.Remove(path) }

// Format makes an empty store with the given metadata. It refuses a folder that holds one.
func Format(fs vfs.FS, dir string, id Identity, meta []byte) (err error) {
	f := folder{fs, dir}
	if err := disk.MakeDir(fs, dir); err != nil {
		return err
	}
	lock, err := f.lock()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	paths, formatted, err := f.list()
	if err != nil {
		return err
	}
	if formatted || len(paths) > 0 {
		return fmt.Errorf("%s holds a store: %w", dir, os.ErrExist)
	}
	return f.writeManifest(&manifest{Identity: id, Meta: meta, Horizon: series.MinTime})
}

// Wipe removes a store that is not open, and no other file in its folder. If it
// is interrupted, what is left opens as ErrCorrupt or as the whole store.
func Wipe(fs vfs.FS, dir string) (err error) {
	f := folder{fs, dir}
	paths, formatted, err := f.list()
	if err != nil || !formatted && len(paths) == 0 {
		return err
	}
	lock, err := f.lock()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if formatted {
		paths = append(paths, f.path(manifestName))
	}
	for _, path := range paths {
		if err := fs.Remove(path); err != nil {
			return err
		}
	}
	return disk.SyncDir(fs, dir)
}
