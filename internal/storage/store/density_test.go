package store

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
)

// irregularMinute returns a minute's writes of some series. Some are late, or for the day before, or runs, and some values change their form.
func irregularMinute(random *rand.Rand, count, m int) (items []write) {
	for _, i := range random.Perm(count) {
		at, value, samples := epoch+int64(m)*minute+random.Int64N(5000), float64(random.IntN(300))/100, 1
		switch random.IntN(40) {
		case 0:
			at += 30_000 - 3*minute
		case 1:
			at -= day
		case 2:
			at, samples = at-10_000, 1+random.IntN(30)
		case 3:
			value = random.NormFloat64()
		}
		items = append(items, write{numbered(i), evenly(at, 1, samples, value)})
	}
	return items
}

func TestABacklogThatWorkersApplyGivesTheSameStore(t *testing.T) {
	long.Only(t)
	t.Parallel()
	leader, follower, m := newStore(t, Options{}), newStore(t, Options{}), model{}
	random := rand.New(rand.NewPCG(1, 2))
	var log [][]byte
	ends := make(map[uint64]int64) // of the memtable, by index
	for at := range 30 {
		if at == 20 {
			log = append(log, deletion(leader, meter(7), math.MinInt64, math.MaxInt64))
			must(apply(leader, log[len(log)-1]))
			m.remove(filterFor(meter(7)), math.MinInt64, math.MaxInt64)
		}
		for items := range slices.Chunk(irregularMinute(random, 2000+at, at), 500) {
			pending := new(verdict.Pending)
			v := must(judge(leader, pending, items, false, toTheEnd()))
			check(t, pending.Admit(leader.Applied()+1, v))
			log = append(log, v.Command(true))
			must(apply(leader, log[len(log)-1]))
			ends[leader.Applied()] = leader.versions.Current().Active.Extent().Times.End
			for _, item := range items {
				m.add(item.key, item.samples)
			}
		}
	}
	byWorkers := 0
	for follower.Applied() < leader.Applied() {
		rest, mark := log[follower.Applied():], follower.Mark()
		applied := follower.applyBacklog(t.Context(), follower.Applied()+1, rest[:min(len(rest), 15)], 3)
		if byWorkers += applied; applied == 0 {
			must(apply(follower, rest[0]))
		} else if follower.IsUnchangedSince(mark, epoch, epoch+minute) {
			t.Fatal("the workers' samples have not changed their day")
		} else if got, want := follower.versions.Current().Active.Extent().Times.End, ends[follower.Applied()]; got != want {
			t.Fatalf("the memtable claims to end at %d, and not at %d", got, want)
		}
	}
	if byWorkers < len(log)/2 {
		t.Errorf("workers have applied only %d of %d entries", byWorkers, len(log))
	}
	if got, want := follower.versions.Current().Active.Extent(), leader.versions.Current().Active.Extent(); got != want {
		t.Errorf("the memtable claims %v, and holds %v", got, want)
	}
	holds(t, follower, m)
	flush(t, follower)
	holds(t, follower, m)
}

func TestASealOnSeveralCoresWritesTheSameFiles(t *testing.T) {
	long.Only(t)
	t.Parallel()
	if runtime.GOMAXPROCS(0) < 3 {
		t.Skip("a seal takes workers only with three cores")
	}
	alone, parallel, m := newStore(t, Options{Memory: 1 << 30}), newStore(t, Options{Memory: 1 << 30}), model{}
	parallel.jobs.SealInParallelFrom(100)
	for _, s := range []*Store{alone, parallel} {
		s.jobs.Hold(true)
		random := rand.New(rand.NewPCG(3, 4))
		var long chunk.Samples // whose chunks are more than a worker takes
		for i := range int64(50_000) {
			long.Append(epoch+day+i, random.NormFloat64())
		}
		for at := range 6 {
			items := irregularMinute(random, 4000+500*at, at)
			for _, item := range items {
				m.add(item.key, item.samples)
			}
			if must(put(s, items...)); at == 2 {
				flush(t, s)
			}
		}
		save(t, s, numbered(1500), long)
		m.add(numbered(1500), long)
		must(apply(s, deletion(s, `{zone="2"}`, epoch+4*minute, math.MaxInt64)))
		m.remove(filterFor(`{zone="2"}`), epoch+4*minute, math.MaxInt64)
		flush(t, s)
	}
	holds(t, parallel, m)
	extents := func(s *Store) (all []tree.Extent) {
		for f := range s.versions.Current().Files {
			all = append(all, f.Extent)
		}
		return all
	}
	if got, want := extents(parallel), extents(alone); !slices.Equal(got, want) {
		t.Errorf("the files are %v, and on one core %v", got, want)
	}
}

// A memtable without room for a sample of each series is sealed every minute.
func TestAStoreWithManySeriesForItsMemoryLeasesWhatScansLeaveIdle(t *testing.T) {
	long.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const meters, memory = 20_000, 3 << 20
		ledger, m := flow.NewStorageLedger(52<<20), model{}
		s, free := newStore(t, Options{Memory: memory, Ledger: ledger}), ledger.Free(flow.Large)
		sealsIn := func(first, end int64) (seals int) {
			for at := first; at < end; at++ {
				durable := s.Durable()
				saveMinute(t, s, m, 0, meters, epoch+at*minute)
				if synctest.Wait(); s.Durable() != durable {
					seals++
				}
			}
			return seals
		}
		scans := must(ledger.Reserve(flow.Large, free))
		if seals := sealsIn(0, 4); seals < 4 || s.Stats().MemoryBytes > memory {
			t.Errorf("while scans hold the ledger, the store has sealed in %d of 4 minutes, and holds %d bytes", seals, s.Stats().MemoryBytes)
		}
		scans.Release()
		if seals := sealsIn(4, 10); seals > 1 || ledger.Free(flow.Large) == free {
			t.Errorf("beside an idle ledger, the store has sealed in %d of 6 minutes", seals)
		}
		holds(t, s, m)
		if time.Sleep(time.Hour); ledger.Free(flow.Large) != free {
			t.Error("an idle store keeps its lease")
		}
	})
}

func TestACacheThatIsTooSmallFindsAboutAsManySeriesAsItHolds(t *testing.T) {
	t.Parallel()
	var c numberCache
	c.init(1 << 20)
	random, ids := rand.New(rand.NewPCG(5, 6)), make([]series.ID, c.capacity()*4/3)
	for i := range ids {
		ids[i] = series.ID{Hi: random.Uint64(), Lo: uint64(i + 1)}
	}
	misses := 0
	for range 10 {
		misses = 0
		for some := range slices.Chunk(ids, 100) {
			numbers := make([]uint64, len(some))
			missed := c.get(some, numbers)
			for i, id := range some {
				if !slices.Contains(missed, i) && numbers[i] != id.Lo {
					t.Fatalf("series %d has the number %d", id.Lo, numbers[i])
				}
				numbers[i] = id.Lo
			}
			c.put(0, some, numbers, missed, false)
			misses += len(missed)
		}
	}
	if misses > len(ids)*3/10 || c.bytes.Load() > 1<<20 {
		t.Errorf("a cache of three quarters misses %d of %d series, in %d bytes", misses, len(ids), c.bytes.Load())
	}
}

func TestACacheOfManyPartsFindsEverySeries(t *testing.T) {
	t.Parallel()
	var c numberCache
	c.init(7 * maxPartBytes)
	random, ids, numbers, indexes := rand.New(rand.NewPCG(7, 8)), make([]series.ID, 20_000), make([]uint64, 20_000), make([]int, 20_000)
	for i := range ids {
		ids[i], numbers[i], indexes[i] = series.ID{Hi: random.Uint64()}, uint64(i+1), i
	}
	c.put(0, ids, numbers, indexes, true)
	found := make([]uint64, len(ids))
	if c.get(ids, found); !slices.Equal(found, numbers) || c.bytes.Load() > 36*int64(len(ids)) {
		t.Errorf("the cache has lost series, or takes %d bytes for %d", c.bytes.Load(), len(ids))
	}
}

func TestABacklogAfterAnOutageIsSavedWithoutReadsAndItsRepeatsAreStillFound(t *testing.T) {
	t.Parallel()
	const meters, minutes = 600, 12
	s, m, random := newStore(t, Options{}), model{}, rand.New(rand.NewPCG(9, 10))
	var saved, backlog []write
	for i := range meters {
		cutOff, length := random.IntN(minutes), 2+random.IntN(4)
		for at := range minutes {
			item := write{numbered(i), evenly(epoch+int64(at)*minute+random.Int64N(4000), 1, 1, float64(at))}
			if m.add(item.key, item.samples); cutOff <= at && at < cutOff+length {
				backlog = append(backlog, item)
			} else {
				saved = append(saved, item)
			}
		}
	}
	must(put(s, saved...))
	flush(t, s)
	must(put(s, backlog[:100]...))
	if v := must(judge(s, new(verdict.Pending), backlog[100:], false, nil)); v.Deferred > 0 {
		t.Errorf("%d of %d late samples need a read", v.Deferred, v.Items)
	}
	must(put(s, backlog[100:]...))
	for i := range saved {
		saved[i].samples.Values[0] = -1
	}
	if refused := len(must(put(s, saved...)).Refusals); refused != len(saved) {
		t.Errorf("only %d of %d other values for saved times are refused", refused, len(saved))
	}
	holds(t, s, m)
}

func TestAMissingMinuteNeedsNoReadThoughASealHasCutTheSeriesRaggedly(t *testing.T) {
	t.Parallel()
	const meters = 600
	s, m := newStore(t, Options{}), model{}
	for _, at := range []int64{0, 2, 3, 4} {
		saveMinute(t, s, m, 0, meters, epoch+at*minute)
	}
	saveMinute(t, s, m, 0, 1, epoch+7*minute)
	flush(t, s)
	saveMinute(t, s, m, 0, 100, epoch+minute)
	late := []write{{numbered(300), evenly(epoch+minute, 1, 1, 1)}}
	if v := must(judge(s, new(verdict.Pending), late, false, nil)); v.Deferred > 0 {
		t.Error("the late sample needs a read")
	}
}

// Time passes here only while the disk writes a segment, so each wait is a share of a seal.
func TestABurstOfWritesNeverWaitsForMuchOfASeal(t *testing.T) {
	long.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const meters, request = 300_000, 2000
		s := newStore(t, Options{Memory: 50 << 20, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".samples") {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		}))})
		saveMinute(t, s, model{}, 0, meters, epoch)
		flush(t, s)
		s.jobs.Hold(true)
		random, durable := rand.New(rand.NewPCG(11, 12)), s.Durable()
		var longest, all time.Duration
		for at, seals := int64(1), 0; seals < 2; at++ {
			for first := 0; first < meters; first += request {
				items := make([]write, request)
				for i := range items {
					items[i] = write{numbered(first + i), evenly(epoch+at*minute, 1, 1, random.NormFloat64())}
				}
				began := time.Now()
				must(put(s, items...))
				longest, all = max(longest, time.Since(began)), all+time.Since(began)
				if s.Durable() != durable {
					seals, durable = seals+1, s.Durable()
				}
			}
		}
		if t.Logf("the longest wait is %v, of %v in two seals", longest, all); all == 0 || longest > all/16 {
			t.Error("that is more than an eighth of a seal")
		}
	})
}

// TestDensityCatchesMutants shows that the tests above need each rule of the parallel work.
func TestDensityCatchesMutants(t *testing.T) {
	const backlog, seal, gaps = "TestABacklogThatWorkersApplyGivesTheSameStore", "TestASealOnSeveralCoresWritesTheSameFiles",
		"TestABacklogAfterAnOutageIsSavedWithoutReadsAndItsRepeatsAreStillFound"
	const burst, ragged = "TestABurstOfWritesNeverWaitsForMuchOfASeal", "TestAMissingMinuteNeedsNoReadThoughASealHasCutTheSeriesRaggedly"
	const overdraft = "TestAStoreThatSealsHasRoomForAMinuteOfItsSeriesEvenIfTheDiskFills"
	requireCaught(t, map[string][]string{
		"the cache keeps its memory":              {overdraft, "room.go", "s.cache.turnOff()", ""},
		"the cache stays cold":                    {overdraft, "room.go", "s.warmer.warmAfter(0)", ""},
		"a seal opens all room at once":           {burst, "memory.go", "0) * 3 / 4", "0) * 0"},
		"a ragged end hides a gap":                {ragged, "segment/gaps.go", "< inner+raggedMillis", "< inner"},
		"workers leave the memtable's end behind": {backlog, "head/pusher.go", "h.Times.Hull(p.times), h.series", "h.Times, h.series"},
		"workers count no series":                 {backlog, "head/pusher.go", "p.series++", "p.series += 0"},
		"workers misnumber new series":            {backlog, "replay.go", "next+uint64(len(w.commands.Keys))", "next"},
		"a seal drops what its workers leave":     {seal, "output/parallel.go", "for i := b.encoded; i < len(b.rows)", "for i := b.encoded + 1; i < len(b.rows)"},
		"a gap includes the sample before it":     {gaps, "segment/gaps.go", "/unitMillis + 1)", "/ unitMillis)"},
		"a gap includes the sample after it":      {gaps, "segment/gaps.go", "/unitMillis < dayUnits", "/unitMillis <= dayUnits"},
	})
}
