package store

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

func TestOpenSaysWhyItRefuses(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a", "node")
	refuses := func(id Identity, want error, text string) {
		t.Helper()
		if _, err := Open(dir, id, Options{}); !errors.Is(err, want) || !strings.Contains(err.Error(), text) {
			t.Fatalf("got %v, want %q with %q", err, want, text)
		}
	}
	refuses(testID, ErrUnformatted, dir)
	check(t, Format(vfs.Default, dir, testID, []byte("first")))
	if err := Format(vfs.Default, dir, testID, nil); !errors.Is(err, os.ErrExist) {
		t.Fatalf("formatting a store gave %v", err)
	}
	for _, id := range []Identity{{"other", 2, 1, 2}, {"test", 3, 1, 2}, {"test", 2, 0, 2}, {"test", 2, 1, 0}} {
		refuses(id, ErrWrongDisk, id.String())
	}

	s := must(Open(dir, testID, Options{}))
	if meta := string(s.Meta()); meta != "first" {
		t.Errorf("the metadata is %q", meta)
	}
	check(t, put(s, model{}, numbered(1), run(0, 1, 1, 1)))
	refuses(testID, ErrLocked, dir)
	if err := Wipe(vfs.Default, dir); !errors.Is(err, ErrLocked) {
		t.Fatalf("wiping an open store gave %v", err)
	}
	check(t, s.Close())

	newer := binary.LittleEndian.AppendUint32([]byte(manifestMagic), FormatVersion+1)
	check(t, disk.Replace(vfs.Default, dir, manifestName, disk.Seal(newer)))
	refuses(testID, ErrNewerFormat, "format 2")
	check(t, os.Remove(filepath.Join(dir, manifestName)))
	refuses(testID, ErrCorrupt, manifestName)

	foreign := filepath.Join(dir, "node.log")
	check(t, os.WriteFile(foreign, nil, 0o600))
	check(t, Wipe(vfs.Default, dir))
	refuses(testID, ErrUnformatted, dir)
	must(os.Stat(foreign))
}

func TestMetaIsDurableAfterImports(t *testing.T) {
	from, m := openStore(t, Options{FS: newDisk(t)}), model{}
	check(t, put(from, m, numbered(1), run(0, 60_000, 3000, 1)))
	fs := newDisk(t)
	to := openStore(t, Options{FS: fs})
	must(to.Import(t.Context(), allRecords(t, from)))
	check(t, to.SetMeta([]byte("refilled")))

	crashed := openStore(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})})
	if meta := string(crashed.Meta()); meta != "refilled" {
		t.Errorf("the metadata is %q", meta)
	}
	holds(t, crashed, m)
}

func FuzzManifest(f *testing.F) {
	f.Add(must((&manifest{Identity: testID, Segments: make([]segmentRecord, 1), Logs: []int64{2}}).encode()))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, data := range [][]byte{data, disk.Seal(data[:max(len(data)-disk.ChecksumBytes, 0):max(len(data)-disk.ChecksumBytes, 0)])} {
			if _, err := decodeManifest("m", data); err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrNewerFormat) {
				t.Fatal(err)
			}
		}
	})
}
