package confirmed

import (
	"bytes"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

var discard = slog.New(slog.DiscardHandler)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// floorsAt returns floors for some shards, all at one index.
func floorsAt(shards int, index uint64) (floors stream.Floors) {
	for shard := range shards {
		floors.Raise(series.Residue{Remainder: shard, Modulus: shards}, stream.Entry{Term: 1 << 40, Index: index})
	}
	return floors
}

func loadFrom(files Files) stream.Floors { return (&filePair{Files: files}).load(discard) }

func isEqual(a, b stream.Floors) bool { return maps.EqualFunc(a, b, maps.Equal) }

// Before each operation of each write the power may fail, and keep any of the blocks that were not synced. The server is also
// killed, and syncs fail. The floors of the last write that returned must survive all that.
func TestAPowerCutLosesNoRecordedFloor(t *testing.T) {
	long.Only(t)
	const shards = 400 // several blocks
	for seed := range uint64(8) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		var recorded uint64
		cutPower := func() *vfs.MemFS {
			after := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			if got := loadFrom(Files{after, "/var/state/root"}).Of(shards - 1).Index; got < recorded {
				t.Fatalf("seed %d: after a power cut the floor is %d, but %d was recorded", seed, got, recorded)
			}
			return after
		}
		must(t, disk.MkdirAll("/var", 0o750))
		must(t, (&filePair{Files: Files{disk, "/var/state"}}).syncNames())
		isWriting := false
		faults := errorfs.InjectorFunc(func(op errorfs.Op) error {
			if cutPower(); isWriting && op.Kind == errorfs.OpFileSyncData && random.IntN(3) == 0 {
				return errorfs.ErrInjected
			}
			return nil
		})
		var files *filePair
		for index := uint64(1); index <= 30; index++ {
			if files == nil || random.IntN(3) == 0 {
				if random.IntN(2) == 0 {
					disk = cutPower()
				}
				files, isWriting = &filePair{Files: Files{errorfs.Wrap(disk, faults), "/var/state/root"}}, false
				files.load(discard)
			}
			if isWriting = true; files.write(encode(floorsAt(shards, index))) == nil {
				recorded = index
			}
		}
		if recorded == 0 {
			t.Fatalf("seed %d: nothing was recorded", seed)
		}
	}
}

func TestOneDamagedFileLeavesTheFloorsOfTheOther(t *testing.T) {
	for i, want := range []uint64{2000, 1000} {
		files := &filePair{Files: *FilesIn(t.TempDir(), &topology.Topology{}, "root-0")}
		must(t, files.write(encode(floorsAt(1, 1000))))
		must(t, files.write(encode(floorsAt(1, 2000))))
		text, err := os.ReadFile(files.Prefix + suffixes[i])
		must(t, err)
		must(t, os.WriteFile(files.Prefix+suffixes[i], bytes.Replace(text, []byte("000]"), []byte("999]"), 1), 0o666))
		if got := loadFrom(files.Files).Of(0).Index; got != want {
			t.Errorf("with a digit changed in file %d, the floor is %d, want %d", i, got, want)
		}
	}
}

func TestTheFileOfRelease94bc2de8IsTakenOver(t *testing.T) {
	old, err := os.ReadFile("testdata/94bc2de8.json")
	must(t, err)
	folder := t.TempDir()
	files := &filePair{Files: *FilesIn(folder, &topology.Topology{Cluster: "c"}, "root-0")}
	must(t, os.WriteFile(filepath.Join(folder, "root-0@c.confirmed.json"), old, 0o666))
	want := stream.Floors{2: {0: {Term: 2000, Index: 9}, 1: {Term: 3, Index: 7}}}
	for range 3 { // the second write overwrites the old file, with fewer bytes
		if got := files.load(discard); !isEqual(got, want) {
			t.Fatalf("the floors are %v, want %v", got, want)
		}
		want.Raise(series.Residue{Modulus: 2}, stream.Entry{Term: 2000, Index: want.Of(0).Index + 1})
		must(t, files.write(encode(want)))
	}
}

func TestAFolderThatIsRemovedIsMadeAgain(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "state")
	files := &filePair{Files: *FilesIn(folder, &topology.Topology{}, "root-0")}
	for index := uint64(1); index <= 3; index++ {
		must(t, files.write(encode(floorsAt(1, index))))
		if got := loadFrom(files.Files).Of(0).Index; got != index {
			t.Errorf("the floor is %d, want %d", got, index)
		}
		must(t, os.RemoveAll(folder))
	}
}

func TestClustersAndTheirCopiesShareNoFile(t *testing.T) {
	isTaken := map[string]bool{}
	for _, cluster := range []*topology.Topology{{Cluster: "a"}, {Cluster: "a-b"}, {Cluster: "a", Copy: "b"}, {Cluster: "a", Copy: "c"}} {
		name := FilesIn("state", cluster, "root-0").Prefix
		if isTaken[name] {
			t.Errorf("two clusters have %s", name)
		}
		isTaken[name] = true
	}
}

func BenchmarkEncode800Shards(b *testing.B) {
	floors := floorsAt(800, 12345678)
	for b.Loop() {
		b.SetBytes(int64(len(encode(floors))))
	}
}
