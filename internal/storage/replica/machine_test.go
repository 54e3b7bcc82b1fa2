package replica

import (
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// A machine runs one replica, with a disk and a clock that can go wrong.
type machine struct {
	node    *topology.Node
	disk    *vfs.MemFS
	replica *Replica // nil while it is down
	starts  uint64
	// retention and clockError take effect at the next start.
	retention, clockError time.Duration
	// faults are those of the disk since the last start.
	faults *diskFaults
	full   bool
}

type diskFaults struct {
	// full leaves the log what it has allocated. failing fails every write, as a broken device does.
	full, failing atomic.Bool
	hung          atomic.Pointer[chan struct{}]
	// slow makes each read of the store take a second.
	slow atomic.Bool
	// doomed makes a sync a power cut, after so many others. remains is then what survives it.
	doomed  atomic.Int32
	remains atomic.Pointer[vfs.MemFS]
}

func newMachine(node *topology.Node, retention time.Duration) *machine {
	return &machine{node: node, disk: vfs.NewCrashableMem(), retention: retention, faults: new(diskFaults)}
}

// start starts replicas. One whose disk is too full to be opened stays down.
func (s *shard) start(replicas ...int) {
	s.t.Helper()
	for _, i := range replicas {
		m := s.machines[i]
		if s.live(i) != nil {
			continue
		}
		s.crash(i) // it may have lost its power at a sync
		m.starts++
		m.faults = new(diskFaults)
		m.faults.full.Store(m.full)
		own, clockError := *s.topology, m.clockError
		own.Retention = m.retention
		var draws atomic.Uint64
		draws.Store(series.Mix(s.options.seed) + m.starts<<32 + uint64(i)<<24)

		e := s.newEndpoint(m.node)
		s.plug(m.node, e)
		r, err := Open(Config{
			Topology: &own, Self: m.node, Network: e, Ledger: s.newLedger(),
			Log:    slog.New(traceHandler{&s.trace, letter(i)}),
			Memory: s.memoryBytes(), limits: s.limits,
			fs:     errorfs.Wrap(m.disk, errorfs.InjectorFunc(s.inject(m))),
			now:    func() time.Time { return time.Now().Add(clockError) },
			random: func() uint64 { return series.Mix(draws.Add(1)) },
		})
		if m.full && errors.Is(err, store.ErrFull) {
			s.plug(m.node, nil)
			continue
		}
		s.must(err)
		m.replica = r
		synctest.Wait()
	}
}

func (s *shard) inject(m *machine) func(errorfs.Op) error {
	disk, faults := m.disk, m.faults
	return func(op errorfs.Op) error {
		syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
		writes := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
		if hung := faults.hung.Load(); hung != nil && (syncs || writes) {
			<-*hung
		}
		if faults.slow.Load() && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/store/") {
			time.Sleep(time.Second)
		}
		switch {
		case faults.failing.Load() && (syncs || writes):
			return syscall.EIO
		case faults.full.Load() && op.Kind == errorfs.OpFilePreallocate,
			faults.full.Load() && writes && !strings.Contains(op.Path, "/log/"):
			return syscall.ENOSPC
		case !syncs:
			return nil
		}
		draw := series.Mix(s.options.seed + xxhash.Sum64String(m.node.Name+op.Path) + uint64(time.Now().UnixNano()))
		if s.syncTime > 0 {
			time.Sleep(logUniform(rand.New(rand.NewPCG(draw, 0)), s.syncTime/100, s.syncTime))
		}
		if faults.doomed.Load() > 0 && faults.doomed.Add(-1) == 0 {
			s.plug(m.node, nil)
			faults.remains.Store(survivors(disk, int(draw%3)*50, draw))
		}
		return nil
	}
}

// survivors returns what a crash leaves of a disk, if it keeps so many percent of the blocks that were not synced.
func survivors(disk *vfs.MemFS, percent int, seed uint64) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(seed, 0))})
}

// crash cuts the power of replicas: what was not synced is lost.
func (s *shard) crash(replicas ...int) {
	for _, i := range replicas {
		s.end(i, 0)
	}
}

// end stops a replica at once, and keeps so many percent of what it has not synced.
func (s *shard) end(replica, percent int) {
	synctest.Wait()
	m := s.machines[replica]
	r := m.replica
	if r == nil {
		return
	}
	s.plug(m.node, nil)
	m.faults.doomed.Store(0)
	if remains := m.faults.remains.Load(); remains != nil {
		m.disk = remains
	} else {
		m.disk = survivors(m.disk, percent, s.options.seed+m.starts)
	}
	m.replica = nil
	r.stop()
	m.resume()
	s.dying.Go(func() { <-r.done }) //nolint:errcheck // nobody sees that disk again
}

// stop ends a replica in good order.
func (s *shard) stop(replica int) {
	m := s.machines[replica]
	if r := s.live(replica); r != nil {
		r.Leave()
		m.resume()
		r.session.Load().flushForClose()
	}
	s.end(replica, 100)
}

// hang holds up every write to the disk, until resume or a crash.
func (m *machine) hang() {
	if m.replica != nil {
		m.faults.hung.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

func (m *machine) resume() {
	if hung := m.faults.hung.Swap(nil); hung != nil {
		close(*hung)
	}
}

func (m *machine) fill(full bool) {
	m.full = full
	m.faults.full.Store(full)
}

// backup returns a copy of a replica's disk as it is now.
func (s *shard) backup(replica int) *vfs.MemFS {
	synctest.Wait()
	m := s.machines[replica]
	if remains := m.faults.remains.Load(); remains != nil && m.replica != nil {
		return survivors(remains, 0, 0)
	}
	return survivors(m.disk, 0, 0)
}

// restore stops a replica, and gives it a copy of disk.
func (s *shard) restore(replica int, disk *vfs.MemFS) {
	s.crash(replica)
	s.machines[replica].disk = survivors(disk, 0, 0)
}

func (s *shard) wipe(replicas ...int) {
	for _, i := range replicas {
		s.restore(i, vfs.NewCrashableMem())
	}
}

// files lists a replica's files whose names match a pattern such as "log/*.log".
func (s *shard) files(replica int, pattern string) (paths []string) {
	for _, dir := range []string{logDir, storeDir} {
		names, _ := s.machines[replica].disk.List("/data/" + dir) // a blank disk has none
		for _, name := range names {
			if ok, _ := path.Match(pattern, dir+"/"+name); ok {
				paths = append(paths, "/data/"+dir+"/"+name)
			}
		}
	}
	slices.Sort(paths)
	return paths
}

// contents returns the bytes of a file.
func (s *shard) contents(replica int, path string) []byte {
	f, err := s.machines[replica].disk.Open(path)
	s.must(err)
	defer f.Close()
	data, err := io.ReadAll(f)
	s.must(err)
	return data
}

// damage durably inverts bytes of a file, from offset on.
func (s *shard) damage(replica int, path string, offset, bytes int) {
	data := s.contents(replica, path)
	data = data[min(offset, len(data)):min(offset+bytes, len(data))]
	for i := range data {
		data[i] ^= 0x10
	}
	f, err := s.machines[replica].disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	s.must(err)
	_, err = f.WriteAt(data, int64(offset))
	s.must(errors.Join(err, f.Sync(), f.Close()))
}
