package replica

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/write"
)

// minutely returns count series with a sample a minute, from one minute up to another.
func minutely(count int, from, to int64) []write.Series {
	batch := make([]write.Series, count)
	for i := range batch {
		batch[i].Key = point{series: fmt.Sprintf("s%04d", i)}.key()
		for minute := from; minute < to; minute++ {
			batch[i].Append(minute*digest.Minute, float64(series.Mix(uint64(minute<<16)+uint64(i))%1000))
		}
	}
	return batch
}

func (s *shard) requireEqual(samples int) {
	s.t.Helper()
	if a, b, c := s.holdings(A), s.holdings(B), s.holdings(C); len(a) != samples || !maps.Equal(a, b) || !maps.Equal(a, c) {
		s.t.Fatalf("the replicas hold %d, %d and %d samples; want the same %d", len(a), len(b), len(c), samples)
	}
}

func (s *shard) fetched(replica int) int64 {
	return s.machines[replica].replica.progress.Fetched.Load()
}

func TestCatchUpCostsWhatDiffers(t *testing.T) {
	const count, minutes = 200, 1500
	inShard(t, options{storeBytes: 1 << 20, pageBytes: 16 << 10}, func(s *shard) {
		s.save(minutely(count, 0, minutes)...)
		restart := func(meanwhile func()) int64 {
			s.crash(A)
			meanwhile()
			s.start(A)
			s.awaitVoting(A)
			return s.fetched(A)
		}
		all := restart(func() { s.wipe(A) })
		if none := restart(func() {}); none != 0 {
			t.Errorf("a current disk fetched %d bytes", none)
		}
		if minute := restart(func() { s.save(minutely(count, minutes, minutes+1)...) }); minute > all/20 {
			t.Errorf("a missed minute cost %d bytes, and everything %d", minute, all)
		}
		if one := restart(func() {
			for minute := int64(0); minute < 1400; minute += 100 {
				s.save(point{"s0007", minute*digest.Minute + 1}.with(1))
			}
		}); one > all/20 {
			t.Errorf("one series' samples all over a day cost %d bytes, and everything %d", one, all)
		}
		s.requireEqual(count*(minutes+1) + 14)
	})
}

func TestCatchUpFindsAFewSeriesAmongMoreThanOnePageWalks(t *testing.T) {
	if testing.Short() {
		t.Skip("slow with the race detector")
	}
	const count = 60_000
	inShard(t, options{storeBytes: 64 << 20, ledgerBytes: 256 << 20}, func(s *shard) {
		s.save(minutely(count, 0, 1)...)
		s.crash(A)
		s.save(point{"s0000", 1}.with(1), point{"s9999", 1}.with(1), point{"s9999b", 1}.with(1)) // first and last by key
		s.start(A)
		s.awaitVoting(A)
		if fetched := s.fetched(A); fetched > 10<<10 {
			t.Errorf("three samples cost %d bytes", fetched)
		}
		s.requireEqual(count + 3)
	})
}

// Series with more samples a day than a chunk holds are cut differently once one is missing.
func TestCatchUpMergesPiecesThatAreCutDifferently(t *testing.T) {
	inShard(t, options{storeBytes: 1 << 20, pageBytes: 4 << 10}, func(s *shard) {
		const samples = 5 * chunk.MaxSamples
		random := rand.New(rand.NewPCG(1, 1))
		var parts [3]write.Series
		for i := range samples {
			for lacking, j := random.IntN(3), 0; j < 3; j++ {
				if parts[j].Key = x.key(); j != lacking {
					parts[j].Append(int64(i)*100, float64(i))
				}
			}
		}
		for i, part := range parts {
			s.plant(part, i)
		}
		s.crash(B, C)
		s.wipe(A)
		s.start(A, B, C)
		s.awaitVoting(A, B, C)
		s.requireEqual(samples)
	})
}

func TestCatchUpCoversMoreDaysThanOneAnswerLists(t *testing.T) {
	inShard(t, options{storeBytes: 4 << 20}, func(s *shard) {
		daily := write.Series{Key: x.key()}
		for day := range int64(wire.MaxCells + 10) {
			daily.Append((day-5)*digest.Day, 1)
		}
		s.save(daily)
		s.wipe(C)
		s.start(C)
		s.awaitVoting(C)
		s.requireEqual(daily.Len())
	})
}

func TestCatchUpSaysHowFarItIsAndAnswersNothing(t *testing.T) {
	inShard(t, options{storeBytes: 1 << 20}, func(s *shard) {
		s.save(minutely(10, 0, 120)...)
		s.wipe(A)
		release := s.catch(true, wire.Read, B)
		s.start(A)
		time.Sleep(time.Second)
		if status := s.status(A); status.Ready || status.Blocked || status.Waiting != "copying from storage-0-b and storage-0-c: 0 of about 1,200 samples" {
			t.Errorf("A is %+v", status)
		}
		if _, err := readAll(s.machines[A].replica, 0); !fault.Is(err, fault.Unavailable) {
			t.Errorf("a scan during catch-up: %v", err)
		}
		s.save(y.with(1))
		release()
		s.awaitVoting(A)
	})
}

// countExchanges counts greetings from now on, and two that cross on their way as one.
func (s *shard) countExchanges() *atomic.Int64 {
	var count atomic.Int64
	arrived := map[route]time.Time{}
	s.impose(false, func(r route) bool {
		if r.method == wire.Hello {
			if arrived[r] = time.Now(); time.Since(arrived[route{r.to, r.from, r.method}]) > s.maxDelay {
				count.Add(1)
			}
		}
		return false
	})
	return &count
}

func TestRepairIsHeldOffAndLeavesEqualReplicasAlone(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.plant(x.with(1), A, B)
		time.Sleep(time.Hour)
		s.expect(x, vote(1), vote(1), nothing)
	})
	inShard(t, options{repair: DefaultRepairInterval}, func(s *shard) {
		s.plant(x.with(1), A, B)
		time.Sleep(4 * DefaultRepairInterval)
		s.expect(x, vote(1), vote(1), vote(1))
		hellos, others := s.count(wire.Hello), s.count(wire.Digests)+s.count(wire.Read)
		exchanges := s.countExchanges()
		time.Sleep(100 * heartbeat)
		// A pair that has exchanged greetings rests for a heartbeat, and for less than two.
		if n := exchanges.Load(); n > 3*101 || n < 3*50 {
			t.Errorf("in 100 idle rounds, three pairs had %d exchanges", n)
		}
		if hellos, others = s.count(wire.Hello)-hellos, s.count(wire.Digests)+s.count(wire.Read)-others; hellos > 400 || others > 0 {
			t.Errorf("in 100 idle rounds, three pairs exchanged %d greetings and %d other calls", hellos, others)
		}
	})
}

func TestRollingRestartFailsNoWrite(t *testing.T) {
	inShard(t, options{seed: 7}, func(s *shard) {
		s.setMaxDelay(20 * time.Millisecond)
		stop, written := make(chan struct{}), make(chan int64)
		go func() {
			for n := int64(0); ; n++ {
				select {
				case <-stop:
					written <- n
					return
				default:
				}
				if _, err := s.writers[0].Write(s.t.Context(), []write.Series{point{"x", n}.with(1)}); err != nil {
					t.Errorf("write %d: %v", n, err)
				}
			}
		}()
		for i := range 30 {
			s.crash(i % 3)
			time.Sleep(15 * time.Millisecond)
			s.start(i % 3)
			s.awaitVoting(i % 3)
		}
		close(stop)
		n := <-written
		s.crash(A, B, C)
		s.start(A, B, C)
		s.awaitVoting(A, B, C)
		s.requireEqual(int(n))
	})
}

// damageLargestFile flips a bit in the middle of a replica's largest file.
func (s *shard) damageLargestFile(replica int) {
	disk := s.machines[replica].disk
	names, err := disk.List("/data/" + storeDir)
	s.must(err)
	var path string
	var size int64
	for _, name := range names {
		info, err := disk.Stat("/data/" + storeDir + "/" + name)
		if s.must(err); info.Size() > size {
			path, size = "/data/"+storeDir+"/"+name, info.Size()
		}
	}
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	s.must(err)
	var b [1]byte
	_, err = file.ReadAt(b[:], size/2)
	s.must(err)
	b[0] ^= 4
	_, err = file.WriteAt(b[:], size/2)
	s.must(errors.Join(err, file.Sync(), file.Close()))
}

func TestCorruptionFailsScansAndIsRepaired(t *testing.T) {
	inShard(t, options{storeBytes: 64 << 10}, func(s *shard) {
		s.save(minutely(100, 0, 1440)...)
		a := s.machines[A].replica
		bystander, err := a.Scan(stream.Request{End: series.MaxTime}, selector.Filter{{}})
		s.must(err)
		defer bystander.Close()
		s.damageLargestFile(A)
		release := s.catch(true, wire.Hello, B)
		if _, err := readAll(a, 0); !fault.Is(err, fault.Unavailable) {
			t.Fatalf("a scan of a damaged disk: %v", err)
		}
		if _, err := bystander.Next(); !fault.Is(err, fault.Unavailable) || a.Ready() {
			t.Errorf("after damage was found: ready %t, and a running scan gives %v", a.Ready(), err)
		}
		s.save(y.with(1))
		if _, err := s.machines[A].disk.Stat("/data/" + damagedDir); err != nil {
			t.Errorf("the damaged store was not kept while a peer was away: %v", err)
		}
		release()
		s.awaitVoting(A)
		s.requireEqual(100*1440 + 1)
		if _, err := s.machines[A].disk.Stat("/data/" + damagedDir); err == nil {
			t.Error("the damaged store was never deleted")
		}
	})
}

// The peer finds its damage while it serves the copy. That makes two bad disks.
func TestCatchUpFromADamagedPeerDoesNotEndShort(t *testing.T) {
	inShard(t, options{storeBytes: 64 << 10}, func(s *shard) {
		s.save(minutely(100, 0, 1440)...)
		s.damageLargestFile(B)
		s.wipe(A)
		s.start(A)
		s.requireBlocked(A, "storage-0-a and storage-0-b have empty or old disks")
		s.overrideA()
		s.awaitVoting(A, B)
		s.requireEqual(100 * 1440)
	})
}

// B's damage comes to light only when A refills from it. What A set aside may
// then be the only other copy.
func TestADamagedStoreIsKeptUntilItIsReplaced(t *testing.T) {
	inShard(t, options{storeBytes: 64 << 10}, func(s *shard) {
		s.save(minutely(100, 0, 1440)...)
		s.damageLargestFile(A)
		s.damageLargestFile(B)
		if _, err := readAll(s.machines[A].replica, 0); err == nil {
			t.Fatal("a scan of a damaged disk succeeded")
		}
		s.requireBlocked(A, "empty or old disks")
		for _, i := range []int{A, B} {
			if _, err := s.machines[i].disk.Stat("/data/" + damagedDir); err != nil {
				t.Errorf("%c: %v", 'A'+i, err)
			}
		}
	})
}

func TestADamagedStoreMakesRoomForTheRefill(t *testing.T) {
	inShard(t, options{storeBytes: 64 << 10}, func(s *shard) {
		s.save(minutely(100, 0, 1440)...)
		s.damageLargestFile(A)
		release := s.catch(true, wire.Digests, B)
		if _, err := readAll(s.machines[A].replica, 0); err == nil {
			t.Fatal("a scan of a damaged disk succeeded")
		}
		time.Sleep(time.Second)
		s.machines[A].full.Store(true)
		release()
		s.await("deleted", func() bool {
			_, err := s.machines[A].disk.Stat("/data/" + damagedDir)
			return err != nil
		})
		s.machines[A].full.Store(false)
		s.awaitVoting(A)
		s.requireEqual(100 * 1440)
	})
}

func TestARestartWaitsForAPeerWhoseDiskIsFull(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		s.machines[A].full.Store(true)
		s.crash(B)
		s.start(B)
		time.Sleep(time.Minute)
		if status := s.status(B); status.Voting || !strings.Contains(status.Waiting, "storage-0-a") || !strings.Contains(status.Waiting, "full") {
			t.Errorf("B is %+v", status)
		}
		s.machines[A].full.Store(false)
		s.awaitVoting(A, B, C)
		s.requireEqual(1)
	})
}

func TestAFullDiskRefusesWritesAndGoesOnReading(t *testing.T) {
	inShard(t, options{repair: time.Second, storeBytes: 1 << 20}, func(s *shard) {
		s.save(x.with(1))
		s.machines[A].full.Store(true)
		s.save(y.with(1))
		if status := s.status(A); !status.Ready || !strings.Contains(status.Waiting, "full") {
			t.Errorf("A is %+v", status)
		}
		s.expect(x, vote(1), vote(1), vote(1))

		s.machines[B].full.Store(true)
		if _, err := s.writers[0].Write(s.t.Context(), []write.Series{z.with(1)}); err == nil || !strings.Contains(err.Error(), "full") {
			t.Errorf("a write to two full disks: %v", err)
		}
		s.machines[A].full.Store(false)
		s.machines[B].full.Store(false)
		s.save(z.with(1))
		time.Sleep(time.Minute)
		s.crash(A, B, C)
		s.start(A, B, C)
		s.awaitVoting(A, B, C)
		s.requireEqual(3)
	})
}

func TestRetentionIsNeverSilent(t *testing.T) {
	inShard(t, options{retention: 24 * time.Hour, repair: time.Minute}, func(s *shard) {
		early := point{"x", chunk.WindowStart(time.Now().UnixMilli()) - 1} // simulated time begins at a midnight
		s.save(early.with(1))
		old := s.backup(A)
		time.Sleep(24*time.Hour + time.Minute)
		late := point{"x", time.Now().UnixMilli()}
		s.save(late.with(1))
		if result, err := s.writers[0].Write(s.t.Context(), []write.Series{early.with(1)}); err != nil || !strings.Contains(result.String(), "retention") {
			t.Errorf("a write beyond retention: %v, %v", result, err)
		}
		for _, disk := range []*vfs.MemFS{old, vfs.NewCrashableMem()} {
			s.restore(A, disk)
			s.start(A)
			s.awaitVoting(A)
			if held, err := readAll(s.machines[A].replica, early.time); !fault.Is(err, fault.BadRequest) {
				t.Errorf("a scan beyond retention gave %v, %v", held, err)
			}
			s.requireEqual(1)
		}
	})
}

// B's clock is ahead, and it deletes a day between its greeting and the copy. If A
// took that for an empty day, A and C would show it without the saved sample.
func TestADayThatExpiresDuringCatchUpIsNotTakenForEmpty(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.plant(x.with(1), A, B)
		s.wipe(A)
		release := s.catch(true, wire.Digests, B)
		s.start(A)
		time.Sleep(time.Second)
		s.must(s.machines[B].replica.standing.Load().disk.Expire(digest.Day))
		release()
		s.awaitVoting(A)
		if held, err := readAll(s.machines[A].replica, 0); !fault.Is(err, fault.BadRequest) {
			t.Errorf("a scan of the deleted day gave %v, %v", held, err)
		}
	})
}

func TestCatchUpReachesBothEndsOfTime(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(point{"x", series.MinTime}.with(1), point{"x", -1}.with(2), point{"x", series.MaxTime}.with(3))
		s.wipe(A)
		s.start(A)
		s.awaitVoting(A)
		s.requireEqual(3)
	})
}

func TestADiskOfAnotherReplicaIsRefused(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.crash(A)
		node := s.machines[A].node
		_, err := Open(Config{Topology: s.topology, Self: node, Network: s.newEndpoint(node), Ledger: s.newLedger(), Log: s.log, StoreBytes: 1 << 20, fs: s.backup(B)})
		if !errors.Is(err, store.ErrWrongDisk) {
			t.Errorf("got %v", err)
		}
		if err := format(s.backup(A), s.topology, node, false); err == nil {
			t.Error("a disk in use was formatted anew")
		}
	})
}

func FuzzMeta(f *testing.F) {
	f.Add([]byte(`{"format":1,"view":[4294967296,3,0],"own":[0,4294967296],"covers":3}`))
	f.Add([]byte(`{"format":2}`))
	f.Add([]byte(`{"format":1,"own":[]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		state, err := parseMeta(encoded)
		if err != nil {
			return
		}
		state = state.Learn(A, state).Begin(A, 1)
		if again, err := parseMeta(encodeMeta(state)); err != nil || again.View != state.View {
			t.Fatalf("%+v came back as %+v, %v", state, again, err)
		}
	})
}
