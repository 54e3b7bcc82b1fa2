package replica

import (
	"maps"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/catalog"
)

// removeFirstRun removes the lists and the day files that the first run has written, as --keep does.
func (s *shard) removeFirstRun() {
	for name := range s.bucket.objects.Range {
		if of, _ := catalog.RunOf(name.(string)); of == 1 {
			s.bucket.objects.Delete(name)
		}
	}
}

// requireReadsOnceReady fails if a replica says that it is ready, and cannot read some values.
func (s *shard) requireReadsOnceReady(replica int, want map[point]float64) {
	s.t.Helper()
	s.awaitEvery(time.Millisecond, "the replica is ready", s.live(replica).Ready)
	if shown := s.read(replica, 0); shown == nil || !maps.Equal(shown.values, want) {
		s.t.Fatalf("replica %d is ready, and shows %+v", replica, shown)
	}
}

// attachAndFetch attaches a recent day, which the replicas then fetch, and removes its files. No backup has it then.
func (s *shard) attachAndFetch() map[point]float64 {
	values := map[point]float64{{"a", daysAgo(1)}: 1, {"b", daysAgo(1)}: 2, {"c", daysAgo(1)}: 3, {"d", daysAgo(1)}: 4}
	for _, replica := range []int{A, B, C} { // their logs keep the attachment, as those of cbf88cf3 have
		running := s.live(replica).session.Load()
		running.Tell(func() { running.trimmer.lastRoll = time.Now().Add(24 * time.Hour) })
	}
	_, err := s.attachDay(s.publish(values).Days[0])
	s.must(err)
	s.awaitArchivedDays(0)
	s.publish(nil)
	s.removeFirstRun()
	return values
}

func TestEmptyDisksThatReplayAnAttachmentKeepItsDay(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		values := s.attachAndFetch()
		for _, replica := range []int{A, B, C} {
			s.crash(replica)
			s.wipe(replica)
			s.start(replica)
			s.requireReadsOnceReady(replica, values)
		}
	})
}

func TestHeirsReplayNoOldAttachment(t *testing.T) {
	long.Only(t)
	inShard(t, options{bucket: new(bucket), healAfter: 10 * time.Minute, growth: growth{1, 2}}, func(s *shard) {
		s.attachAndFetch()
		s.must(s.grow(2))
		s.awaitMoves("grown", func() bool { return s.areWhole(2) })
		for _, heir := range s.holders(1) {
			s.requireReadsOnceReady(heir, map[point]float64{{"a", daysAgo(1)}: 1, {"b", daysAgo(1)}: 2})
		}
	})
}

func TestAReplicaThatCannotTellWhetherItsStubDanglesIsNotReady(t *testing.T) {
	long.Only(t)
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		values := s.attachAndFetch()
		s.bucket.isHung.Store(true)
		s.crash(A)
		s.wipe(A)
		s.start(A)
		if s.awaitArchivedDays(1); s.live(A).Ready() {
			s.t.Error("it is ready with a stub that no peer has")
		}
		s.bucket.isHung.Store(false)
		s.requireReadsOnceReady(A, values)
	})
}

func TestAnAttachmentSoonLeavesTheLog(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		values := map[point]float64{{"meter", daysAgo(1)}: 1}
		_, err := s.attachDay(s.publish(values).Days[0])
		s.must(err)
		s.awaitArchivedDays(0)
		s.bucket.isHung.Store(true)
		s.crash(A)
		s.wipe(A)
		s.start(A)
		s.requireReadsOnceReady(A, values)
	})
}

func TestAnOldDiskMendsAStubWhoseFilesAreGone(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		first, second := point{"meter", daysAgo(5)}, point{"meter", daysAgo(5) + 10}
		s.save(first.with(1))
		s.save(second.with(2))
		s.publish(map[point]float64{first: 1, second: 2})
		s.awaitArchivedDays(3)
		old, late := s.backup(A), point{"meter", daysAgo(5) + 5}
		s.publish(map[point]float64{first: 1, second: 2})
		s.awaitArchivedDays(3)
		s.removeFirstRun()
		s.crash(A)
		s.saveWithRetries(late.with(3))
		s.restore(A, old)
		s.start(A)
		s.requireReadsOnceReady(A, map[point]float64{first: 1, second: 2, late: 3})
	})
}

func TestARestartNeedsNoBucket(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		_, _, values := s.saveOldAndNew()
		s.publish(values)
		s.awaitArchivedDays(3)
		s.bucket.isHung.Store(true)
		s.crash(A, B, C)
		s.start(A, B, C)
		s.awaitReady(A, B, C)
	})
}

func TestAnHeirInheritsStubsWithoutTheBucket(t *testing.T) {
	inShard(t, options{bucket: new(bucket), healAfter: 10 * time.Minute, growth: growth{1, 2}}, func(s *shard) {
		values := map[point]float64{{"a", daysAgo(5)}: 1, {"b", daysAgo(5)}: 2, {"c", daysAgo(5)}: 3, {"d", daysAgo(5)}: 4}
		for at, value := range values {
			s.save(at.with(value))
		}
		s.publish(values)
		s.awaitArchivedDays(3)
		running := s.live(A).session.Load() // its heir has to copy its store, while the others replay their logs
		running.Tell(func() { running.node.Trim(running.store.Load().Durable()) })
		s.bucket.isHung.Store(true)
		s.must(s.grow(2))
		s.awaitMoves("grown", func() bool { return s.shards() == 2 && s.areReady(s.holders(1)) })
		stubs := 0
		for _, heir := range s.holders(1) {
			stubs += len(s.live(heir).Archived().Sources)
		}
		if stubs != 1 {
			s.t.Errorf("%d heirs have a stub, and not just the one that copies its parent", stubs)
		}
	})
}

func TestAShardThatHasLostAnArchivedDaySaysSo(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		old, _, values := s.saveOldAndNew()
		s.publish(values)
		s.awaitArchivedDays(3)
		s.publish(nil)
		s.removeFirstRun()
		s.awaitArchivedDays(3)
		for _, replica := range []int{A, B, C} {
			if status := s.status(replica); status.Ready || !strings.Contains(status.Waiting, catalog.Date(old.time)) {
				s.t.Errorf("replica %d says %+v", replica, status)
			}
		}
		s.publish(values)
		for _, replica := range []int{A, B, C} {
			s.requireReadsOnceReady(replica, values)
		}
	})
}

func TestAStartLooksForManyDaysAtOnce(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		const days = 40
		values := make(map[point]float64)
		for ago := range days {
			p := point{"meter", daysAgo(5) - int64(ago)*day.Milliseconds()}
			s.save(p.with(1))
			values[p] = 1
		}
		s.publish(values)
		s.awaitArchivedDays(3 * days)
		s.publish(nil) // so that no list is the latest backup's
		s.crash(A)
		s.bucket.onRead.Store(new(func(string) { time.Sleep(time.Second / 4) }))
		began := time.Now()
		s.start(A)
		if s.awaitReady(A); time.Since(began) > 10*time.Second {
			s.t.Errorf("it is ready after %v", time.Since(began))
		}
	})
}
