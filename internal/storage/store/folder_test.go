package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

func TestOpenSaysWhyItRefuses(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a", "node")
	refuses := func(id version.Identity, want error, text string) {
		t.Helper()
		if _, err := Open(dir, id, Options{}); !errors.Is(err, want) || !strings.Contains(err.Error(), text) {
			t.Fatalf("got %v, want %q with %q", err, want, text)
		}
	}
	refuses(testID, version.ErrUnformatted, dir)
	check(t, Format(vfs.Default, dir, testID))
	if err := Format(vfs.Default, dir, testID); !errors.Is(err, os.ErrExist) {
		t.Fatalf("formatting a store gave %v", err)
	}
	for _, id := range []version.Identity{{Cluster: "other", Shards: 1, Shard: 0, Replica: 0, ShardBy: ""}, {Cluster: "test", Shards: 3, Shard: 0, Replica: 0, ShardBy: ""}, {Cluster: "test", Shards: 1, Shard: 1, Replica: 0, ShardBy: ""}, {Cluster: "test", Shards: 1, Shard: 0, Replica: 2, ShardBy: ""}} {
		refuses(id, version.ErrWrongDisk, id.String())
	}

	s := must(Open(dir, testID, Options{}))
	save(t, s, numbered(1), evenly(0, 1, 1, 1))
	flush(t, s)
	refuses(testID, version.ErrLocked, dir)
	if err := Wipe(vfs.Default, dir); !errors.Is(err, version.ErrLocked) {
		t.Fatalf("wiping an open store gave %v", err)
	}
	check(t, s.Close())

	for format, want := range map[uint32]error{1: version.ErrOlderFormat, version.FormatVersion + 1: version.ErrNewerFormat} {
		header := binary.LittleEndian.AppendUint32([]byte(version.ManifestMagic), format)
		check(t, disk.Replace(vfs.Default, dir, version.ManifestName, disk.Seal(header)))
		refuses(testID, want, "format")
	}
	check(t, os.WriteFile(filepath.Join(dir, version.ManifestName), []byte("noise"), 0o600))
	refuses(testID, ErrCorrupt, version.ManifestName)
	check(t, os.Remove(filepath.Join(dir, version.ManifestName)))
	if err := Format(vfs.Default, dir, testID); !errors.Is(err, os.ErrExist) {
		t.Fatalf("formatting over the files of a store gave %v", err)
	}

	foreign := filepath.Join(dir, "00000001.log")
	check(t, os.WriteFile(foreign, nil, 0o600))
	check(t, Wipe(vfs.Default, dir))
	refuses(testID, version.ErrUnformatted, dir)
	must(os.Stat(foreign))
}

// The first release reads a manifest as this test does. If the checksum failed, it would set the store aside as damaged.
func TestTheFirstReleaseCanReadTheManifestsVersion(t *testing.T) {
	dir := t.TempDir()
	check(t, Format(vfs.Default, dir, testID))
	text, intact := disk.Unseal(must(os.ReadFile(filepath.Join(dir, version.ManifestName))))
	header := binary.LittleEndian.AppendUint32([]byte(version.ManifestMagic), version.OldestFormat)
	if !intact || !bytes.HasPrefix(text, header) {
		t.Fatalf("the whole file's checksum holds: %v; it begins with %.20q", intact, text)
	}
}

// powerCuts wraps a disk, and keeps what a power cut would leave before each change to it.
type powerCuts struct {
	mem     *vfs.MemFS
	durable func() uint64

	mu     sync.Mutex
	images []image
}

type image struct {
	fs      vfs.FS
	durable uint64
}

func (p *powerCuts) wrap() vfs.FS {
	random := rand.New(rand.NewPCG(1, 2))
	return errorfs.Wrap(p.mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			p.mu.Lock()
			defer p.mu.Unlock()
			durable := p.durable()
			left := p.mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			p.images = append(p.images, image{left, durable})
		}
		return nil
	}))
}

func TestAPowerCutBeforeAnyOperationLeavesTheStateOfOneIndex(t *testing.T) {
	long.Only(t)
	t.Parallel()
	var durable atomic.Uint64
	cuts := &powerCuts{mem: vfs.NewCrashableMem(), durable: durable.Load}
	check(t, Format(cuts.mem, testDir, testID))
	var s *Store
	s = openStore(t, Options{FS: cuts.wrap(), Memory: 64 << 10, OnDurable: func() { durable.Store(s.Durable()) }})
	states := []model{{}}
	for i := range 24 {
		m := model{}
		for key, samples := range states[i] {
			m[key] = maps.Clone(samples)
		}
		if i%8 == 7 {
			must(apply(s, deletion(s, "metric1", 0, series.MaxTime)))
			m.remove(filterFor("metric1"), 0, series.MaxTime)
		} else {
			saveMinute(t, s, m, i, i+5, int64(i)*minute)
		}
		states = append(states, m)
	}
	flush(t, s)
	for _, image := range cuts.images {
		crashed := openStore(t, Options{FS: image.fs})
		if crashed.Applied() < image.durable {
			t.Fatalf("index %d was durable, and the store opens at %d", image.durable, crashed.Applied())
		}
		holds(t, crashed, states[crashed.Applied()])
		check(t, crashed.Close())
	}
}

func TestAnInterruptedRestoreLeavesAWholeStoreOrNone(t *testing.T) {
	t.Parallel()
	source, theirs := newStore(t, Options{}), model{}
	saveMinute(t, source, theirs, 0, 10, 0)
	saveMinute(t, source, theirs, 5, 15, day)
	flush(t, source)
	snapshot := must(source.Snapshot())
	defer snapshot.Close()

	cuts := &powerCuts{mem: vfs.NewCrashableMem(), durable: func() uint64 { return 0 }}
	target, ours := newStore(t, Options{FS: cuts.mem}), model{}
	saveMinute(t, target, ours, 20, 30, 0)
	flush(t, target)
	check(t, target.Close())
	check(t, Restore(cuts.wrap(), testDir, testID, io.NewSectionReader(snapshot, 0, snapshot.Size)))
	holds(t, openStore(t, Options{FS: cuts.mem.CrashClone(vfs.CrashCloneCfg{})}), theirs)

	for _, image := range cuts.images {
		s, err := Open(testDir, testID, Options{FS: image.fs})
		if errors.Is(err, version.ErrUnformatted) {
			continue
		}
		check(t, err)
		holds(t, s, map[uint64]model{1: ours, 2: theirs}[s.Applied()])
		check(t, s.Close())
	}
	other := version.Identity{Cluster: "other", Shards: 1}
	err := Restore(vfs.NewMem(), testDir, other, io.NewSectionReader(snapshot, 0, snapshot.Size))
	if !errors.Is(err, version.ErrWrongDisk) {
		t.Errorf("another cluster's snapshot gave %v", err)
	}
}
