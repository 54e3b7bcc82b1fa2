package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/write"
)

// The replicas, by the names that the documentation gives them.
const (
	A = iota
	B
	C
)

// A shard is three real replicas on real stores, and two real coordinators, with
// a simulated clock, network and disks.
type shard struct {
	*fabric
	t        *testing.T
	topology *topology.Topology
	machines [quorum.Size]*machine
	writers  []*write.Coordinator
	ledgers  []*flow.Ledger
	log      *slog.Logger
	options
}

// smallestLedger is that of a storage node with 64 MiB.
const smallestLedger = 12 << 20

const year = 365 * 24 * time.Hour

type options struct {
	seed      uint64
	repair    time.Duration
	retention time.Duration
	// misconfigured gives one replica, at most of its starts, a clock far ahead or a retention of a day.
	misconfigured bool
	storeBytes    int64
	pageBytes     int
	ledgerBytes   int64
	verbose       bool
}

type machine struct {
	node    *topology.Node
	disk    *vfs.MemFS
	replica *Replica // nil while it is down
	starts  uint64

	full    atomic.Bool
	stalled atomic.Pointer[chan struct{}]
	// doom makes the next fsync a power cut, and remains is then what survives it.
	doom    atomic.Bool
	remains atomic.Pointer[vfs.MemFS]
}

// inShard runs test on a new shard whose replicas are all voting.
func inShard(t *testing.T, o options, test func(*shard)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		s := newShard(t, o)
		defer s.close()
		s.start(A, B, C)
		s.awaitVoting(A, B, C)
		test(s)
	})
}

func newShard(t *testing.T, o options) *shard {
	s := &shard{fabric: newFabric(o.seed), t: t, options: o, log: slog.New(slog.DiscardHandler)}
	if o.verbose {
		s.log = slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	s.topology = topology.New(topology.Shape{Shards: 1, Tiers: []int{2}})
	s.topology.Retention = o.retention
	for i, node := range s.topology.Replicas(0) {
		node.DataDir = "/data"
		s.machines[i] = &machine{node: node, disk: vfs.NewCrashableMem()}
		s.must(format(s.machines[i].disk, s.topology, node, false))
	}
	for _, node := range s.topology.Tier(1) {
		e := s.newEndpoint(node)
		s.plug(node, e)
		s.writers = append(s.writers, write.New(write.Config{Topology: s.topology, Network: e, Ledger: s.newLedger(), Log: s.log}))
	}
	return s
}

func (s *shard) newLedger() *flow.Ledger {
	s.ledgers = append(s.ledgers, flow.NewLedger(cmp.Or(s.ledgerBytes, smallestLedger)))
	return s.ledgers[len(s.ledgers)-1]
}

func (s *shard) close() {
	s.crash(A, B, C)
	for _, w := range s.writers {
		w.Close()
	}
	close(s.closed)
	s.messages.Wait()
	for _, ledger := range s.ledgers {
		if n := ledger.Reserved(); n != 0 {
			s.t.Errorf("%d bytes are still reserved", n)
		}
	}
}

func (s *shard) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *shard) start(replicas ...int) {
	s.t.Helper()
	for _, i := range replicas {
		m := s.machines[i]
		if m.replica != nil {
			continue
		}
		m.starts++
		random := rand.New(rand.NewPCG(s.options.seed, m.starts<<8|uint64(i)))
		e := s.newEndpoint(m.node)
		s.plug(m.node, e) // no message arrives before time moves on
		own, clockError := *s.topology, time.Duration(0)
		if s.misconfigured && uint64(i) == s.options.seed/4%quorum.Size {
			switch m.starts % 3 {
			case 1:
				clockError = 100 * year
			case 2:
				own.Retention = topology.MinRetention
			}
		}
		r, err := Open(Config{
			clockError: clockError,
			Topology:   &own, Self: m.node, Network: e, Ledger: s.newLedger(), Log: s.log.With("node", m.node.Name),
			StoreBytes: max(s.storeBytes, 4<<10), RepairInterval: s.repair,
			fs: errorfs.Wrap(m.disk, errorfs.InjectorFunc(s.diskFaults(m))), random: random.Uint64, pageBytes: s.pageBytes,
		})
		s.must(err)
		m.replica = r
		synctest.Wait()
	}
}

func (s *shard) diskFaults(m *machine) func(errorfs.Op) error {
	disk := m.disk
	return func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpFileSync, errorfs.OpFileSyncData:
			if stalled := m.stalled.Load(); stalled != nil && strings.HasSuffix(op.Path, ".log") {
				<-*stalled
			}
			if m.doom.CompareAndSwap(true, false) {
				s.plug(m.node, nil)
				m.remains.Store(disk.CrashClone(vfs.CrashCloneCfg{}))
			}
		case errorfs.OpFileWrite, errorfs.OpFileWriteAt:
			if m.full.Load() {
				return syscall.ENOSPC
			}
		default:
		}
		return nil
	}
}

// crash cuts the power: what was not synced is lost.
func (s *shard) crash(replicas ...int) {
	synctest.Wait()
	for _, i := range replicas {
		m := s.machines[i]
		if m.replica == nil {
			continue
		}
		s.plug(m.node, nil)
		m.doom.Store(false)
		m.disk = s.backup(i)
		m.remains.Store(nil)
		m.resume()
		_ = m.replica.Close() // on a disk that nobody will see again
		m.replica = nil
	}
}

// stall holds up the fsyncs of the log, until resume or a crash.
func (m *machine) stall() {
	stalled := make(chan struct{})
	m.stalled.CompareAndSwap(nil, &stalled)
}

func (m *machine) resume() {
	if stalled := m.stalled.Swap(nil); stalled != nil {
		close(*stalled)
		synctest.Wait() // for all that was held up
	}
}

// stop ends a replica in good order.
func (s *shard) stop(replica int) {
	if r := s.live(replica); r != nil {
		s.machines[replica].resume()
		synctest.Wait()
		s.must(r.Close())
	}
	s.crash(replica)
}

// backup returns a copy of a replica's disk as it is now.
func (s *shard) backup(replica int) *vfs.MemFS {
	synctest.Wait()
	disk := s.machines[replica].disk
	if remains := s.machines[replica].remains.Load(); remains != nil {
		disk = remains
	}
	return disk.CrashClone(vfs.CrashCloneCfg{})
}

// restore stops a replica, and gives it a copy of disk.
func (s *shard) restore(replica int, disk *vfs.MemFS) {
	s.crash(replica)
	s.machines[replica].disk = disk.CrashClone(vfs.CrashCloneCfg{})
}

func (s *shard) wipe(replicas ...int) {
	for _, i := range replicas {
		s.restore(i, vfs.NewCrashableMem())
	}
}

// isolate loses all messages to and from a replica.
func (s *shard) isolate(replica int) (heal func()) {
	node := s.machines[replica].node
	return s.impose(false, func(r route) bool { return r.from == node || r.to == node })
}

// live returns the replica, if its process is running.
func (s *shard) live(replica int) *Replica {
	if m := s.machines[replica]; s.process(m.node) != nil {
		return m.replica
	}
	return nil
}

func (s *shard) status(replica int) Status {
	if r := s.live(replica); r != nil {
		return r.Status()
	}
	return Status{Waiting: "down"}
}

// await gives a condition five simulated minutes.
func (s *shard) await(what string, done func() bool) {
	s.t.Helper()
	for began, step := time.Now(), time.Millisecond; ; step = min(2*step, time.Second) {
		if synctest.Wait(); done() {
			return
		}
		if time.Since(began) > 5*time.Minute {
			s.t.Fatalf("never %s:\nA %+v\nB %+v\nC %+v", what, s.status(A), s.status(B), s.status(C))
		}
		time.Sleep(step)
	}
}

func (s *shard) awaitVoting(replicas ...int) {
	s.t.Helper()
	s.await("voting", func() bool { return !slices.ContainsFunc(replicas, func(i int) bool { return !s.status(i).Voting }) })
}

// awaitFence waits until A and B have fenced C, and cover it.
func (s *shard) awaitFence() {
	s.t.Helper()
	s.await("fenced", func() bool { return s.status(A).Covering && s.status(B).Covering })
}

// A point is the place of one sample.
type point struct {
	series string
	time   int64
}

func (p point) key() series.Key {
	return series.AppendField(series.AppendField(nil, "__name__"), p.series)
}

func (p point) with(value float64) write.Series {
	return write.Series{Key: p.key(), Samples: chunk.Samples{Times: []int64{p.time}, Values: []float64{value}}}
}

func vote(value float64) quorum.Vote { return quorum.For(math.Float64bits(value)) }

// save writes through a coordinator, and requires that all is saved.
func (s *shard) save(batch ...write.Series) {
	s.t.Helper()
	if result, err := s.writers[0].Write(s.t.Context(), batch); err != nil || result.Refused > 0 {
		s.t.Fatalf("not saved: %v, %v", result, err)
	}
	time.Sleep(10 * time.Millisecond) // for the third replica
}

// plant writes to some replicas alone, as a write that got no further would.
func (s *shard) plant(samples write.Series, replicas ...int) {
	s.t.Helper()
	request := new(batch.Encoder).Append(wire.AppendWriteHeader(nil, 0), samples.Key, samples.Samples)
	for _, i := range replicas {
		_, err := s.machines[i].replica.write(s.t.Context(), nil, request)
		s.must(err)
	}
}

// holdings returns all that a replica shows to readers, or nil if it shows nothing.
func (s *shard) holdings(replica int) map[point]quorum.Vote {
	r := s.live(replica)
	if r == nil || !r.Ready() {
		return nil
	}
	held, err := readAll(r, r.standing.Load().disk.Horizon())
	if err != nil {
		s.t.Errorf("reading %c: %v", 'A'+replica, err)
	}
	return held
}

func readAll(r *Replica, start int64) (map[point]quorum.Vote, error) {
	source, err := r.Scan(stream.Request{Start: start, End: series.MaxTime}, selector.Filter{{}})
	if err != nil {
		return nil, err
	}
	defer source.Close()
	held := map[point]quorum.Vote{}
	var decoder chunk.Decoder
	for {
		record, err := source.Next()
		switch {
		case errors.Is(err, io.EOF):
			return held, nil
		case err != nil:
			return held, err
		case record.Kind() != stream.Piece:
			continue
		}
		samples, err := decoder.Decode(record.Chunk())
		if err != nil {
			return held, err
		}
		name := string(record.Key().Get("__name__"))
		for i, t := range samples.Times {
			if held[point{name, t}].Held {
				return held, fmt.Errorf("%s at %d comes twice", name, t)
			}
			held[point{name, t}] = vote(samples.Values[i])
		}
	}
}

func (s *shard) votes(p point) quorum.Votes {
	return quorum.Votes{s.holdings(A)[p], s.holdings(B)[p], s.holdings(C)[p]}
}

func (s *shard) expect(p point, want ...quorum.Vote) {
	s.t.Helper()
	if got := s.votes(p); got != quorum.Votes(want) {
		s.t.Fatalf("%v: the replicas hold %v, want %v", p, got, want)
	}
}
