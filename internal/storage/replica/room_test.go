package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/write"
)

var roomyLimits = limits{64 << 10, 1000, 1 << 20, 1 << 20, 1 << 20, 4 << 10}

// manySeries returns a write of some 20 KB.
func manySeries(name string) (batch []write.Series) {
	for i := range 1000 {
		batch = append(batch, point{fmt.Sprint(name, i), 5}.with(1))
	}
	return batch
}

func TestAFullDiskKeepsNoFenceUp(t *testing.T) {
	for _, who := range []string{"follower", "leader"} {
		t.Run(who, func(t *testing.T) {
			inShard(t, options{limits: roomyLimits}, func(s *shard) {
				s.save(x.with(1))
				leader, full, away := s.leader()
				s.crash(away)
				s.awaitFence(away)
				if who == "leader" {
					full = leader
				}
				s.machines[full].fill(true)
				for i := 0; ; i++ {
					if _, err := s.writers[0].Write(s.t.Context(), manySeries(fmt.Sprint("filler", i, "_"))); err != nil {
						break
					}
				}
				s.start(away)
				s.awaitReady(away)
				s.save(y.with(2))
				s.requireNoReseed(away)
			})
		})
	}
}

func TestARoundThatNoFollowerHasRoomForHoldsUpNoDeletion(t *testing.T) {
	inShard(t, options{limits: roomyLimits}, func(s *shard) {
		s.save(x.with(1), y.with(2))
		leader, second, third := s.leader()
		s.machines[second].fill(true)
		s.machines[third].fill(true)
		_, err := s.writers[0].Write(s.t.Context(), manySeries("imported"))
		if err == nil || !strings.Contains(err.Error(), "is full") {
			s.t.Errorf("the write ends with %v", err)
		}
		time.Sleep(time.Minute)
		if !s.live(second).session.Load().isFull() || !s.live(third).session.Load().isFull() {
			s.t.Error("a follower does not say that its disk is full")
		}
		if _, err := s.writers[0].Write(s.t.Context(), []write.Series{z.with(3)}); err == nil {
			s.t.Error("a sample has taken room that is held back")
		}
		s.machines[leader].fill(true)
		s.must(s.writers[0].Delete(s.t.Context(), deletion("x", 0, 5000)))
		s.expect(values{y: 2}, A, B, C)

		for _, m := range s.machines {
			m.fill(false)
		}
		s.save(manySeries("imported")...)
	})
}

func TestALeaderWithNoRoomForItsRefillHoldsUpNoDeletion(t *testing.T) {
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		s.save(x.with(1))
		want := s.fill("kept", 30) // so that no log holds x
		s.flush(A, B, C)
		leader, second, third := s.leader()
		s.machines[second].fill(true)
		s.machines[third].fill(true)
		filler := point{x.series, 0}
		s.await("full on both followers", func() bool {
			filler.time++
			_, _ = s.writers[0].Write(s.t.Context(), []write.Series{filler.with(0)}) // only to make them notice
			return s.live(second).session.Load().isFull() && s.live(third).session.Load().isFull()
		})
		time.Sleep(time.Minute)
		if s.leading() != leader {
			s.t.Fatal("the lead has moved to a full disk")
		}

		// The old store gives way to a copy, which then does not fit.
		session := s.live(leader).session.Load()
		s.must(session.store.Replace(""))
		session.Wake()
		s.machines[leader].fill(true)
		s.await("failing to refill", func() bool { return session.applier.Failure() != nil })
		s.must(s.writers[0].Delete(s.t.Context(), deletion("x", 0, 5000)))
		s.expect(want, second, third)
		if s.status(leader).Applied != 0 {
			s.t.Error("the refill has found room")
		}

		for _, m := range s.machines {
			m.fill(false)
		}
		s.awaitWhole(want, A, B, C)
	})
}

// A copy of a disk lacks the space that the log had allocated beyond its end.
func TestAReplicaWithNoRoomForAnEntryDoesNotCampaign(t *testing.T) {
	inShard(t, options{limits: roomyLimits, preferred: new(A)}, func(s *shard) {
		s.save(manySeries("large")...) // so that no padding follows it
		time.Sleep(time.Second)
		s.crash(A, B, C)
		s.restore(A, s.backup(A))
		s.machines[A].leaveFree(0)
		s.start(A, B, C)
		first := s.live(A).session.Load()
		time.Sleep(time.Minute)
		if first.Ctx.Err() != nil {
			s.t.Fatal(first.Ended())
		}
		s.save(y.with(2))

		s.machines[A].repair()
		s.await("led by the preferred replica", func() bool { return s.leading() == A })
	})
}

// sizedLimits are a real node's, made about 1,000 times smaller.
var sizedLimits = limits{64 << 10, 100_000, 64 << 10, 64 << 10, 16 << 10, 4 << 10}

// saveMergedDays saves so many days of 300 KB, and gives each time to become one segment.
func (s *shard) saveMergedDays(count int) {
	for day := range count {
		for batch := range slices.Chunk(newMeterDay(daysAgo(20-day), 100, 400), 5) {
			s.save(batch...)
		}
	}
	time.Sleep(time.Second)
	s.flush(A, B, C)
	time.Sleep(time.Hour)
}

// repeatWrites adds at least so many bytes to the logs, and next to none to the stores.
func (s *shard) repeatWrites(bytes int64) {
	s.t.Helper()
	const meters, readings = 2, 400
	batch := newMeterDay(daysAgo(0), meters, readings)
	for range bytes / (meters * readings * 7) {
		_, err := s.writers[0].Replace(s.t.Context(), batch)
		s.must(err)
	}
}

func (s *shard) storeOf(replica int) *store.Store { return s.live(replica).session.Load().store.Load() }

func (s *shard) freeBytes(replica int) int64 {
	usage, err := s.machines[replica].space.GetDiskUsage("")
	s.must(err)
	return int64(usage.AvailBytes)
}

func TestTheLogForAnAbsentPeerLeavesRoomForWritesAndMerges(t *testing.T) {
	long.Only(t)
	limits := sizedLimits
	limits.spareBytes, limits.unflushedBytes = 16<<10, 16<<10 // which a full node's day dwarfs too
	inShard(t, options{memory: 256 << 10, limits: limits}, func(s *shard) {
		const days = 8
		s.saveMergedDays(days)
		size := s.storeOf(A).Stats().DiskBytes
		s.stop(C)
		s.machines[A].leaveFree(size / days * 3 / 2)
		s.machines[B].leaveFree(size / days * 3 / 2)
		for range 10 {
			s.repeatWrites(size / 8)
			if free := s.freeBytes(A); free < size/days {
				s.t.Fatalf("%d bytes are free, and a day has %d", free, size/days)
			}
		}
		s.start(C)
		s.awaitReady(C)
	})
}

func TestTheLogForAnAbsentPeerLeavesRoomForWritesOnADiskTooTightForMerges(t *testing.T) {
	long.Only(t)
	limits := sizedLimits
	limits.spareBytes = 1 << 20
	inShard(t, options{limits: limits}, func(s *shard) {
		s.saveMergedDays(2)
		s.stop(C)
		s.machines[A].leaveFree(500 << 10)
		s.machines[B].leaveFree(500 << 10)
		s.repeatWrites(2 << 20)
	})
}

// repeatBytes is the least that a repeated write adds to a log: an entry without samples.
var repeatBytes = int64(wal.RecordBytes(raft.Entry{}))

// They leave the memtable empty, so the store has no reason of its own to flush. Replacements would give it one.
func TestRepeatedWritesFillNoDisk(t *testing.T) {
	long.Only(t)
	t.Parallel()
	limits := sizedLimits
	limits.unflushedBytes = 1 << 20
	inShard(t, options{limits: limits}, func(s *shard) {
		s.save(x.with(1))
		s.flush(A, B, C)
		for _, m := range s.machines {
			m.leaveFree(400 << 10)
		}
		for range 1 << 20 / repeatBytes {
			s.save(x.with(1))
		}
	})
}

// A snapshot does not bring the space that a store holds back for its manifest.
func TestARefilledStoreTakesNoRoomThatItHasPromisedToWrites(t *testing.T) {
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		s.fill("x", 30)
		s.repeatWrites(10 << 10)
		s.flush(A, B, C)
		s.wipe(C)
		s.start(C)
		s.awaitReady(C)
		promised := s.storeOf(C).SpareBytes()
		s.save(x.with(1))
		time.Sleep(time.Second) // until C has it too
		s.flush(C)
		if taken := promised - s.storeOf(C).SpareBytes(); taken > 20<<10 {
			s.t.Errorf("one sample has taken %d bytes", taken)
		}
	})
}

func TestAShortAbsenceCostsNoRefillOnADiskTooTightForMerges(t *testing.T) {
	long.Only(t)
	inShard(t, options{limits: sizedLimits}, func(s *shard) {
		s.saveMergedDays(2)
		s.stop(C)
		s.machines[A].leaveFree(450 << 10)
		s.machines[B].leaveFree(450 << 10)
		s.repeatWrites(40 << 10)
		s.flush(A, B)
		s.start(C)
		if s.awaitReady(C); s.count(wire.Snapshot) > 0 {
			s.t.Error("the replica was refilled")
		}
	})
}

// refillSlowly empties a disk, and makes its refill about as slow as it can be without losing its snapshot.
func (s *shard) refillSlowly(replica int) {
	s.wipe(replica)
	s.machines[replica].intercept(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, datadir.RefillDir) {
			time.Sleep(12 * time.Second)
		}
		return nil
	})
	s.start(replica)
	s.await("refilling", func() bool { return s.live(replica).session.Load().refiller.Progress() != nil })
}

func TestASlowRefillLeavesItsSourceMemory(t *testing.T) {
	long.Only(t)
	const memory, entryBytes = 64 << 10, 16
	inShard(t, options{memory: memory, limits: tinyLimits}, func(s *shard) {
		s.fill("x", 30)
		s.flush(A, B, C)
		s.refillSlowly(C)
		source := s.live(s.live(C).session.Load().refiller.Progress().Source).session.Load()
		s.fill("y", 1000)
		synctest.Wait()
		if entries := source.log.Len(); int64(entries*entryBytes) > logMemory(memory) || s.status(C).Voting {
			s.t.Errorf("the source keeps %d entries, and C says %+v", entries, s.status(C))
		}
		s.machines[C].intercept(nil)
		s.awaitReady(C)
	})
}

// A snapshot holds on to the log after it, and to the files that merges and deletions replace.
func TestASlowRefillLeavesItsSourceRoomForWrites(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, load := range map[string]func(s *shard, size int64){
		"the log grows": func(s *shard, size int64) { s.repeatWrites(size) },
		"an edit rewrites each day": func(s *shard, size int64) {
			for day := range 8 {
				firstReadings := deletion(".+", daysAgo(20-day), daysAgo(20-day)+1000)
				firstReadings.Selectors[0][0].Type = labels.MatchRegexp
				s.must(s.writers[0].Delete(s.t.Context(), firstReadings))
				time.Sleep(2 * greetEvery)
				if free := min(s.freeBytes(A), s.freeBytes(B)); free < size/3 {
					s.t.Fatalf("%d bytes are free, beside a store of %d", free, size)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{limits: sizedLimits}, func(s *shard) {
				s.saveMergedDays(8)
				size := s.storeOf(A).Stats().DiskBytes
				s.machines[A].leaveFree(size * 3 / 4)
				s.machines[B].leaveFree(size * 3 / 4)
				s.refillSlowly(C)
				load(s, size)
				if s.status(C).Voting {
					s.t.Fatal("the refill has ended too soon")
				}
				s.machines[C].intercept(nil)
				s.awaitReady(C)
			})
		})
	}
}

// A store that takes nothing lets the log be trimmed of nothing, and each entry has its place in memory.
func TestAStuckStoreKeepsItsLogWithinItsMemory(t *testing.T) {
	long.Only(t)
	const memory, entryBytes = 64 << 10, 16
	for _, alone := range []bool{false, true} {
		inShard(t, options{memory: memory, limits: limitsFor(memory)}, func(s *shard) {
			written := s.fill("x", 1)
			leader, stuck, third := s.leader()
			s.machines[stuck].failWrites("store/")
			if alone {
				s.crash(third)
			}
			for i := range 1000 {
				p := point{"y", int64(i)}
				if _, err := s.writers[0].Write(s.t.Context(), []write.Series{p.with(1)}); err == nil {
					written[p] = 1
				} else if alone && strings.Contains(err.Error(), s.machines[stuck].node.Name) {
					break
				} else {
					s.t.Fatal(err)
				}
			}
			synctest.Wait()
			if entries := ownLoop(s, stuck, func(r *session) int { return r.log.Len() }); int64(entries*entryBytes) > logMemory(memory)+entryBytes {
				s.t.Errorf("it keeps %d entries, and says %+v", entries, s.status(stuck))
			}
			s.machines[stuck].intercept(nil)
			s.save(x.with(1))
			written[x] = 1
			s.awaitReady(stuck)
			s.expect(written, leader, stuck)
		})
	}
}

// requireNoReseed is for rules that keep a shard going while the map is down, and whose lack a reseed would hide.
func (s *shard) requireNoReseed(replica int) {
	s.t.Helper()
	if s.live(replica).session.Load().view.Load().History.ID != 0 {
		s.t.Error("the shard has needed a reseed")
	}
}
