package salvage

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

var seeds = flag.Uint64("seeds", long.Count[uint64](150, 20), "how many random salvages to run")

const (
	dir             = "store"
	meters, minutes = 20, 50
	minute          = 60_000
)

var id = store.Identity{Cluster: "test", Shards: 1}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

type point struct {
	meter string
	time  int64
}

func at(meter int, time int64) point { return point{fmt.Sprintf("meter%02d", meter), time} }

type values map[point]float64

// A replica is a store on a disk of its own.
type replica struct {
	*store.Store
	disk *vfs.MemFS
}

func open(t *testing.T, disk *vfs.MemFS, fs vfs.FS) *replica {
	r := &replica{must(store.Open(dir, id, store.Options{FS: fs})), disk}
	t.Cleanup(func() { _ = r.Close() })
	return r
}

func newReplica(t *testing.T) *replica {
	disk := vfs.NewCrashableMem()
	check(store.Format(disk, dir, id))
	return open(t, disk, disk)
}

func (r *replica) shown() values {
	all, decoder := values{}, new(chunk.Decoder)
	scan := must(r.Scan(stream.Scan{Request: stream.Request{End: series.MaxTime}}, selector.Filter{{}}))
	defer scan.Close()
	for record, err := scan.Next(); !errors.Is(err, io.EOF); record, err = scan.Next() {
		samples := must(must(record, err).Samples(decoder))
		for i, t := range samples.Times {
			all[point{string(record.Key().Get("__name__")), t}] = samples.Values[i]
		}
	}
	return all
}

func (r *replica) files(suffix string) []string {
	synctest.Wait()
	names := slices.DeleteFunc(must(r.disk.List(dir)), func(name string) bool { return !strings.HasSuffix(name, suffix) })
	slices.Sort(names)
	return names
}

// damage flips so many bytes of a file, from a share of its length on.
func (r *replica) damage(name string, share float64, bytes int) {
	f := must(r.disk.OpenReadWrite(r.disk.PathJoin(dir, name), vfs.WriteCategoryUnspecified))
	size := must(f.Stat()).Size()
	from := int64(share * float64(size))
	data := make([]byte, min(int64(bytes), size-from))
	must(f.ReadAt(data, from))
	for i := range data {
		data[i] ^= 0x10
	}
	must(f.WriteAt(data, from))
	check(errors.Join(f.Sync(), f.Close()))
}

func (r *replica) scrub() {
	for finished := false; !finished; {
		finished = must(r.Repair.Scrub(context.Background(), 1<<20))
	}
}

// A shard is a log, and a sound store that has applied all of it.
type shard struct {
	t      *testing.T
	leader *replica
	log    []raft.Entry
}

func inShard(t *testing.T, test func(*shard)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(&shard{t: t, leader: newReplica(t)}) })
}

func (s *shard) append(cmd []byte) {
	e := raft.Entry{Position: raft.Position{Term: 1, Index: s.last() + 1}, Kind: raft.Command, Data: cmd}
	s.log = append(s.log, e)
	must(s.leader.Apply(s.t.Context(), e.Index, cmd))
}

func (s *shard) last() uint64 { return uint64(len(s.log)) }

// write logs as a leader did before version 5.
func (s *shard) write(samples values, replace bool) {
	s.append(s.prepare(samples, replace))
}

func (s *shard) prepare(samples values, replace bool) []byte {
	var (
		encoder batch.Encoder
		items   []byte
		last    string
		start   int
		run     chunk.Samples
	)
	for _, p := range slices.SortedFunc(maps.Keys(samples), func(a, b point) int { return cmp.Or(cmp.Compare(a.meter, b.meter), cmp.Compare(a.time, b.time)) }) {
		key := must(series.KeyFromMap(map[string]string{"__name__": p.meter}))
		if p.meter != last { // a series' samples in a row share a run
			start, run = len(items), chunk.Samples{}
		}
		last = p.meter
		run.Append(p.time, samples[p])
		items = encoder.Append(items[:start], series.NewHasher(id.Cluster).ID(key), key, run)
	}
	cmd, _, err := s.leader.Prepare(items, replace)
	return must(cmd, err)
}

func (s *shard) delete(p point) {
	s.append(must(s.leader.PrepareDeletion(must(selector.Unlimited().Parse(p.meter)), p.time, p.time)))
}

// writeDay logs a reading a minute of each meter. The first meter's chunk comes first in a segment.
func (s *shard) writeDay() {
	day := values{at(1, 2*minutes*minute): 1}
	for i := range meters * minutes {
		day[at(i/minutes, int64(i%minutes)*minute)] = math.Sqrt(float64(i + 2))
	}
	s.write(day, false)
}

// replicaAt returns one that has applied the log through an index, and has sealed it at each of some.
func (s *shard) replicaAt(index uint64, seals ...uint64) *replica {
	r := newReplica(s.t)
	for _, e := range s.log[:index] {
		if must(r.Apply(s.t.Context(), e.Index, e.Data)); slices.Contains(seals, e.Index) {
			check(r.Flush(s.t.Context()))
		}
	}
	return r
}

func (s *shard) restart(r *replica) *replica {
	check(r.Close())
	return open(s.t, r.disk, r.disk)
}

// withoutFirstChunk returns a replica that has sealed the day, has lost its first chunk, and does not know.
func (s *shard) withoutFirstChunk() *replica {
	r := s.restart(s.replicaAt(1, 1))
	r.damage(r.files(".samples")[0], 0, 1)
	return r
}

func (s *shard) config(seed *replica, peers ...repair.Peer) Config {
	return Config{
		Store: seed.Store, Peers: peers, Through: s.last() + 1, At: 1234,
		Ledger: flow.NewStorageLedger(1 << 30), Log: slog.New(slog.DiscardHandler), PageBytes: 2 << 10,
		Read: func(_ context.Context, first, last uint64) ([]raft.Entry, error) {
			return s.log[first-1 : min(last, first+2)], nil
		},
	}
}

// salvage runs one to its end, and returns what the seed then shows.
func (s *shard) salvage(seed *replica, cfg Config) values {
	s.t.Helper()
	earlier := s.leader.Losses().Count
	if err := Run(s.t.Context(), cfg); err != nil {
		s.t.Fatal(err)
	}
	if damaged, losses := seed.Stats().DamagedFiles, seed.Losses(); damaged > 0 || seed.Durable() != cfg.Through ||
		losses != (store.Losses{Count: earlier + 1, Last: cfg.At}) {
		s.t.Fatalf("the seed is durable through %d of %d, with %d damaged files and %+v", seed.Durable(), cfg.Through, damaged, losses)
	}
	return seed.shown()
}

// expect requires what the leader shows, without exactly the samples that are lost.
func (s *shard) expect(got values, isLost func(point) bool) {
	s.t.Helper()
	want := s.leader.shown()
	s.expectNothingWrong(got, want) // which is worse than a sample too many or too few
	maps.DeleteFunc(want, func(p point, _ float64) bool { return isLost(p) })
	s.expectNothingWrong(got, want)
	if len(got) != len(want) {
		s.t.Errorf("the seed shows %d samples, and not %d", len(got), len(want))
	}
}

func (s *shard) expectNothingWrong(got, want values) {
	s.t.Helper()
	for p, value := range got {
		if right, exists := want[p]; !exists || value != right {
			s.t.Fatalf("the seed shows %v for %v, and not %v", value, p, right)
		}
	}
}

func isInFirstChunk(p point) bool { return p.meter == at(0, 0).meter && p.time <= (minutes-1)*minute }

func TestASalvageSavesNoValueThatWasRefused(t *testing.T) {
	inShard(t, func(s *shard) {
		s.writeDay()
		after := at(0, minutes*minute)
		s.write(values{at(0, 3*minute): 666, at(0, 3*minute+1): 7, after: 8, at(1, 1): 9}, false)
		s.write(values{after: 666}, false) // which alone is comparable
		seed := s.withoutFirstChunk()
		s.expect(s.salvage(seed, s.config(seed, s.withoutFirstChunk())), isInFirstChunk)
	})
}

func TestASalvageLosesNothingThatAPeerCanSupply(t *testing.T) {
	for name, peerAt := range map[string]uint64{"level": 3, "behind": 1} {
		t.Run(name, func(t *testing.T) {
			inShard(t, func(s *shard) {
				s.writeDay()
				s.write(values{at(0, 3*minute): 666, at(0, 3*minute+1): 7}, false)
				s.delete(at(0, 5*minute))
				seed := s.withoutFirstChunk()
				s.expect(s.salvage(seed, s.config(seed, newReplica(s.t), s.replicaAt(peerAt))), func(point) bool { return false })
			})
		})
	}
}

func TestASalvageTakesWhatAnOldPeerHasOfALostSegment(t *testing.T) {
	inShard(t, func(s *shard) {
		s.writeDay()
		s.write(values{at(0, 1): 7}, false)
		seed := s.replicaAt(2, 2)
		seed.damage(seed.files(".samples")[0], 0, 1)
		seed.scrub()
		s.expect(s.salvage(seed, s.config(seed, s.replicaAt(1))), func(p point) bool { return p == at(0, 1) })
	})
}

type awayPeer struct{}

func (awayPeer) Supply(context.Context, repair.Want, int) (repair.Page, error) {
	return repair.Page{}, context.DeadlineExceeded
}

func TestASalvageDropsNothingWhileAPeerIsAway(t *testing.T) {
	inShard(t, func(s *shard) {
		s.writeDay()
		s.write(values{at(0, 1): 7}, false)
		seed := s.withoutFirstChunk()
		if Run(s.t.Context(), s.config(seed, s.withoutFirstChunk(), awayPeer{})) == nil {
			s.t.Fatal("it has ended")
		}
		s.expect(s.salvage(seed, s.config(seed, s.replicaAt(1))), func(point) bool { return false })
	})
}

// The loss takes the index of the peer's replacement, or else an entry of a deposed leader does.
func TestASalvageShowsNoEntryBeyondItsLog(t *testing.T) {
	for _, tail := range [][]raft.Entry{nil, {{Position: raft.Position{Index: 2}}}} {
		t.Run(fmt.Sprint("uncommitted: ", len(tail)), func(t *testing.T) {
			inShard(t, func(s *shard) {
				s.writeDay()
				want := s.leader.shown()
				s.write(values{at(0, minute): 666}, true)
				seed, ahead := s.withoutFirstChunk(), s.replicaAt(2)
				seed.scrub()
				check(seed.Repair.Mend(s.t.Context(), repair.MendOptions{Peers: []repair.Peer{ahead}, PageBytes: 1 << 20}))
				s.log = append(s.log[:1], tail...)
				cfg := s.config(seed, ahead)
				cfg.Committed = 1
				s.expectNothingWrong(s.salvage(seed, cfg), want)
			})
		})
	}
}

// A seed that has been running knows the series by heart, so only its flush needs the table.
func TestASalvageGivesUpKeysThatNoReplicaHas(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts: ", restarts), func(t *testing.T) {
			inShard(t, func(s *shard) {
				s.writeDay()
				s.accept(values{at(meters, 0): 1, at(meters, 1): 2})
				s.accept(values{at(0, 1): 3, at(meters+1, 0): 4})
				s.delete(at(meters, 1))
				seed := s.replicaAt(2, 1)
				if restarts {
					seed = s.restart(seed)
				}
				seed.damage(seed.files(".table")[0], 0, math.MaxInt)
				seed.scrub()
				s.expect(s.salvage(seed, s.config(seed, newReplica(s.t))), isOfTheFirstTable)
			})
		})
	}
}

// The store's indexes rule the damaged segment out for one time of a run, and not for the other.
func TestASalvageTreatsATimeAlikeInARunAndByItself(t *testing.T) {
	inShard(t, func(s *shard) {
		s.writeDay()
		s.write(values{at(0, 1): 1, at(1, 45*minute+1): 2}, false)
		for i := range int64(20) { // which read that segment in vain, until the store looks for its gaps
			s.write(values{at(0, 20*minute+1+i): 4}, false)
		}
		applied := s.last()
		s.write(values{at(0, 1): 1, at(0, 40*minute+1): 3}, false)
		s.write(values{at(0, 40*minute+1): 666}, false)
		seed := s.replicaAt(applied, 1, 2)
		seed.damage(seed.files(".samples")[1], 0, math.MaxInt)
		seed.scrub()
		s.expectNothingWrong(s.salvage(seed, s.config(seed)), s.leader.shown())
	})
}

// readWithout returns a Config.Read of a log that has lost some entries.
func (s *shard) readWithout(lost ...uint64) func(context.Context, uint64, uint64) ([]raft.Entry, error) {
	return func(_ context.Context, first, _ uint64) ([]raft.Entry, error) {
		if slices.Contains(lost, first) {
			return nil, nil
		}
		return s.log[first-1 : first], nil
	}
}

func TestASalvagePutsNoSampleInAnotherSeriesAfterALostEntry(t *testing.T) {
	inShard(t, func(s *shard) {
		s.writeDay()
		s.write(values{at(meters, 0): 1}, false)
		s.write(values{at(meters+1, 0): 2}, false)
		s.write(values{at(meters, 1): 666}, false)
		seed := s.replicaAt(1)
		cfg := s.config(seed)
		cfg.Read = s.readWithout(2)
		s.expect(s.salvage(seed, cfg), func(p point) bool { return p.meter >= at(meters, 0).meter })
	})
}

// Writes race and edit, three replicas are damaged at random, and the power is cut at random syncs of the salvage.
func TestRandomSalvagesShowNoWrongValueAndKeepTheOtherDay(t *testing.T) {
	for n := range *seeds {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			inShard(t, func(s *shard) { s.salvageAtRandom(rand.New(rand.NewPCG(n, 0))) })
		})
	}
}

// entries is how many editAtRandom logs after the day.
const entries = 30

func (s *shard) editAtRandom(random *rand.Rand) {
	s.writeDay()
	for range entries {
		somewhere := func() point { return at(random.IntN(3), random.Int64N(12)*5*minute+random.Int64N(2)) }
		if move := random.IntN(8); move == 0 {
			s.delete(somewhere())
		} else {
			s.write(values{somewhere(): random.Float64(), somewhere(): random.Float64()}, move == 1)
		}
	}
}

func (s *shard) salvageAtRandom(random *rand.Rand) {
	s.editAtRandom(random)
	s.write(values{at(0, chunk.Window): 1}, false)
	damaged := func() *replica {
		index := 1 + random.Uint64N(entries)
		r := s.replicaAt(index, 1, 1+random.Uint64N(index))
		for _, name := range r.files(".samples") {
			if random.IntN(4) > 0 {
				r.damage(name, random.Float64()*random.Float64()*random.Float64(), 1<<random.IntN(12))
			}
		}
		return r
	}
	seed, peers := damaged(), []repair.Peer{damaged(), damaged()}[:random.IntN(3)]
	for range random.IntN(4) {
		seed = s.crashInASalvage(seed, peers, random)
	}
	seed.scrub()
	got := s.salvage(seed, s.config(seed, peers...))
	if s.expectNothingWrong(got, s.leader.shown()); got[at(0, chunk.Window)] != 1 {
		s.t.Error("the last write is lost")
	}
}

// crashInASalvage returns the seed as it is after a power cut at one of the syncs, or at the end.
func (s *shard) crashInASalvage(seed *replica, peers []repair.Peer, random *rand.Rand) *replica {
	var (
		mu      sync.Mutex
		remains *vfs.MemFS
	)
	check(seed.Close())
	disk, syncs := seed.disk, random.IntN(40)
	seed = open(s.t, disk, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			if syncs--; syncs == -1 {
				remains = disk.CrashClone(vfs.CrashCloneCfg{})
			}
		}
		return nil
	})))
	check(Run(s.t.Context(), s.config(seed, peers...)))
	if check(seed.Close()); remains == nil {
		remains = disk
	}
	return open(s.t, remains, remains)
}
