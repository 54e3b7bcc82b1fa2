package replica

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/archive"
	"kestrelgrid.example/sluice/internal/write"
)

// saveOldAndNew saves a sample that is due for the archive, and one that is not.
func (s *shard) saveOldAndNew() (old, recent point, values map[point]float64) {
	old, recent = point{"meter", daysAgo(5)}, point{"meter", daysAgo(1)}
	s.save(old.with(1), recent.with(2))
	return old, recent, map[point]float64{old: 1, recent: 2}
}

func (s *shard) awaitArchivedDays(days int) {
	s.t.Helper()
	if time.Sleep(time.Minute); s.archivedDays() != days {
		s.t.Fatalf("the replicas have archived %d days, not %d", s.archivedDays(), days)
	}
}

func (s *shard) held() ([]string, error) {
	return archive.Held(s.t.Context(), s.topology, s.process(s.topology.Tier(1)[0]))
}

func TestOnlyABackupThatWasReadBackAndIsHeldIsArchived(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		_, _, values := s.saveOldAndNew()
		s.publish(values, func(_ *catalog.Head, f *catalog.File) { f.ReadBack = false })
		s.awaitArchivedDays(0)
		s.publish(values, func(h *catalog.Head, _ *catalog.File) { h.Holders[0].ID = "a copy" })
		s.awaitArchivedDays(0)
		s.publish(values)
		s.awaitArchivedDays(3)
		s.expect(values, A, B, C)
	})
}

func TestADayWhoseBackupHasGoneBadStaysOnTheDisks(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		old, _, values := s.saveOldAndNew()
		encoded := new(chunk.Encoder).Append(nil, old.with(1).Samples)
		s.publish(map[point]float64{old: 1}, func(_ *catalog.Head, f *catalog.File) {
			content, _ := s.bucket.objects.Load(f.Name)
			content.([]byte)[bytes.Index(content.([]byte), encoded)] ^= 1
		})
		s.awaitArchivedDays(0)
		s.expect(values, A, B, C)
		s.publish(values)
		s.awaitArchivedDays(3)
	})
}

func TestAShardOfTheLastReleaseArchivesNothing(t *testing.T) {
	inShard(t, options{bucket: new(bucket), knows: version4}, func(s *shard) {
		_, _, values := s.saveOldAndNew()
		s.publish(values)
		s.awaitArchivedDays(0)
	})
}

func TestNothingIsReleasedWhileAReplicaIsAway(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		_, _, values := s.saveOldAndNew()
		s.publish(values)
		s.awaitArchivedDays(3)
		s.crash(C)
		second := s.publish(values)
		s.awaitArchivedDays(2)
		if lists, err := s.held(); err == nil {
			s.t.Errorf("the cluster claims to read only %v", lists)
		}
		s.start(C)
		s.awaitArchivedDays(3)
		if lists, err := s.held(); err != nil || !slices.Equal(lists, []string{second.Days[0].List}) {
			s.t.Errorf("the cluster reads %v, %v", lists, err)
		}
	})
}

// Between any two requests of an archiver, the next backup may be published, and remove what is not held.
func TestNoStubPointsToWhatWasNotHeld(t *testing.T) {
	long.Only(t)
	for _, moment := range []string{catalog.ManifestsFolder, catalog.DaysFolder, ".day"} {
		inShard(t, options{bucket: new(bucket)}, func(s *shard) {
			_, _, values := s.saveOldAndNew()
			resume := make(chan struct{})
			s.bucket.onRead.Store(new(func(key string) {
				if strings.Contains(key, moment) {
					<-resume
				}
			}))
			s.publish(values)
			s.awaitArchivedDays(0)
			s.publish(nil)
			lists, err := s.held()
			s.must(err)
			close(resume)
			s.awaitArchivedDays(3 * len(lists))
		})
	}
}

func TestAHungBucketFailsOnlyTheWritesThatNeedIt(t *testing.T) {
	long.Only(t)
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		old, recent, values := s.saveOldAndNew()
		s.publish(values)
		s.awaitArchivedDays(3)
		s.bucket.isHung.Store(true)
		term := s.status(s.leading()).Term
		var cold sync.WaitGroup
		for i := range int64(100) {
			cold.Go(func() {
				if _, err := s.writers[0].Write(s.t.Context(), []write.Series{old.with(1)}); err == nil || !strings.Contains(err.Error(), "the archive cannot be read") {
					s.t.Errorf("a write to an archived day gets %v", err)
				}
			})
			live, late := s.save(point{"meter", daysAgo(0) + i}.with(1)), s.save(recent.with(2))
			if max(live, late) > 100*time.Millisecond {
				s.t.Errorf("live write %d took %v, and a late one to a local day %v", i, live, late)
			}
			time.Sleep(200 * time.Millisecond)
		}
		if cold.Wait(); s.status(s.leading()).Term != term {
			s.t.Error("the leader has handed over")
		}
		s.bucket.isHung.Store(false)
		s.await("a conflict is found again", func() bool {
			result, err := s.writers[0].Write(s.t.Context(), []write.Series{old.with(7)})
			return err == nil && result.Refused == 1
		})
	})
}

func TestALeaderThatAloneCannotReadTheArchiveHandsOver(t *testing.T) {
	long.Only(t)
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		old, _, values := s.saveOldAndNew()
		s.publish(values)
		s.awaitArchivedDays(3)
		barred := s.leading()
		s.bucket.barred.Store(s.topology.Replicas(0)[barred].Name)
		for range 10 { // so the lead does not return either
			time.Sleep(45 * time.Second)
			if result, err := s.writers[0].Write(s.t.Context(), []write.Series{old.with(7)}); err != nil || result.Refused != 1 {
				s.t.Fatalf("a second value for an archived sample gets %+v, %v", result, err)
			}
		}
	})
}

func TestAttachingLeavesTheFirstValue(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		taken, free, recent := point{"taken", daysAgo(5)}, point{"free", daysAgo(5)}, point{"free", daysAgo(1)}
		days := s.publish(map[point]float64{taken: 1, free: 2, recent: 3}).Days
		s.save(taken.with(9))
		for i, want := range []catalog.Attached{{Added: 1, Left: 1}, {Added: 1}, {Present: 1, Left: 1}} {
			got, err := s.attachDay(days[i%2])
			if err != nil || got != want {
				s.t.Errorf("attachment %d gets %+v, %v", i, got, err)
			}
		}
		s.expect(map[point]float64{taken: 9, free: 2, recent: 3}, A, B, C)
		s.awaitArchivedDays(3) // the recent one has been fetched
	})
}

func TestALeaderThatCannotAttachHandsOver(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		day := s.publish(map[point]float64{{"meter", daysAgo(5)}: 1}).Days[0]
		leader, _, _ := s.leader()
		s.bucket.barred.Store(s.topology.Replicas(0)[leader].Name)
		time.Sleep(time.Minute)
		_, err := s.attachDay(day)
		s.must(err)
	})
}

func TestALeaderWhoseDiskHangsHoldsUpNoAttachment(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		day := s.publish(map[point]float64{{"meter", daysAgo(5)}: 1}).Days[0]
		leader, _, _ := s.leader()
		s.machines[leader].hang()
		resuming := time.AfterFunc(30*time.Second, s.machines[leader].resume)
		s.await("the day is attached", func() bool { _, err := s.attachDay(day); return err == nil })
		if !resuming.Stop() {
			s.t.Error("the attachment has waited for the disk")
		}
		s.machines[leader].resume()
	})
}
