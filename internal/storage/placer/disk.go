package placer

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/placer/register"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// Dir is the folder of a data folder in which a node keeps its copy of the map. It has two files, which are written in
// turn and in place, so that a crash spares one, and a full disk stops nothing. Each holds a length, that much JSON with
// a checksum, and zeros.
//
// A folder whose own inode is damaged can be neither used nor renamed. The copy then goes on in map.2, or map.3 and so on.
// The last of those that exists is the current one, even if an earlier one can be read again.
const Dir = "map"

const (
	fileVersion = 1
	lengthBytes = 4
	// minFileBytes holds the map of a small cluster. A file that gets too small doubles.
	minFileBytes = 4 << 10
	// scrubEvery is how often the files are read again. A map may not change for months, and only a start needs them.
	scrubEvery = time.Minute
)

// A saved is what a file holds. The one with the higher Sequence is current.
type saved struct {
	Version  int
	Cluster  string
	Sequence uint64
	State    register.State
}

// files are a node's two.
type files struct {
	fs   vfs.FS
	dir  string
	last saved
	// failingSince is when the save that is under way began, or the first of those that have failed. Otherwise it is nil.
	failingSince atomic.Pointer[time.Time]
}

// folderName returns the name of a data folder's first, second or later folder for the map.
func folderName(number int) string {
	if number == 1 {
		return Dir
	}
	return fmt.Sprintf("%s.%d", Dir, number)
}

// currentFolder returns the number of the folder that is in use. It goes by the data folder's entries, which name damaged
// folders too, and allows for gaps, since fsck removes those.
func currentFolder(fs vfs.FS, dataDir string) int {
	names, _ := fs.List(dataDir) // it may not exist yet
	current := 1
	for _, name := range names {
		if number, err := strconv.Atoi(strings.TrimPrefix(name, Dir+".")); err == nil && name == folderName(number) {
			current = max(current, number)
		}
	}
	return current
}

// openFiles returns those of a data folder, which have yet to be loaded.
func openFiles(fs vfs.FS, dataDir, cluster string) *files {
	return &files{fs: fs, dir: fs.PathJoin(dataDir, folderName(currentFolder(fs, dataDir))), last: saved{Cluster: cluster}}
}

// Remove deletes a data folder's copy of the map, and any earlier folders of it.
func Remove(fs vfs.FS, dataDir string) error {
	for number := range currentFolder(fs, dataDir) { // the current one goes last, so that no earlier one takes its place
		if err := fs.RemoveAll(fs.PathJoin(dataDir, folderName(number+1))); err != nil {
			return err
		}
	}
	return nil
}

// Format deletes an earlier cluster's map from a data folder, for `sluice init`. It refuses a copy of this cluster's.
func Format(fs vfs.FS, dataDir, cluster string) error {
	f := openFiles(fs, dataDir, cluster)
	for number := range uint64(2) {
		if s, ok := f.read(number); ok && s.Cluster == cluster && s.State.Accepted.Ballot != (register.Ballot{}) {
			return fmt.Errorf("%s holds a copy of this cluster's map: %w", f.dir, os.ErrExist)
		}
	}
	return Remove(fs, dataDir)
}

// isFailing reports whether the disk has saved nothing for so long, although it should have.
func (f *files) isFailing(after time.Duration) bool {
	since := f.failingSince.Load()
	return since != nil && time.Since(*since) > after
}

// load returns the later of the states that can be read, if any can.
func (f *files) load() (_ register.State, found bool, _ error) {
	for number := range uint64(2) {
		s, ok := f.read(number)
		switch {
		case !ok:
		case s.Version > fileVersion:
			return register.State{}, false, fmt.Errorf("%s was written by a newer version of Sluice", f.dir)
		case s.Cluster != f.last.Cluster:
			return register.State{}, false, fmt.Errorf("%s belongs to the cluster %s", f.dir, s.Cluster)
		case !found || s.Sequence > f.last.Sequence:
			f.last, found = s, true
		}
		disk.PrepareInPlace(f.fs, f.path(number))
	}
	return f.last.State, found, nil
}

func (f *files) path(sequence uint64) string { return f.fs.PathJoin(f.dir, fmt.Sprint(sequence%2)) }

func (f *files) read(number uint64) (s saved, ok bool) {
	file, err := f.fs.Open(f.path(number))
	if err != nil {
		return s, false
	}
	data, err := io.ReadAll(file)
	if errors.Join(err, file.Close()) != nil || len(data) < lengthBytes {
		return s, false
	}
	length := min(uint64(binary.LittleEndian.Uint32(data)), uint64(len(data)-lengthBytes))
	text, ok := disk.Unseal(data[lengthBytes:][:length])
	return s, ok && json.Unmarshal(text, &s) == nil
}

// save makes a state durable. The first time, it writes both files, so that the second has its room.
func (f *files) save(state register.State) error {
	f.failingSince.CompareAndSwap(nil, new(time.Now()))
	if f.last.Sequence == 0 {
		return f.writeBoth(state)
	}
	return f.write(state)
}

func (f *files) writeBoth(state register.State) error {
	if err := disk.MakeDir(f.fs, f.dir); disk.IsUnreadable(err) {
		return f.replaceFolder(state)
	} else if err != nil {
		return err
	}
	if err := f.write(state); err != nil {
		return err
	}
	return f.write(state)
}

// scrub writes the last state again, unless both files are sound and one has that. No save may run meanwhile.
func (f *files) scrub() (wereDamaged bool, _ error) {
	if f.last.Sequence == 0 {
		return false, nil
	}
	latest, isSound := f.read(f.last.Sequence)
	if _, isOtherSound := f.read(f.last.Sequence + 1); isSound && isOtherSound && latest.Sequence == f.last.Sequence {
		return false, nil
	}
	return true, f.writeBoth(f.last.State)
}

func (f *files) write(state register.State) error {
	if _, err := f.fs.Stat(f.path(f.last.Sequence + 1)); disk.IsUnreadable(err) {
		return f.replaceFolder(state)
	}
	return f.overwrite(state)
}

// replaceFolder saves a state in a new folder, since a file with a damaged inode can be neither written nor replaced.
func (f *files) replaceFolder(state register.State) error {
	fresh, root := &files{fs: f.fs, dir: f.dir + ".new", last: f.last}, f.fs.PathDir(f.dir)
	if err := disk.MakeDir(f.fs, fresh.dir); err != nil {
		return err
	}
	for range 2 {
		if err := fresh.overwrite(state); err != nil {
			return err
		}
	}
	target := f.dir
	if err := disk.SetAside(f.fs, f.dir, f.fs.PathJoin(root, datadir.UndeletableDir)); disk.IsUnreadable(err) {
		target = f.fs.PathJoin(root, folderName(currentFolder(f.fs, root)+1))
	} else if err != nil {
		return err
	}
	if err := f.fs.Rename(fresh.dir, target); err != nil {
		return disk.WriteError(err)
	}
	f.dir, f.last = target, fresh.last // even if the sync fails, the next state must get a higher number than both files have
	if err := disk.SyncDir(f.fs, root); err != nil {
		return err
	}
	f.failingSince.Store(nil)
	return nil
}

func (f *files) overwrite(state register.State) error {
	next := saved{fileVersion, f.last.Cluster, f.last.Sequence + 1, state}
	text, err := json.Marshal(next)
	if err != nil {
		return err
	}
	text = disk.Seal(text)
	data := append(binary.LittleEndian.AppendUint32(nil, uint32(len(text))), text...)
	path := f.path(next.Sequence)
	info, err := f.fs.Stat(path)
	isNew := errors.Is(err, os.ErrNotExist)
	if isNew || err == nil && info.Size() < int64(len(data)) {
		data = append(data, make([]byte, max(minFileBytes, 2*len(data))-len(data))...)
	}
	if err = disk.Overwrite(f.fs, path, data); err == nil && isNew {
		err = disk.SyncDir(f.fs, f.dir)
	}
	if err != nil {
		return disk.WriteError(err)
	}
	f.last = next
	f.failingSince.Store(nil)
	return nil
}
