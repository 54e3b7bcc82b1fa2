package replica

import (
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/apply"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/refill"
	"kestrelgrid.example/sluice/internal/write"
)

func TestARefillResumes(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, interrupt := range map[string]func(s *shard, source int){
		"a call is lost": func(s *shard, source int) {
			heal := s.cut(s.machines[source].node, s.machines[C].node)
			time.Sleep(time.Second)
			heal()
		},
		"the source restarts": func(s *shard, source int) {
			s.crash(source)
			time.Sleep(5 * time.Second)
			s.start(source)
		},
		"the replica restarts": func(s *shard, _ int) {
			s.end(C, 100)
			s.start(C)
		},
	} {
		t.Run(name, func(t *testing.T) {
			limits := limitsFor(64 << 20)
			limits.spareBytes, limits.entries = 1, 8
			inShard(t, options{memory: 64 << 20, limits: limits}, func(s *shard) {
				s.largeDays()
				want, size := s.status(A).Series, s.live(A).session.Load().store.Load().Stats().DiskBytes
				s.setDistance(s.machines[C].node, 50*time.Millisecond)
				s.wipe(C)
				s.start(C)
				first := s.live(C)
				s.await("mostly copied", func() bool { return first.fetchedBytes.Load() > size*2/3 })
				interrupt(s, first.session.Load().refiller.Progress().Source)
				s.awaitReady(C)
				fetched := first.fetchedBytes.Load()
				if second := s.live(C); second != first {
					fetched += second.fetchedBytes.Load()
				}
				if status := s.status(C); fetched > size*5/4 || status.Series != want || status.DamagedFiles > 0 {
					s.t.Errorf("a store of %d bytes took %d, and is %+v", size, fetched, status)
				}
			})
		})
	}
}

// mostlyRefill empties C's disk, and returns when three quarters of a store of about 8 MB have come from source.
// Each call brings 128 KiB.
func mostlyRefill(t *testing.T, distance time.Duration, test func(s *shard, source int, size int64)) {
	limits := limitsFor(64 << 20)
	limits.spareBytes, limits.entries, limits.batchBytes = 1, 8, 128<<10
	inShard(t, options{memory: 64 << 20, limits: limits}, func(s *shard) {
		for batch := range newMeterDay(daysAgo(10), 800, 1440).inBatches {
			s.save(batch...)
		}
		time.Sleep(time.Hour) // the day becomes one segment
		s.fill("x", 30)       // so that no log holds it
		s.flush(A, B, C)
		size := s.storeOf(A).Stats().DiskBytes
		s.setDistance(s.machines[C].node, distance)
		s.wipe(C)
		s.start(C)
		for s.live(C).fetchedBytes.Load() < size*3/4 {
			time.Sleep(distance)
		}
		test(s, s.live(C).session.Load().refiller.Progress().Source, size)
	})
}

// A source drops a snapshot that is unread for 30 s. Reading a day of a full node takes longer, as it does here.
func TestARefillResumesAfterReadingMuchAgain(t *testing.T) {
	long.Only(t)
	mostlyRefill(t, 50*time.Millisecond, func(s *shard, source int, size int64) {
		s.machines[C].intercept(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, datadir.RefillDir) {
				time.Sleep(3 * time.Second)
			}
			return nil
		})
		s.end(C, 100)
		s.start(C)
		time.Sleep(10 * time.Second)
		if said := s.status(C).Waiting; !strings.HasPrefix(said, "checking the") {
			s.t.Errorf("the replica says %q", said)
		}
		s.await("copying", func() bool { return s.live(C).fetchedBytes.Load() > size/16 })
		s.crash(source)
		time.Sleep(2 * time.Second)
		s.start(source)
		s.awaitReady(C)
		if fetched := s.live(C).fetchedBytes.Load(); fetched > size/2 || s.live(C).damages.Load() > 0 {
			s.t.Errorf("the last quarter of a store of %d bytes took %d", size, fetched)
		}
		if trace := s.trace.String(); strings.Contains(trace, "no longer kept") {
			s.t.Error("the source has dropped a snapshot")
		}
	})
}

func TestARefillWaitsForItsSourceAsLongAsItsCopyTook(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, c := range map[string]struct{ distance, least, most time.Duration }{
		"in 1 s": {5 * time.Millisecond, 5 * time.Second, 7 * time.Second},
		"in 9 s": {145 * time.Millisecond, 8 * time.Second, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			mostlyRefill(t, c.distance, func(s *shard, source int, _ int64) {
				s.crash(source)
				crashed := time.Now()
				time.Sleep(3 * time.Second)
				said := s.status(C).Waiting
				for progress := (*refill.Progress)(nil); progress == nil || progress.Source == source; {
					if time.Sleep(time.Millisecond); time.Since(crashed) > c.most {
						s.t.Fatalf("it still waits after %v, and says %q", c.most, s.status(C).Waiting)
					}
					progress = s.live(C).session.Load().refiller.Progress()
				}
				if waited := time.Since(crashed); waited < c.least || !strings.HasPrefix(said, "waits up to") {
					s.t.Errorf("it has waited %v, and said %q", waited, said)
				}
				s.awaitReady(C)
			})
		})
	}
}

// The disk may have other nodes, and the replica's own log may be needed for a quorum.
func TestACopyThatCannotFitTakesNoRoom(t *testing.T) {
	long.Only(t)
	inShard(t, options{limits: sizedLimits}, func(s *shard) {
		s.saveMergedDays(3)
		s.crash(B)
		s.save(x.with(1))
		s.awaitFence(B)
		s.machines[C].leaveFree(600 << 10)
		var tight atomic.Bool
		s.machines[C].intercept(func(errorfs.Op) error {
			tight.CompareAndSwap(false, s.freeBytes(C) < 500<<10)
			return nil
		})
		session := s.live(C).session.Load()
		session.applier.SetNeedsCopy(true)
		session.Wake()
		time.Sleep(time.Minute)
		if s.machines[C].intercept(nil); tight.Load() || s.count(wire.Snapshot) == 0 {
			s.t.Errorf("after %d calls for a copy, it is %v that the disk was tight", s.count(wire.Snapshot), tight.Load())
		}
	})
}

func TestAFullDiskGivesUpItsStoreOnlyForAWholeOne(t *testing.T) {
	long.Only(t)
	limits := tinyLimits
	limits.batchBytes = 64 << 10
	inShard(t, options{limits: limits}, func(s *shard) {
		want, day := values{}, newMeterDay(daysAgo(10), 100, 1000)
		day.addTo(want)
		for batch := range day.inBatches {
			s.save(batch...)
		}
		time.Sleep(time.Hour)                 // the day becomes one segment
		maps.Copy(want, s.fill("filler", 30)) // so that no log holds the day
		s.flush(A, B, C)
		s.leaveCBehind(want)
		s.machines[C].leaveFree(300 << 10)

		// Neither peer knows of its damage, which lies beyond what C has room for.
		s.await("just checked", func() bool { return time.Since(*s.status(A).Checked) < 2*time.Second })
		for _, i := range []int{A, B} {
			for _, path := range s.files(i, "store/*.samples") {
				if len(s.contents(i, path)) > 600<<10 {
					s.damage(i, path, 500<<10, 1)
				}
			}
		}
		s.start(C)
		s.awaitWhole(want, A, B, C)
		if trace := s.trace.String(); s.live(A).damages.Load() == 0 || !strings.Contains(trace, "no room for two stores") {
			s.t.Error("there was no damage, or room for two stores")
		}
	})
}

// A writer that is told that its entry was not saved sends it again as new, past any deletion.
func TestAWriteThatARefillPassesOverDoesNotUndoADeletion(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		leader, second, _ := s.leader()
		session := s.live(leader).session.Load()
		before := session.view.Load().Commit.Index
		s.machines[leader].intercept(func(op errorfs.Op) error {
			isDue := session.view.Load().Commit.Index > before && session.store.Load().Applied() == before
			if isDue && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/log/") {
				return syscall.EIO
			}
			return nil
		})
		later := point{"x", 2000}
		var writer sync.WaitGroup
		writer.Go(func() { _, _ = s.writers[0].Write(s.t.Context(), []write.Series{later.with(2)}) }) // it may fail
		s.expect(values{x: 1, later: 2}, second, leader)
		if s.count(wire.Snapshot) == 0 {
			s.t.Fatal("the leader was not refilled")
		}
		s.must(s.writers[1].Delete(s.t.Context(), deletion("x", 2000, 2000)))
		writer.Wait()
		s.expect(values{x: 1}, A, B, C)
	})
}

// Without its store, what that held would be on one disk only, and that one may go bad.
func TestAFullDiskKeepsItsStoreWhileOnlyOnePeerHasAsMuch(t *testing.T) {
	long.Only(t)
	limits := tinyLimits
	limits.batchBytes = 64 << 10
	inShard(t, options{limits: limits}, func(s *shard) {
		s.crash(B)
		want, day := values{}, newMeterDay(daysAgo(10), 100, 1000)
		day.addTo(want)
		for batch := range day.inBatches {
			s.save(batch...)
		}
		s.awaitFence(B)
		s.flush(A, C)
		s.machines[C].leaveFree(300 << 10)
		held, session := s.files(C, "store/*.samples"), s.live(C).session.Load()
		session.applier.SetNeedsCopy(true)
		session.Wake()
		time.Sleep(time.Minute)
		if s.count(wire.Snapshot) == 0 || len(held) == 0 || strings.Contains(s.trace.String(), "no room for two stores") {
			s.t.Errorf("after %d calls for a copy, the replica has %v of %v",
				s.count(wire.Snapshot), s.files(C, "store/*.samples"), held)
		}
		s.start(B)
		s.awaitWhole(want, A, B, C)
	})
}

// Beside a peer that has everything, its old store is as good as any for a read.
func TestAReplicaThatWaitsForARefillAnswersReads(t *testing.T) {
	inShard(t, options{limits: tinyLimits, preferred: new(A)}, func(s *shard) {
		s.await("led by A", func() bool { return s.leading() == A })
		s.save(x.with(1))
		s.expect(values{x: 1}, C)
		s.flush(A, B, C)
		s.impose(true, func(r route) bool { return r.method == wire.Snapshot })
		want, session := values{x: 1}, s.live(C).session.Load()
		session.applier.SetNeedsCopy(true) // so that entries gather until those calls have failed
		session.Wake()
		for i := range int64(2 * apply.MaxTasks) {
			want[point{"gathered", i}] = 1
			s.save(point{"gathered", i}.with(1))
			time.Sleep(100 * time.Millisecond)
		}
		node := s.machines[C].node
		heal := s.impose(false, func(r route) bool { return r.to == node })
		s.fill("missed", 30)
		s.flush(A, B)
		heal()
		s.await("in need of a refill", func() bool { return s.live(C).session.Load().view.Load().needed > 0 })
		s.expect(want, C)
	})
}

// Only the source keeps its log for a copy. The other peer trims its own, and tells the replica so.
func TestAStoreIsCopiedOnceThoughTheOtherPeerTrimsItsLogMeanwhile(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, fallBehind := range map[string]func(*shard){
		"an empty disk": func(s *shard) { s.wipe(C) },
		"an old store":  func(s *shard) { s.stop(C) },
	} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{limits: sizedLimits, preferred: new(A)}, func(s *shard) {
				s.saveMergedDays(2)
				fallBehind(s)
				size := s.storeOf(A).Stats().DiskBytes
				s.repeatWrites(2 * size) // which is more than a log is kept of
				s.flush(A, B)
				resume := s.impose(true, func(r route) bool { return r.method == "reply to "+wire.Snapshot })
				s.start(C)
				s.awaitEvery(time.Millisecond, "lent", func() bool { return s.count(wire.Snapshot) > 0 })
				s.repeatWrites(2 * size)
				s.flush(A, B)
				resume()
				s.awaitReady(C)
				if copies := strings.Count(s.trace.String(), "refilling the store"); copies != 1 {
					s.t.Errorf("the store was copied %d times", copies)
				}
			})
		})
	}
}
