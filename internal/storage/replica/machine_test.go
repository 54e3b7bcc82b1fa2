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

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/notary"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A machine runs one replica, with a disk and a clock that can go wrong.
type machine struct {
	// node is its address on the fabric, and name what the trace calls it.
	node    *topology.Node
	name    string
	disk    *vfs.MemFS
	replica *Replica // nil while it is down
	placer  *placer.Placer
	// tenancy is set while a machine of a cluster that heals runs. As a spare it then has no replica.
	tenancy *tenancy
	starts  uint64
	// isGone says that it never starts again.
	isGone bool
	// lastView is how its replica stood when it last ended.
	lastView *view
	// retention, clockError and knows take effect at the next start.
	retention, clockError time.Duration
	knows                 uint64
	// faults are those of the disk since the last start.
	faults *diskFaults
	// These outlast a restart. size is that of the disk, or 0 for no limit, and space counts what is taken of it.
	full        bool
	size        int64
	space       *sizedDisk
	interceptor atomic.Pointer[func(errorfs.Op) error]
	// readErrors counts reads down. The last two fail, though no byte on the disk is wrong.
	readErrors atomic.Int32
}

type diskFaults struct {
	// full leaves the log what it has allocated. failing fails every write, as a broken device does.
	full, failing atomic.Bool
	// hung holds up every write, and stuck whatever reads or writes the store's files.
	hung, stuck stall
	// slow makes each read of the store take a second, and slowSync is a time.Duration that each sync takes longer.
	slow     atomic.Bool
	slowSync atomic.Int64
	// doomed makes a sync a power cut, after so many others. remains is then what survives it.
	doomed  atomic.Int32
	remains atomic.Pointer[vfs.MemFS]
}

// A stall holds up those who pass it, from its begin to its end.
type stall struct{ ended atomic.Pointer[chan struct{}] }

func (s *stall) begin()     { s.ended.CompareAndSwap(nil, new(make(chan struct{}))) }
func (s *stall) isOn() bool { return s.ended.Load() != nil }

func (s *stall) end() {
	if ended := s.ended.Swap(nil); ended != nil {
		close(*ended)
	}
}

func (s *stall) pass() {
	if ended := s.ended.Load(); ended != nil {
		<-*ended
	}
}

func newMachine(node *topology.Node, retention time.Duration) *machine {
	return &machine{
		node: node, name: letter(node.Replica), disk: vfs.NewCrashableMem(), retention: retention,
		faults: new(diskFaults),
	}
}

// start starts replicas. One whose disk is too full to be opened, or fails a read, may stay down.
func (s *shard) start(replicas ...int) {
	s.t.Helper()
	for _, i := range replicas {
		m := s.machines[i]
		reads := m.readErrors.Load()
		err := s.boot(m)
		tooFull := errors.Is(err, store.ErrFull) && (m.full || m.size > 0)
		if misread := reads > 0 && m.readErrors.Load() < 2; !tooFull && !misread {
			s.must(err)
		}
	}
}

// boot starts a machine's replica, unless that runs. After an error it stays down.
func (s *shard) boot(m *machine) error {
	if m.isGone || s.process(m.node) != nil {
		return nil
	}
	s.halt(m, 0) // it may have lost its power at a sync
	m.starts++
	m.faults = new(diskFaults)
	m.faults.full.Store(m.full)
	m.space = newSizedDisk(m.disk, m.size, m.space)
	own, clockError := *s.topology, m.clockError
	own.Retention = m.retention
	var draws atomic.Uint64
	draws.Store(series.Mix(s.options.seed) + m.starts<<32 + uint64(s.number(m))<<24)

	e := s.newEndpoint(m.node)
	e.claims = s.machines[s.number(m)].node
	s.plug(m.node, e)
	log := slog.New(traceHandler{&s.trace, m.name})
	dir := datadir.Dir{FS: errorfs.Wrap(m.space, errorfs.InjectorFunc(s.inject(m))), Root: "/data", Log: log}
	known, self, err := heal.Recall(m.folder(log), &own, e.claims)
	s.must(err)
	placers, isUnused := &placer.Client{Topology: topology.Hold(known), Network: e, Self: self}, func() bool { return false }
	if self.IsSpare() {
		s.must(disk.MakeDir(m.disk, dir.Root))
	} else {
		m.replica, err = s.openArchiving(Config{
			Nodes: placers.Topology, Self: self, Network: e, Placers: placers, Ledger: s.newLedger(flow.NewStorageLedger), Log: log,
			Memory: s.memoryBytes(), limits: s.limits, preferred: s.preferred, knows: m.knows,
			Abstains: s.healAfter > 0 && heal.MustAbstain(m.folder(log)),
			fs:       dir.FS,
			now:      func() time.Time { return time.Now().Add(clockError) },
			random:   func() uint64 { return series.Mix(draws.Add(1)) },
		})
		if err != nil {
			s.plug(m.node, nil)
			return err
		}
		isUnused = m.replica.IsUnused
	}
	if m.placer = nil; m.knows == 0 {
		m.placer, err = placer.Open(placer.Config{
			Client: placers, Self: self, Log: log, IsUnused: isUnused, FS: dir.FS, Random: seeded(draws.Load() + 1<<20),
			TendEvery: s.tendEvery,
		})
		s.must(err)
	}
	if m.knows == 0 {
		notary.Serve(e, dir.FS, dir.Root)
	}
	if s.healAfter > 0 {
		s.openTenancy(m, self, dir)
	}
	synctest.Wait()
	return nil
}

// number returns a machine's place in machines, or for a twin that of the node which it claims to be.
func (s *shard) number(m *machine) int {
	return slices.IndexFunc(s.machines, func(other *machine) bool { return other.node.Is(m.node) })
}

// folder returns the data folder, without the faults of its disk.
func (m *machine) folder(log *slog.Logger) datadir.Dir {
	return datadir.Dir{FS: m.disk, Root: "/data", Log: log}
}

// hasBooted reports whether the machine has a process, though that may have lost its power at a sync.
func (m *machine) hasBooted() bool { return m.replica != nil || m.tenancy != nil }

// lacksMap reports whether the machine's node is not ready, whatever its replica says.
func (m *machine) lacksMap() bool { return m.placer != nil && m.placer.LacksMap() }

// seeded returns a source of random numbers that any goroutine may use.
func seeded(seed uint64) func() uint64 {
	var draws atomic.Uint64
	return func() uint64 { return series.Mix(series.Mix(seed) + draws.Add(1)) }
}

// startTwin starts a second process of a replica's name, on a copy of disk, as a machine that was replaced does
// when it boots. It can call others, but is not at the address that they call. Rules catch it by its own node.
func (s *shard) startTwin(replica int, disk *vfs.MemFS) *machine {
	s.t.Helper()
	twin := newMachine(new(*s.machines[replica].node), s.retention)
	twin.name, twin.disk = "old "+twin.name, survivors(disk, 0, 0)
	s.twins = append(s.twins, twin)
	twin.starts = uint64(len(s.twins)) << 16 // so that it draws other numbers
	s.must(s.boot(twin))
	return twin
}

// intercept has f asked first about every operation on the disk, also after a restart. Nil ends that.
func (m *machine) intercept(f func(errorfs.Op) error) { m.interceptor.Store(&f) }

func (s *shard) inject(m *machine) func(errorfs.Op) error {
	disk, faults, process := m.disk, m.faults, s.process(m.node)
	return func(op errorfs.Op) error {
		if f := m.interceptor.Load(); f != nil && *f != nil {
			if err := (*f)(op); err != nil {
				return err
			}
		}
		syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
		writes := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
		reads, inStore := op.Kind == errorfs.OpFileReadAt, strings.Contains(op.Path, "/store/")
		if syncs || writes {
			faults.hung.pass()
		}
		if inStore && (reads || writes) {
			faults.stuck.pass()
		}
		if inStore && reads && faults.slow.Load() {
			time.Sleep(time.Second)
		}
		switch {
		case faults.failing.Load() && (syncs || writes),
			reads && m.readErrors.Load() > 0 && s.process(m.node) == process && m.readErrors.Add(-1) < 2:
			return syscall.EIO
		case faults.full.Load() && op.Kind == errorfs.OpFilePreallocate,
			faults.full.Load() && writes && !strings.Contains(op.Path, "/log/") && !strings.Contains(op.Path, "/map/"):
			return syscall.ENOSPC
		case !syncs:
			return nil
		}
		draw := series.Mix(s.options.seed + xxhash.Sum64String(m.node.Name+op.Path) + uint64(time.Now().UnixNano()))
		took := time.Duration(faults.slowSync.Load())
		if s.syncTime > 0 {
			took += logUniform(rand.New(rand.NewPCG(draw, 0)), s.syncTime/100, s.syncTime)
		}
		time.Sleep(took)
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
func (s *shard) end(replica, percent int) { s.halt(s.machines[replica], percent) }

func (s *shard) halt(m *machine, percent int) {
	synctest.Wait()
	if !m.hasBooted() {
		return
	}
	r := m.replica
	s.plug(m.node, nil)
	m.faults.doomed.Store(0)
	if remains := m.faults.remains.Load(); remains != nil {
		m.disk = remains
	} else {
		m.disk = survivors(m.disk, percent, s.options.seed+m.starts)
	}
	m.replica, m.space = nil, newSizedDisk(m.disk, m.size, m.space)
	if r != nil {
		m.lastView = r.session.Load().view.Load()
		r.stop()
		s.dying.Go(func() { <-r.done }) //nolint:errcheck // nobody sees that disk again
	}
	if m.tenancy != nil {
		m.tenancy.stop()
		m.tenancy = nil
	}
	m.resume()
	if m.placer != nil {
		s.dying.Go(m.placer.Close)
	}
}

// stop ends a replica in good order.
func (s *shard) stop(replica int) {
	m := s.machines[replica]
	if r := s.live(replica); r != nil {
		if m.placer != nil && !m.faults.hung.isOn() {
			m.placer.Leave()
		}
		r.Leave()
		m.resume()
		r.session.Load().flush(closeFlushTimeout)
		defer s.sayGoodbye(m.node)
	}
	s.end(replica, 100)
}

// hang holds up every write to the disk, until resume or a crash.
func (m *machine) hang() {
	if m.replica != nil {
		m.faults.hung.begin()
	}
}

// stickStore holds up reads and writes of the store's files, but not of the log's, until resume or a crash.
func (m *machine) stickStore() {
	if m.replica != nil {
		m.faults.stuck.begin()
	}
}

func (m *machine) resume() {
	m.faults.hung.end()
	m.faults.stuck.end()
}

// resize gives the disk a size, or with 0 takes its limit away. It keeps what it holds.
func (m *machine) resize(size int64) {
	m.size = size
	if m.space != nil {
		m.space.resize(size)
	}
}

// leaveFree gives the disk the size at which it has so many bytes free now.
func (m *machine) leaveFree(bytes int64) { m.resize(newSizedDisk(m.disk, 0, m.space).used + bytes) }

func (m *machine) fill(full bool) {
	m.full = full
	m.faults.full.Store(full)
}

// repair ends the faults of the disk.
func (m *machine) repair() {
	m.resume()
	m.fill(false)
	m.resize(0)
	m.readErrors.Store(0)
	m.faults.failing.Store(false)
	m.faults.slow.Store(false)
	m.faults.slowSync.Store(0)
}

// backup returns a copy of a replica's disk as it is now.
func (s *shard) backup(replica int) *vfs.MemFS {
	synctest.Wait()
	m := s.machines[replica]
	if remains := m.faults.remains.Load(); remains != nil && m.hasBooted() {
		return survivors(remains, 0, 0)
	}
	return survivors(m.disk, 0, 0)
}

// restore stops a replica, and gives it a copy of disk.
func (s *shard) restore(replica int, disk *vfs.MemFS) {
	s.crash(replica)
	s.machines[replica].disk, s.machines[replica].space = survivors(disk, 0, 0), nil
}

func (s *shard) wipe(replicas ...int) {
	for _, i := range replicas {
		s.restore(i, vfs.NewCrashableMem())
	}
}

// files lists a replica's files whose names match a pattern such as "log/*.log".
func (s *shard) files(replica int, pattern string) (paths []string) {
	synctest.Wait()
	for _, dir := range []string{datadir.LogDir, datadir.StoreDir} {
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
