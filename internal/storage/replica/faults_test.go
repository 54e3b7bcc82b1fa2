package replica

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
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
		s.cut(s.machines[leader].node, s.machines[second].node)
		time.Sleep(time.Minute)
		if s.leading() != leader || s.status(leader).Term != term {
			s.t.Errorf("from term %d, the shard has gone to\n%s", term, s.describe())
		}
	})
}

func TestALeaderThatSlowsDownIsKept(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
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

func TestAReadWaitsForASlowStore(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		written := s.fill("x", 3)
		s.flush(A, B, C)
		leader, second, third := s.leader()
		s.crash(third)
		s.machines[second].faults.slow.Store(true)
		between := point{"x", -1} // applying it reads the files
		s.save(between.with(7), point{"x", 1}.with(1))
		written[between] = 7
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

// Beside deletions, a write fails if the outcome of any of its attempts is unknown.
func TestRestartsInGoodOrderLeaveNoOutcomeUnknown(t *testing.T) {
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
					if _, err := s.writers[0].Write(s.t.Context(), []write.Series{point{"x", i}.with(1)}); err != nil {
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

// The third replica vouches that it has all that is saved, so the leader may recover from it alone.
func TestALeaderSavesNothingWithAFencedReplica(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.returnBehindACut()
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

func TestADeletedSampleDoesNotReturnWithAReplicaThatWasAway(t *testing.T) {
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		s.save(x.with(1))
		s.expect(values{x: 1}, C)
		s.flush(C)
		s.crash(C)
		s.must(s.writers[0].Delete(s.t.Context(), deletion("x", 0, 5000)))
		written := s.fill("later", 30)
		s.flush(A, B)
		s.start(C)
		s.await("readable", func() bool { return s.read(C, 0) != nil })
		if shown := s.read(C, 0).values; !maps.Equal(shown, written) || s.count(wire.Snapshot) == 0 {
			s.t.Errorf("after %d calls for a snapshot, the replica first shows %v", s.count(wire.Snapshot), shown)
		}
	})
}

func TestAReplicaThatMissedAnEditFetchesItForAReader(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		leader, second, third := s.leader()
		s.expect(values{x: 1}, third)
		s.cut(s.machines[leader].node, s.machines[third].node)
		s.must(s.writers[0].Delete(s.t.Context(), deletion("x", 0, 5000)))
		s.crash(leader)
		edit := s.read(second, 0).edit
		if stale := s.read(third, 0); stale.edit >= edit {
			s.t.Fatalf("the replica has not missed the edit: %+v", stale)
		}
		if shown := s.read(third, edit); shown == nil || shown.edit != edit || len(shown.values) > 0 {
			s.t.Errorf("asked for edit %d, the replica shows %+v", edit, shown)
		}
	})
}

func TestADeposedLeadersNewSeriesTakesNoNumber(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		leader, second, third := s.leader()
		heals := []func(){
			s.cut(s.machines[leader].node, s.machines[second].node),
			s.cut(s.machines[leader].node, s.machines[third].node),
			s.cut(s.topology.Tier(1)[0], s.machines[second].node), s.cut(s.topology.Tier(1)[0], s.machines[third].node),
		}
		if _, err := s.writers[0].Write(s.t.Context(), []write.Series{y.with(2)}); err == nil {
			s.t.Fatal("a leader saved a write alone")
		}
		time.Sleep(time.Minute)
		_, err := s.writers[1].Write(s.t.Context(), []write.Series{z.with(3)})
		s.must(err)
		for _, heal := range heals {
			heal()
		}
		s.save(point{"z", 2000}.with(4), point{"y", 2000}.with(5))
		s.expect(values{x: 1, z: 3, {"z", 2000}: 4, {"y", 2000}: 5}, A, B, C)
	})
}

func TestAWriteThatIsTriedAgainDoesNotUndoADeletion(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(point{"x", 9000}.with(9))
		leader, _, _ := s.leader()
		heal := s.impose(false, func(r route) bool { return r.to == s.topology.Tier(1)[0] })
		failed := make(chan error)
		go func() {
			_, err := s.writers[0].Write(s.t.Context(), []write.Series{x.with(1)})
			failed <- err
		}()
		s.expect(values{x: 1, {"x", 9000}: 9}, leader)
		s.must(s.writers[1].Delete(s.t.Context(), deletion("x", 0, 5000)))
		s.crash(leader)
		s.start(leader)
		heal()
		if err := <-failed; err == nil || !strings.Contains(err.Error(), "deletion") {
			s.t.Errorf("the write ended with %v", err)
		}
		s.expect(values{{"x", 9000}: 9}, A, B, C)
	})
}

// A refusal says that a sample is not saved. But its first copy was, and readers may have seen it.
func TestAWriteThatIsTriedAgainIsNotRefusedForItsOwnReplacement(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(point{"x", 9000}.with(9))
		leader, _, _ := s.leader()
		heal := s.impose(false, func(r route) bool { return r.to == s.topology.Tier(1)[0] })
		var writer sync.WaitGroup
		writer.Go(func() {
			if result, err := s.writers[0].Write(s.t.Context(), []write.Series{x.with(1)}); err == nil {
				s.t.Errorf("the write ended with %v", result)
			}
		})
		s.expect(values{x: 1, {"x", 9000}: 9}, leader)
		_, err := s.writers[1].Replace(s.t.Context(), []write.Series{x.with(2)})
		s.must(err)
		s.crash(leader)
		s.start(leader)
		heal()
		writer.Wait()
		s.expect(values{x: 2, {"x", 9000}: 9}, A, B, C)
	})
}

// No edit can have caused that refusal, so it is as true of a repeat as of a first attempt.
func TestAWriteThatIsTriedAgainIsRefusedForItsAgeBesideEdits(t *testing.T) {
	inShard(t, options{retention: kept}, func(s *shard) {
		recent, old := point{"x", daysAgo(0)}, point{"x", daysAgo(12)}
		s.save(recent.with(1))
		s.await("past the cutoff", func() bool { return s.status(s.leading()).Cutoff > old.time })
		leader, _, _ := s.leader()
		heal := s.impose(false, func(r route) bool { return r.to == s.topology.Tier(1)[0] })
		var writer sync.WaitGroup
		writer.Go(func() {
			if result, err := s.writers[0].Write(s.t.Context(), []write.Series{old.with(1)}); result.Expired != 1 {
				s.t.Errorf("the write ended with %v, %v", result, err)
			}
		})
		time.Sleep(100 * time.Millisecond)
		_, err := s.writers[1].Replace(s.t.Context(), []write.Series{recent.with(2)})
		s.must(err)
		s.crash(leader)
		s.start(leader)
		heal()
		writer.Wait()
	})
}

func TestAnIdleShardOnlyGreets(t *testing.T) {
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
		for i, want := range map[int]bool{second: false, leader: true} {
			if reply, err := s.live(i).override(s.topology.Tier(1)[0], wire.OverrideRequest{}); err != nil || reply.Taken != want {
				s.t.Fatalf("%c answers the override with %+v, %v", 'A'+i, reply, err)
			}
		}
		s.awaitReady(leader)
		s.save(y.with(2))

		s.start(third)
		s.expect(values{y: 2}, A, B, C)
		if _, err := s.machines[third].disk.Stat("/data/overridden/log"); err != nil {
			s.t.Errorf("the disk that was given up is not kept: %v", err)
		}
	})
}

func TestDamageOnEveryReplicaIsMended(t *testing.T) {
	for _, pattern := range []string{"store/*.samples", "store/*.table", "log/*.log", "log/state"} {
		t.Run(pattern, func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				written := values{}
				for round := range 3 {
					var batch []write.Series
					for i := range 1000 {
						p := point{fmt.Sprint("series", round*1000+i), daysAgo(round)}
						batch, written[p] = append(batch, p.with(float64(i)*1.37)), float64(i)*1.37
					}
					s.save(batch...)
				}
				s.expect(written, A, B, C)
				if strings.HasPrefix(pattern, storeDir) {
					s.flush(A, B, C)
				}
				for i := range s.machines {
					s.end(i, 100)
				}
				for i := range s.machines {
					paths := s.files(i, pattern)
					path := paths[i%len(paths)]
					s.damage(i, path, len(bytes.TrimRight(s.contents(i, path), "\x00"))*(1+3*i)/9, 1)
				}
				s.start(A, B, C)
				s.expect(written, A, B, C)
			})
		})
	}
}

func TestDamageInTheWayOfTheLogIsOvercomeAfterLaterEdits(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		written := s.fill("x", 100)
		s.flush(A, B, C)
		s.crash(C)
		s.damage(C, s.files(C, "store/*.samples")[0], 10, 1)
		s.save(point{"x", 50}.with(50), y.with(1)) // applying this reads the damaged file
		s.must(s.writers[0].Delete(s.t.Context(), deletion("y", 0, 5000)))
		s.start(C)
		if took := s.awaitReady(C); took > 5*time.Second {
			s.t.Errorf("the replica was ready after %v", took)
		}
		s.expect(written, C)
	})
}

func TestARefillKeepsTheLastSoundCopy(t *testing.T) {
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		written := s.fill("x", 1)
		s.flush(A, B, C)
		s.crash(B)
		maps.Copy(written, s.fill("y", 30))
		s.flush(A, C)
		s.crash(A)
		// C does not know of its damage yet, when B asks it for a snapshot.
		s.await("just checked", func() bool { return time.Since(*s.status(C).Checked) < 2*time.Second })
		for _, path := range s.files(C, "store/*.samples") {
			s.damage(C, path, 10, 1)
		}
		s.start(B)
		time.Sleep(time.Minute)
		if status := s.status(B); status.Voting || status.DamagedFiles > 0 || s.count(wire.Snapshot) == 0 {
			s.t.Errorf("beside only a damaged peer, the replica says %+v", status)
		}
		s.start(A)
		s.expect(written, A, B, C)
	})
}

func TestTheScrubMendsWhatNobodyReads(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		written := s.fill("x", 100)
		s.flush(A, B, C)
		path := s.files(B, "store/*.samples")[0]
		s.damage(B, path, 10, 1)
		damaged := time.Now()
		s.await("checked and mended", func() bool {
			status := s.status(B)
			return status.Checked.After(damaged) && status.DamagedFiles == 0 && s.live(B).damages.Load() > 0
		})
		s.crash(A, C)
		s.expect(written, B)
	})
}

func TestTheLogStaysShortWhileTheMemtableHasRoom(t *testing.T) {
	const unflushed, writes = 8 << 10, 2000
	roomy := limits{batchBytes: 64 << 10, entries: 10 * writes, unflushedBytes: unflushed, segmentBytes: 4 << 10}
	inShard(t, options{memory: 64 << 20, limits: roomy}, func(s *shard) {
		for at := range int64(writes) {
			s.save(point{"x", at}.with(1))
		}
		for i := range s.machines {
			if files := len(s.files(i, "log/*.log")); files == 0 || files > 2*unflushed/int(roomy.segmentBytes)+2 {
				s.t.Errorf("replica %d has %d files of log", i, files)
			}
		}
	})
}

func TestDeletedSamplesLeaveTheLog(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(point{"a_secret_name", 1000}.with(1), x.with(1))
		s.must(s.writers[0].Delete(s.t.Context(), deletion("a_secret_name", 0, 5000)))
		for i := range s.machines {
			s.await("erased", func() bool {
				return !slices.ContainsFunc(s.files(i, "log/*"), func(path string) bool {
					return bytes.Contains(s.contents(i, path), []byte("a_secret_name"))
				})
			})
		}
	})
}
