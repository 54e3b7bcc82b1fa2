package migrate

import (
	"archive/tar"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// differingSamples is how many samples differing.tar.gz has saved. The end-to-end tests check each of them.
const differingSamples = 12*1021 + 2

type disks [topology.Replicas]*vfs.MemFS

// unpack returns three disks, each of which holds the whole archive. A replica uses the folder of its name.
func unpack(t *testing.T) (all disks) {
	file, err := os.Open("testdata/differing.tar.gz")
	must(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	must(t, err)
	fs := vfs.NewCrashableMem()
	for archive := tar.NewReader(unzipped); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		must(t, err)
		if header.Typeflag == tar.TypeReg {
			content, err := io.ReadAll(archive)
			must(t, err)
			dir, name := path.Split("/" + header.Name)
			must(t, disk.MakeDir(fs, path.Clean(dir)))
			must(t, disk.Replace(fs, dir, name, content))
		}
	}
	for i := range all {
		all[i] = fs.CrashClone(vfs.CrashCloneCfg{})
	}
	return all
}

// An endpoint is one node's wire.Network.
type endpoint struct {
	self     *topology.Node
	handlers *sync.Map // of all nodes
}

func (e endpoint) Handle(method string, h transport.CallHandler) {
	e.handlers.Store(e.self.Name+method, h)
}

func (e endpoint) Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error) {
	found, _ := e.handlers.Load(to.Name + method)
	if handler, ok := found.(transport.CallHandler); ok {
		return handler(ctx, e.self, request)
	}
	return nil, fault.New(fault.Unavailable, "unreachable")
}

// A guardedLock keeps Lock apart from CrashClone. MemFS.Lock takes a read lock twice, and deadlocks with a clone in between.
type guardedLock struct {
	*vfs.MemFS
	cloning *sync.Mutex
}

func (fs guardedLock) Lock(name string) (io.Closer, error) {
	fs.cloning.Lock()
	defer fs.cloning.Unlock()
	return fs.MemFS.Lock(name)
}

// upgrade runs all three nodes to the end. If asked, it returns what a power cut before each sync would have left.
func upgrade(t *testing.T, all disks, noteCuts bool) (cuts []disks) {
	var mu sync.Mutex
	noteCut := errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if noteCuts && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			var cut disks
			for i, fs := range all {
				cut[i] = fs.CrashClone(vfs.CrashCloneCfg{})
			}
			cuts = append(cuts, cut)
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster, handlers := oneShard(), new(sync.Map)
	var nodes sync.WaitGroup
	for i, node := range cluster.Replicas(0) {
		node.DataDir = "/" + node.Name
		fs := errorfs.Wrap(guardedLock{all[i], &mu}, noteCut)
		cfg := Config{
			Topology: cluster, Self: node, Network: endpoint{node, handlers}, Log: slog.New(slog.DiscardHandler), FS: fs,
			Memory:   384 << 10, // so that the logs are sorted in several parts
			StartLog: func(uint64, int) error { return disk.Replace(fs, node.DataDir, "log", nil) },
		}
		nodes.Go(func() {
			m, err := Begin(cfg)
			if m != nil {
				err = m.Run(ctx)
			}
			if err != nil {
				t.Errorf("%s: %v", node.Name, err)
			}
			Announce(cfg, func() bool { return true })
		})
	}
	nodes.Wait()
	return cuts
}

// contents returns what the upgraded replicas hold, which must be the same.
func contents(t *testing.T, all disks) (held model) {
	cluster := oneShard()
	for i, node := range cluster.Replicas(0) {
		names, err := all[i].List("/" + node.Name)
		must(t, err)
		if slices.Sort(names); !slices.Equal(names, []string{recordName, "log", storeDir}) {
			t.Fatalf("%s holds %v", node.Name, names)
		}
		id := Config{Topology: cluster, Self: node}.identity()
		s, err := store.Open("/"+node.Name+"/"+storeDir, id, store.Options{FS: all[i]})
		must(t, err)
		scan, err := s.Scan(stream.Scan{Request: stream.Request{Start: series.MinTime, End: series.MaxTime}}, selector.Filter{nil})
		must(t, err)
		own := readAll(t, scan)
		must(t, s.Close())
		if held != nil && !own.equal(held) {
			t.Fatalf("%s differs from its peer", node.Name)
		}
		held = own
	}
	return held
}

func TestAPowerCutAtAnySyncLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := unpack(t)
		cuts := upgrade(t, all, true)
		t.Log(len(cuts), "syncs")
		want, samples := contents(t, all), 0
		for _, held := range want {
			samples += len(held)
		}
		if samples != differingSamples || len(cuts) < 30 {
			t.Fatalf("the upgrade gave %d samples in %d syncs; want %d samples", samples, len(cuts), differingSamples)
		}
		for i, cut := range cuts {
			if long.Short() && i%10 != 0 {
				continue
			}
			upgrade(t, cut, false)
			if !contents(t, cut).equal(want) {
				t.Fatalf("a cut at sync %d has changed the samples", i)
			}
		}
	})
}

// The manual lets an operator delete migration.* until a shard has finished.
func TestDeletingTheConversionsFilesLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := unpack(t)
		cuts := upgrade(t, all, true)
		want, switching := contents(t, all), 0
		for i, cut := range cuts {
			var names []string
			for replica, node := range oneShard().Replicas(0) {
				dir := "/" + node.Name
				own, err := cut[replica].List(dir)
				must(t, err)
				for _, name := range own {
					if strings.HasPrefix(name, "migration.") {
						must(t, cut[replica].RemoveAll(path.Join(dir, name)))
					}
				}
				names = append(names, own...)
			}
			if slices.Contains(names, recordName) || !slices.Contains(names, retiredDir) {
				continue
			}
			switching++
			upgrade(t, cut, false)
			for replica, node := range oneShard().Replicas(0) {
				must(t, cut[replica].RemoveAll(path.Join("/", node.Name, keptDir)))
			}
			if !contents(t, cut).equal(want) {
				t.Fatalf("deleting at sync %d has changed the samples", i)
			}
		}
		if switching == 0 {
			t.Fatal("no cut has a retired store that is out of the operator's reach")
		}
	})
}

// An earlier release left a fenced replica out, and its record names no sources. A disk may also be restored later.
func TestAStagedStoreThatLacksASourceIsMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		whole, all := unpack(t), unpack(t)
		upgrade(t, whole, false)

		cluster := oneShard()
		first := cluster.Replicas(0)[0]
		first.DataDir = "/" + first.Name
		m, err := Begin(Config{
			Topology: cluster, Self: first, Network: endpoint{first, new(sync.Map)},
			Log: slog.New(slog.DiscardHandler), FS: all[0], Memory: 384 << 10,
		})
		must(t, err)
		alone := &plan{reports: reports{m.report.Load()}, sources: []int{0}, view: view{1 << 62, 1 << 62, 1 << 62}}
		must(t, errors.Join(m.unite(t.Context(), alone), m.close()))

		upgrade(t, all, false)
		for replica, node := range cluster.Replicas(0) {
			must(t, all[replica].RemoveAll(path.Join("/", node.Name, keptDir)))
		}
		if !contents(t, all).equal(contents(t, whole)) {
			t.Error("the shard lacks what only the other two disks had")
		}
	})
}

// A tightDisk has so many bytes free.
type tightDisk struct {
	vfs.FS
	free *atomic.Uint64
}

func (d tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free.Load()}, nil
}

func TestAConversionWaitsForRoomToSortItsLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, handlers := oneShard(), new(sync.Map)
		node, fs := cluster.Replicas(0)[0], tightDisk{unpack(t)[0], new(atomic.Uint64)}
		node.DataDir = "/" + node.Name
		network := endpoint{node, handlers}
		m, err := Begin(Config{
			Topology: cluster, Self: node, Network: network, Log: slog.New(slog.DiscardHandler), FS: fs, Memory: 384 << 10,
		})
		must(t, err)
		layers, err := m.old.Layers("/elsewhere", m.sortMemory())
		must(t, err)
		newUnion(layers, newest).Close()
		names, err := fs.List("/elsewhere")
		must(t, err)
		need := m.old.StoredBytes()
		for _, name := range names {
			info, err := fs.Stat("/elsewhere/" + name)
			must(t, err)
			need += info.Size()
		}

		fs.free.Store(uint64(need - 1))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = m.Run(ctx) }() // its peers never come
		for _, hasRoom := range []bool{false, true} {
			time.Sleep(time.Minute)
			_, err := network.Call(ctx, node, reportCall, []byte("{}"))
			if waits := strings.Contains(m.Status(), "waits for free space"); waits == hasRoom || (err == nil) != hasRoom {
				t.Errorf("with %d of %d bytes free, it says %q, and reports %v", fs.free.Load(), need, m.Status(), err)
			}
			fs.free.Add(1)
		}
	})
}
