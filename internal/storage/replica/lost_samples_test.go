package replica

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/storage/replica/mend"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/write"
)

func TestTheLastGoodCopyMendsTheOthersThoughItHasMissedADeletion(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		want, day := values{}, newMeterDay(daysAgo(10), 20, 5)
		day.addTo(want)
		s.sealDay(day, A, B, C)
		time.Sleep(time.Hour)
		s.leaveCBehind(want)
		deleted := point{"meter0000", day[0].Times[2]}
		s.must(s.writers[0].Delete(s.t.Context(), deletion(deleted.series, deleted.time, deleted.time)))
		delete(want, deleted)
		time.Sleep(time.Hour)
		for _, i := range []int{A, B} {
			bySize := func(a, b string) int { return len(s.contents(i, a)) - len(s.contents(i, b)) }
			s.damage(i, slices.MaxFunc(s.files(i, "store/*.samples"), bySize), 10, 1)
		}
		s.await("lost by both", func() bool {
			return strings.Contains(s.status(A).UnsuppliedSeries, deleted.series) && s.status(B).Unmendable != ""
		})
		s.start(C)
		s.awaitWhole(want, A, B, C)
	})
}

func TestAWriteThatRepeatsLostSamplesFailsAlone(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		want, day := s.loseEverywhere()
		single := []write.Series{point{"meter0000", day[0].Times[3]}.with(1)}
		for _, repeat := range [][]write.Series{day, single} {
			if _, err := s.writers[0].Write(s.t.Context(), repeat); err == nil || !strings.Contains(err.Error(), "damaged") {
				s.t.Errorf("the repeat gets %v", err)
			}
		}
		s.save(day[1:]...)
		later := point{"meter0000", daysAgo(9)}
		s.save(later.with(1), y.with(2))
		maps.Copy(want, values{later: 1, y: 2})

		// The runbook's way out.
		s.must(s.writers[0].Delete(s.t.Context(), deletion("meter0000", daysAgo(10), daysAgo(9)-1)))
		s.save(day...)
		day.addTo(want)
		s.awaitWhole(want, A, B, C)
	})
}

func TestAWriteThatIsFirstToMeetLostSamplesFailsAlone(t *testing.T) {
	long.Only(t)
	inShard(t, options{}, func(s *shard) {
		s.repeatLostSamples()
		time.Sleep(10 * time.Minute)
		if _, err := s.writers[0].Write(s.t.Context(), []write.Series{y.with(1)}); err != nil {
			s.t.Errorf("another series cannot be written: %v", err)
		}
	})
}

// repeatLostSamples damages the first meter's chunk on all replicas, and sends it again before they know.
func (s *shard) repeatLostSamples() meterDay {
	day := newMeterDay(daysAgo(10), 20, 50)
	paths := s.sealDay(day, A, B, C)
	s.await("just checked", func() bool { return time.Since(*s.status(s.leading()).Checked) < 2*time.Second })
	for i, path := range paths {
		s.damage(i, path, 10, 1)
	}
	if _, err := s.writers[0].Write(s.t.Context(), day[:1]); err == nil {
		s.t.Fatal("a write was compared with samples that no replica can read")
	}
	return day
}

// Prometheus sends each sample as an item of its own. The store compares those of a series in one read.
func TestAWriteOnBothSidesOfLostSamplesStopsNoOther(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		const readings = 3 * chunk.MaxSamples
		day := newMeterDay(daysAgo(10), 1, readings)
		for i := range day[0].Times {
			day[0].Times[i] = daysAgo(10) + int64(i)
		}
		for i, path := range s.sealDay(day, A, B, C) {
			s.damage(i, path, len(s.contents(i, path))/2, 1)
		}
		s.awaitUnmendable()
		var ends []write.Series
		for _, i := range []int{chunk.MaxSamples - 1, readings - 1} {
			ends = append(ends, point{"meter0000", day[0].Times[i]}.with(day[0].Values[i]))
			s.save(ends[len(ends)-1])
		}
		if _, err := s.writers[0].Write(s.t.Context(), ends); err != nil && !strings.Contains(err.Error(), "repeats") {
			s.t.Errorf("the write gets %v", err)
		}
		s.save(y.with(1))
	})
}

// A sender repeats what has got 503, so the shard sees it again and again.
func TestARepeatOfLostSamplesHoldsUpNoOtherSender(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		_, day := s.loseEverywhere()
		began := time.Now()
		var senders sync.WaitGroup
		for i := range 40 {
			senders.Go(func() {
				repeats, sent := i%4 == 1, []write.Series{point{"live", int64(i)}.with(1)}
				if repeats {
					sent = day
				}
				if _, err := s.writers[0].Write(s.t.Context(), sent); repeats != (err != nil) {
					s.t.Errorf("sender %d gets %v", i, err)
				}
			})
		}
		senders.Wait()
		if took := time.Since(began); took > 2*time.Second {
			s.t.Errorf("the writes took %v", took)
		}
	})
}

// TestAnOverrideGivesUpOnlyTheSamplesThatNoReplicaHas has the other order, in which the repeat is in the log.
func TestAnOverrideAfterARefusedRepeatLetsItBeSaved(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		want, day := s.loseEverywhere()
		if _, err := s.writers[0].Write(s.t.Context(), day[:1]); err == nil {
			s.t.Fatal("a write was compared with samples that no replica can read")
		}
		s.mustOverride()
		s.awaitWhole(want, A, B, C)
		s.save(day[0], y.with(1))
		day[:1].addTo(want)
		want[y] = 1
		s.awaitWhole(want, A, B, C)
	})
}

// A quota refuses writes, though the disk tells of room. So only the mend shows that it is full.
func TestALeaderWithNoRoomToMendLeavesRepeatsToAFollower(t *testing.T) {
	long.Only(t)
	inShard(t, options{preferred: new(A)}, func(s *shard) {
		day := newMeterDay(daysAgo(10), 20, 50)
		paths := s.sealDay(day, A, B, C)
		s.await("led by A", func() bool { return s.leading() == A })
		s.damage(A, paths[A], 10, 1)
		s.machines[A].fill(true)
		s.await("left damaged", func() bool { return s.status(A).Unmendable != "" })
		time.Sleep(time.Second)
		term := s.status(B).Term
		if time.Sleep(10 * time.Minute); s.leading() == A || s.status(B).Term != term {
			s.t.Errorf("%s leads, and the term has gone from %d to %d", letter(s.leading()), term, s.status(B).Term)
		}
		s.save(day...)
	})
}

// The failure is set by hand: with a dead disk, it stands for under a second before the leader gives way.
func TestALeaderWhoseDiskFailsBlamesNoPeer(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		day := newMeterDay(daysAgo(10), 20, 50)
		paths, leader := s.sealDay(day, A, B, C), s.leading()
		end := s.impose(false, func(r route) bool { return r.method == wire.Supply })
		s.damage(leader, paths[leader], 10, 1)
		s.await("found", func() bool { return s.status(leader).Unmendable != "" })
		end()
		s.live(leader).session.Load().mender.Fail(syscall.EIO)
		if _, err := s.writers[0].Write(s.t.Context(), day[:1]); err != nil {
			s.t.Errorf("beside two sound peers, the write gets %v", err)
		}
	})
}

func TestAnOverrideOfDamageAsksForManySeriesAtOnce(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		const meters = 400
		for i, path := range s.sealDay(newMeterDay(daysAgo(10), meters, 50), A, B, C) {
			s.damage(i, path, 10, len(s.contents(i, path))/2)
		}
		s.awaitUnmendable()
		var calls atomic.Int64
		s.impose(false, func(r route) bool {
			if r.method == wire.Supply {
				calls.Add(1)
			}
			return false
		})
		s.mustOverride()
		s.await("mended", func() bool { return s.status(A).DamagedFiles == 0 })
		if calls.Load() > meters/10 {
			s.t.Errorf("it takes %d calls to give up some of %d series", calls.Load(), meters)
		}
	})
}

// awaitSeed returns the replica that says that it is giving up samples.
func (s *shard) awaitSeed() (seed int) {
	s.t.Helper()
	s.await("giving up samples", func() bool {
		seed = slices.IndexFunc([]int{A, B, C}, func(i int) bool { return strings.Contains(s.status(i).Waiting, "giving up") })
		return seed >= 0
	})
	return seed
}

func TestAReplicaSaysThatItIsGivingUpSamples(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.loseEverywhere()
		s.impose(true, func(r route) bool { return r.method == wire.Supply })
		s.mustOverride()
		time.Sleep(mend.SupplyTimeout / 2)
		seed := s.awaitSeed()
		if s.override() {
			s.t.Fatal("a second override is taken")
		}
		for _, i := range raft.Peers(seed) {
			if status := s.status(i); status.Blocked || !strings.Contains(status.Waiting, s.machines[seed].node.Name) {
				s.t.Errorf("%s says %q", letter(i), status.Waiting)
			}
		}
		s.await("said that the attempt has failed", func() bool { return strings.Contains(s.status(seed).Waiting, "has failed") })
	})
}

func TestASeedThatLosesItsLogIsNotWaitedFor(t *testing.T) {
	reseed := raft.Reseed{History: raft.History{ID: logid.NewHistoryID(1)}, Seed: 2, Roster: raft.Roster{Term: 3, Index: 4}, Salvages: true}
	for isLost, want := range map[bool]int{false: B, true: raft.None} {
		state := raft.NewState(false)
		state.History = reseed.History
		node := raft.New(raft.Config{Self: A, Node: 1, Founders: [...]raft.NodeID{1, 2, 3}, Incarnation: 1, State: state})
		seed := raft.Status{Node: 2, History: reseed.History, Last: reseed.Roster.Position(), Vouches: raft.None, Lost: isLost}
		node.Step(raft.Message{Header: raft.Header{From: B, Status: seed}})
		if got := (&salvager{self: A, node: node}).awaitedSeed(&view{Status: node.Status(), reseed: reseed}); got != want {
			t.Errorf("beside a seed that is lost (%t), the replica waits for %d", isLost, got)
		}
	}
}
