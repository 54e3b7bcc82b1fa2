package replica

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/write"
)

// The schedules that need only the log are scripts in package raft. These need a clock, a disk or a store.

var x, y, z = point{"x", 1000}, point{"y", 1000}, point{"z", 1000}

type values = map[point]float64

// fill saves one sample in each of so many writes.
func (s *shard) fill(name string, count int) values {
	written := values{}
	for i := range count {
		p := point{name, int64(i)}
		s.save(p.with(float64(i)))
		written[p] = float64(i)
	}
	return written
}

func TestAWritePausesBrieflyWhenItsLeaderFails(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, fail := range map[string]func(s *shard, leader int){
		"killed":  func(s *shard, leader int) { s.crash(leader) },
		"frozen":  func(s *shard, leader int) { s.freeze(leader) },
		"cut off": func(s *shard, leader int) { s.isolate(leader) },
		"cut off from its peers": func(s *shard, leader int) {
			for _, m := range s.machines {
				s.cut(m.node, s.machines[leader].node)
			}
		},
		"cut off from the writer": func(s *shard, leader int) { s.cut(s.topology.Tier(1)[0], s.machines[leader].node) },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(20) {
				inShard(t, options{seed: seed, syncTime: 5 * time.Millisecond}, func(s *shard) {
					s.save(x.with(1))
					leader, second, third := s.leader()
					fail(s, leader)
					if pause := s.save(y.with(2)); pause > time.Second {
						s.t.Errorf("seed %d: the write took %v of simulated time", seed, pause)
					}
					s.expect(values{x: 1, y: 2}, second, third)
				})
			}
		})
	}
}

func TestAFollowerAloneDeposesNoLeader(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		leader, second, _ := s.leader()
		term := s.status(leader).Term
		// The leader's own calls get through, or it would hand over to the replica that reaches both.
		from, to := s.machines[second].node, s.machines[leader].node
		s.impose(false, func(r route) bool { return r.from == from && r.to == to && !r.isReply() })
		for range 600 {
			s.live(second).session.Load().pinger.checkLeader()
			time.Sleep(100 * time.Millisecond)
		}
		if s.leading() != leader || s.status(leader).Term != term {
			s.t.Errorf("from term %d, the shard has gone to\n%s", term, s.describe())
		}
	})
}

// All links get ever slower and more uneven, so that a few pings can make any of them look the worst.
func TestALeaderThatSlowsDownIsKept(t *testing.T) {
	long.Only(t)
	for seed := range uint64(20) {
		inShard(t, options{seed: seed}, func(s *shard) {
			leader, _, _ := s.leader()
			term := s.status(leader).Term
			for delay := 50 * time.Millisecond; delay < 700*time.Millisecond; delay += 10 * time.Millisecond {
				s.setMaxDelay(delay)
				s.fill(fmt.Sprint("x", delay.Milliseconds()), 5)
			}
			if elections := s.status(leader).Term - term; elections > 0 {
				s.t.Errorf("the shard has had %d elections", elections)
			}
		})
	}
}

func TestReadsNeverWaitForAnElection(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		leader, second, third := s.leader()
		s.crash(leader)
		began := time.Now()
		united := s.read(second, 0).values
		maps.Copy(united, s.read(third, 0).values)
		if united[x] != 1 || time.Since(began) > 0 {
			s.t.Errorf("the followers show %v after %v", united, time.Since(began))
		}
	})
}

// makeStoresRead logs an entry that no store applies without reading its files: a replacement in a new series.
func (s *shard) makeStoresRead(fresh write.Series) {
	s.t.Helper()
	_, err := s.writers[0].Replace(s.t.Context(), []write.Series{fresh})
	s.must(err)
}

func TestAReadWaitsForASlowStore(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		written := s.fill("x", 3)
		s.flush(A, B, C)
		leader, second, third := s.leader()
		s.crash(third)
		s.machines[second].faults.slow.Store(true)
		s.makeStoresRead(y.with(2))
		behind := point{"x", 3}
		s.save(behind.with(7))
		written[y], written[behind] = 2, 7
		if s.status(second).Applied >= s.status(leader).Applied {
			s.t.Fatal("the follower's store is not behind")
		}
		s.patience = time.Minute
		if shown := s.read(second, 0); shown == nil || !maps.Equal(shown.values, written) {
			s.t.Errorf("the follower shows %+v", shown)
		}
	})
}

func TestRestartsInGoodOrderFailNoWrite(t *testing.T) {
	long.Only(t)
	inShard(t, options{syncTime: 5 * time.Millisecond}, func(s *shard) {
		var writers sync.WaitGroup
		var stopped atomic.Bool
		writers.Go(func() {
			for i := 0; !stopped.Load(); i++ {
				began := time.Now()
				_, err := s.writers[0].Write(s.t.Context(), []write.Series{point{"x", int64(i)}.with(1)})
				if took := time.Since(began); err != nil || took > 200*time.Millisecond {
					s.t.Errorf("a write took %v: %v", took, err)
				}
			}
		})
		for round := range 9 {
			s.stop(round % 3)
			time.Sleep(time.Duration(round) * 500 * time.Millisecond) // later ones are fenced meanwhile
			s.start(round % 3)
			s.await("ready", func() bool { return s.status(round % 3).Ready })
		}
		stopped.Store(true)
		writers.Wait()
	})
}

// The leader's calls have no effect while a follower fetches a backlog by itself, so they become rare.
func TestAFollowerThatHasJustCaughtUpIsCalledAtOnceWhenTheOtherStops(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		leader, second, third := s.leader()
		time.Sleep(time.Second)
		ownLoop(s, leader, func(r *session) bool {
			c := &r.contacts[third]
			c.latest, c.pause, c.notBefore = request{raft.Append, r.view.Load().Term}, maxPause, time.Now().Add(maxPause)
			return true
		})
		s.crash(second)
		if took := s.save(point{"y", 1}.with(1)); took > 200*time.Millisecond {
			s.t.Errorf("a write took %v", took)
		}
	})
}

// Beside deletions, a write fails if the outcome of any of its attempts is unknown.
func TestRestartsInGoodOrderLeaveNoOutcomeUnknown(t *testing.T) {
	long.Only(t)
	t.Parallel()
	restartBesideDeletions(t, func(i int64) write.Series { return point{"x", i}.with(1) })
}

// The record of a conflict is a second entry, for which a leader that hands over takes no round.
func TestRestartsInGoodOrderFailNoWriteWithAConflict(t *testing.T) {
	long.Only(t)
	t.Parallel()
	restartBesideDeletions(t, func(i int64) write.Series { return x.with(float64(i)) })
}

func restartBesideDeletions(t *testing.T, next func(int64) write.Series) {
	for seed := range uint64(10) {
		inShard(t, options{seed: seed, syncTime: 5 * time.Millisecond}, func(s *shard) {
			var clients sync.WaitGroup
			var stopped atomic.Bool
			clients.Go(func() {
				for ; !stopped.Load(); time.Sleep(30 * time.Millisecond) {
					if err := s.writers[1].Delete(s.t.Context(), deletion("y", 0, 5000)); err != nil {
						s.t.Error(err)
					}
				}
			})
			clients.Go(func() {
				for i := int64(0); !stopped.Load(); i++ {
					if _, err := s.writers[0].Write(s.t.Context(), []write.Series{next(i)}); err != nil {
						s.t.Error(err)
					}
				}
			})
			for round := range 6 {
				s.stop(round % 3)
				s.start(round % 3)
				s.awaitReady(round % 3)
			}
			stopped.Store(true)
			clients.Wait()
		})
	}
}

// A server that sat idle through a restart still takes the former leader for the leader.
func TestARefusalByARecoveringReplicaLeavesNoOutcomeUnknown(t *testing.T) {
	inShard(t, options{syncTime: 5 * time.Millisecond}, func(s *shard) {
		s.save(x.with(1))
		leader, second, third := s.leader()
		s.stop(leader)
		s.must(s.writers[1].Delete(s.t.Context(), deletion("other", 0, 5000)))
		s.cut(s.machines[leader].node, s.machines[second].node) // so that it is still recovering
		s.cut(s.machines[leader].node, s.machines[third].node)
		s.start(leader)
		_, err := s.writers[0].Write(s.t.Context(), []write.Series{y.with(2)})
		s.must(err)
		s.expect(values{x: 1, y: 2}, second, third)
	})
}

func TestAStopInGoodOrderFirstFencesADeadPeer(t *testing.T) {
	long.Only(t)
	for dead := range 3 {
		for _, stopped := range []int{(dead + 1) % 3, (dead + 2) % 3} {
			inShard(t, options{}, func(s *shard) {
				s.save(x.with(1))
				s.isolate(dead) // nobody notices, since the shard is idle
				s.stop(stopped)
				s.wipe(stopped)
				s.start(stopped)
				s.awaitReady(stopped)
				s.save(y.with(2))
				s.expect(values{x: 1, y: 2}, stopped)
			})
		}
	}
}

func TestADeadPeerIsFencedWithinSeconds(t *testing.T) {
	for dead := range 3 {
		inShard(t, options{}, func(s *shard) {
			s.crash(dead)
			s.save(x.with(1))
			if took := s.awaitFence(dead); took > 3*time.Second {
				s.t.Errorf("the fence took %v", took)
			}
			s.start(dead)
			if took := s.awaitReady(dead); took > time.Second {
				s.t.Errorf("the lift took %v", took)
			}
		})
	}
}

// returnBehindACut has a fenced replica follow the leader again, which cannot reach the third replica to lift the fence.
func (s *shard) returnBehindACut() (leader, fenced, third int) {
	leader, fenced, third = s.leader()
	s.isolate(fenced)
	s.save(x.with(1))
	s.awaitFence(fenced)
	s.healAll()
	s.cut(s.machines[leader].node, s.machines[third].node)
	return leader, fenced, third
}

// The leader may recover from the third replica alone, unless the map has recorded a reseed.
func TestALeaderSavesNothingWithAFencedReplica(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.returnBehindACut()
		s.cutMap()
		if _, err := s.writers[0].Write(s.t.Context(), []write.Series{y.with(2)}); err == nil {
			s.t.Errorf("broken promise: a write is saved without the third replica:\n%s", s.describe())
		}
	})
}

func TestNobodyRecoversFromAFencedReplicaAlone(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		leader, fenced, third := s.returnBehindACut()
		s.await("told of its fence", func() bool { return s.status(fenced).Applied == s.status(leader).Applied })
		s.healAll()
		s.isolate(fenced)
		s.save(y.with(2))
		s.crash(leader, third)
		s.wipe(leader)
		s.healAll()
		s.start(leader)
		if time.Sleep(time.Minute); s.read(leader, 0) != nil {
			s.t.Errorf("broken promise: a replica has recovered without a saved write:\n%s", s.describe())
		}
		s.start(third)
		s.expect(values{x: 1, y: 2}, A, B, C)
	})
}

func TestAReplicaWhoseDiskHangsIsNotReadyAndIsFenced(t *testing.T) {
	for hung := range 3 {
		for _, idle := range []bool{false, true} {
			inShard(t, options{}, func(s *shard) {
				s.save(x.with(1))
				s.machines[hung].hang()
				if !idle {
					s.save(y.with(2))
				}
				s.awaitFence(hung)
				if status := s.status(hung); status.Ready || !strings.Contains(status.Waiting, "disk") {
					s.t.Errorf("the replica says %+v", status)
				}
				other := (hung + 1) % 3
				s.crash(other)
				s.start(other)
				s.awaitReady(other)
				s.save(y.with(2), z.with(3))
				s.machines[hung].resume()
				s.awaitReady(hung)
				s.expect(values{x: 1, y: 2, z: 3}, A, B, C)
			})
		}
	}
}

func TestAFullDiskStopsNeitherWritesNorRestarts(t *testing.T) {
	long.Only(t)
	for full := range 3 {
		inShard(t, options{limits: limits{64 << 10, 1000, 1 << 20, 1 << 20, 1 << 20, 4 << 10}}, func(s *shard) {
			s.machines[full].fill(true)
			written := s.fill("before", 200)
			if status := s.status(full); !strings.Contains(status.Waiting, "full") || s.leading() == full {
				s.t.Errorf("the replica says %+v", status)
			}
			other := (full + 1) % 3
			for _, restarted := range []int{full, other} {
				s.crash(restarted)
				s.start(restarted)
				time.Sleep(time.Second)
			}
			s.awaitReady(other)
			maps.Copy(written, s.fill("after", 10))
			s.machines[full].fill(false)
			s.awaitReady(full)
			s.expect(written, A, B, C)
		})
	}
}

func TestThreeFullDisksStillElectServeAndDelete(t *testing.T) {
	inShard(t, options{limits: limits{64 << 10, 1000, 1 << 20, 1 << 20, 1 << 20, 4 << 10}}, func(s *shard) {
		s.save(x.with(1))
		for _, m := range s.machines {
			m.fill(true)
		}
		written := values{}
		for i := int64(0); ; i++ {
			p := point{"filler", i}
			if _, err := s.writers[0].Write(s.t.Context(), []write.Series{p.with(1)}); err != nil {
				if !strings.Contains(err.Error(), "the disk of storage-0") {
					s.t.Errorf("the first write that fails does not name a full disk: %v", err)
				}
				break
			}
			written[p] = 1
		}
		leader, second, third := s.leader()
		s.crash(leader)
		s.must(s.writers[0].Delete(s.t.Context(), deletion("x", 0, 5000)))
		s.expect(written, second, third)
	})
}

func TestAnIdleShardOnlyGreets(t *testing.T) {
	long.Only(t)
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		time.Sleep(time.Minute)
		before, term := s.count(wire.Raft), s.status(A).Term
		time.Sleep(100 * greetEvery)
		if calls := s.count(wire.Raft) - before; calls > 3*101 || s.status(A).Term != term {
			s.t.Errorf("three pairs made %d calls in 100 rounds, and went from term %d to %d",
				calls, term, s.status(A).Term)
		}
	})
}

func TestWritesThatComeTogetherShareARound(t *testing.T) {
	inShard(t, options{syncTime: 50 * time.Millisecond}, func(s *shard) {
		s.save(x.with(1))
		leader, _, _ := s.leader()
		before := s.count(wire.Raft)
		var writers sync.WaitGroup
		for i := range 100 {
			writers.Go(func() {
				s.must(s.live(leader).session.Load().proposeOwn(s.t.Context(), 0, store.CutoffCommand(int64(i))))
			})
		}
		writers.Wait()
		if calls := s.count(wire.Raft) - before; calls > 10 {
			s.t.Errorf("100 commands took %d calls", calls)
		}
	})
}

func TestAnOverrideGivesUpAPeerThatIsGone(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		leader, second, third := s.leader()
		heal := s.cut(s.machines[leader].node, s.machines[second].node)
		s.save(x.with(1))
		s.crash(third)
		s.wipe(leader)
		heal()
		s.start(leader)
		s.await("blocked", func() bool { return s.status(leader).Blocked })
		s.mustOverride()
		s.awaitReady(leader)
		s.save(y.with(2))

		s.start(third)
		s.expect(values{y: 2}, A, B, C)
		if _, err := s.machines[third].disk.Stat("/data/overridden/log"); err != nil {
			s.t.Errorf("the disk that was given up is not kept: %v", err)
		}
	})
}
