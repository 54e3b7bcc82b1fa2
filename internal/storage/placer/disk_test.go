package placer

import (
	"errors"
	"io"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

// A faultyFS writes only the first part of the data, as a crash may, or lets no file grow.
type faultyFS struct {
	vfs.FS
	tearsAt int
	isFull  bool
}

type faultyFile struct {
	vfs.File
	fs *faultyFS
}

func (fs *faultyFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, opts...)
	return faultyFile{file, fs}, err
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	info, err := f.Stat()
	switch {
	case err != nil:
		return 0, err
	case f.fs.tearsAt > 0:
		data, err = data[:f.fs.tearsAt], io.ErrShortWrite
	case f.fs.isFull && int64(len(data)) > info.Size():
		data, err = data[:info.Size()], syscall.ENOSPC
	}
	n, writeErr := f.File.WriteAt(data, offset)
	return n, errors.Join(err, writeErr)
}

func newFiles(fs vfs.FS, cluster string) *files {
	return openFiles(fs, "/", cluster)
}

// numbered returns a state with about so many bytes of data.
func numbered(number uint64, bytes int) register.State {
	return register.State{Promised: register.Ballot{Number: number}, Accepted: register.Value{Data: []byte(strconv.Quote(strings.Repeat("x", bytes)))}}
}

func save(t *testing.T, f *files, numbers ...uint64) {
	t.Helper()
	for _, number := range numbers {
		if err := f.save(numbered(number, 100)); err != nil {
			t.Fatal(err)
		}
	}
}

// reopen requires that a start finds the state with a number, or for 0 none.
func reopen(t *testing.T, fs vfs.FS, want uint64) *files {
	t.Helper()
	f := newFiles(fs, "ours")
	if state, found, err := f.load(); err != nil || found != (want > 0) || state.Promised.Number != want {
		t.Fatalf("found %t, state %d and not %d: %v", found, state.Promised.Number, want, err)
	}
	return f
}

func TestASavedStateOutlastsAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	for number := range uint64(4) {
		save(t, reopen(t, fs, number), number+1)
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
	}
}

func TestATornWriteLeavesTheStateBefore(t *testing.T) {
	for _, length := range []int{1, lengthBytes, 60, 150} {
		fs := &faultyFS{FS: vfs.NewMem()}
		f := reopen(t, fs, 0)
		save(t, f, 1, 2)
		fs.tearsAt = length
		for range 2 { // the second attempt must not take the other file
			if f.save(numbered(3, 300)) == nil {
				t.Fatal("the write has passed")
			}
		}
		fs.tearsAt = 0
		save(t, reopen(t, fs, 2), 4)
		reopen(t, fs, 4)
	}
}

// The register takes the first for an old disk, and the second for an empty one.
func TestDamageLeavesAnEarlierStateOrNone(t *testing.T) {
	fs := vfs.NewMem()
	f := reopen(t, fs, 0)
	save(t, f, 1, 2)
	for age, want := range []uint64{1, 0} {
		file, err := fs.OpenReadWrite(f.path(f.last.Sequence-uint64(age)), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		_, err = file.WriteAt([]byte("y"), 200)
		if err := errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
		reopen(t, fs, want)
	}
}

func TestAFullDiskStopsOnlyAMapThatOutgrowsItsFiles(t *testing.T) {
	fs := &faultyFS{FS: vfs.NewMem()}
	f := reopen(t, fs, 0)
	save(t, f, 1)
	fs.isFull = true
	save(t, f, 2, 3)
	large := numbered(4, 2*minFileBytes)
	if f.save(large) == nil {
		t.Fatal("the file has grown")
	}
	f, fs.isFull = reopen(t, fs, 3), false
	if err := f.save(large); err != nil {
		t.Fatal(err)
	}
	save(t, reopen(t, fs, 4), 5, 6)
	reopen(t, fs, 6)
}

func TestTheMapOfAnotherClusterIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	save(t, newFiles(fs, "theirs"), 1)
	if _, _, err := newFiles(fs, "ours").load(); err == nil || !strings.Contains(err.Error(), "theirs") {
		t.Errorf("got %v", err)
	}
}

func TestFormattingRefusesACopyOfTheClustersOwnMap(t *testing.T) {
	f, state := newFiles(vfs.NewMem(), "ours"), numbered(1, 100)
	state.Accepted.Ballot = state.Promised
	if err := f.save(state); err != nil {
		t.Fatal(err)
	}
	for _, cluster := range []string{"ours", "another"} {
		err := Format(f.fs, "", cluster)
		if _, isKept := f.read(0); isKept != (cluster == "ours") || isKept != (err != nil) {
			t.Errorf("formatting for %s gives %v, and keeps the map: %t", cluster, err, isKept)
		}
	}
}

func TestAFileWithADamagedInodeIsLeftBehind(t *testing.T) {
	for _, name := range []string{"/map/0", "/map/1"} {
		mem := vfs.NewMem()
		save(t, newFiles(mem, "ours"), 1, 2)
		fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if _, err := mem.Stat("undeletable/map"); op.Path == name && err != nil {
				return syscall.EBADMSG
			}
			return nil
		}))
		f := newFiles(fs, "ours")
		if _, found, err := f.load(); !found {
			t.Fatalf("the other file is not read: %v", err)
		}
		for number := uint64(3); number < 6; number++ {
			save(t, f, number)
			reopen(t, fs, number)
		}
	}
}

func TestAFolderWithADamagedInodeIsLeftBehind(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		mem, damaged := vfs.NewCrashableMem(), map[string]bool{}
		fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if damaged[op.Path] || damaged[mem.PathDir(op.Path)] {
				return syscall.EBADMSG
			}
			return nil
		}))
		f := reopen(t, fs, 0)
		save(t, f, 1, 2, 3, 4, 5) // so its files have higher numbers than the next will
		for i, folder := range []string{"/map", "/map.2"} {
			if damaged[folder] = true; restarts {
				f = reopen(t, fs, 0)
			}
			number := uint64(6 + i)
			save(t, f, number)
			reopen(t, fs, number)
			reopen(t, mem.CrashClone(vfs.CrashCloneCfg{}), number) // where the damaged folders can be read again
		}
		if err := Remove(mem, "/"); err != nil {
			t.Fatal(err)
		}
		reopen(t, mem, 0)
	}
}
