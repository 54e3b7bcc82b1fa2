package replica

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/write"
)

// A sender writes at a fixed rate, and counts each wait from when its write was due.
type sender struct {
	worst   atomic.Int64
	stopped atomic.Bool
	writes  sync.WaitGroup
}

func (s *shard) startSender() *sender {
	sender := new(sender)
	sender.writes.Go(func() {
		for i := int64(0); !sender.stopped.Load(); i++ {
			sender.writes.Go(func() {
				began := time.Now()
				if _, err := s.writers[0].Write(s.t.Context(), []write.Series{point{"sent", i}.with(1)}); err != nil {
					s.t.Errorf("a write has failed: %v", err)
				}
				for took := int64(time.Since(began)); ; {
					if worst := sender.worst.Load(); took <= worst || sender.worst.CompareAndSwap(worst, took) {
						return
					}
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
	})
	return sender
}

// worstIn returns the longest wait that ends in the next d.
func (s *sender) worstIn(d time.Duration) time.Duration {
	s.worst.Store(0)
	time.Sleep(d)
	return time.Duration(s.worst.Load())
}

func (s *sender) stop() {
	s.stopped.Store(true)
	s.writes.Wait()
}

func TestTheLeadLeavesASlowReplicaAndReturns(t *testing.T) {
	long.Only(t)
	t.Parallel()
	slowSyncs := func(d time.Duration) func(*shard, bool) {
		return func(s *shard, on bool) { s.machines[B].faults.slowSync.Store(map[bool]int64{true: int64(d)}[on]) }
	}
	for _, test := range []struct {
		name, says string
		slow       func(s *shard, on bool)
	}{
		{"syncs of 90 ms", "syncing", slowSyncs(90 * time.Millisecond)},
		{"syncs of 1.2 s", "syncing", slowSyncs(1200 * time.Millisecond)},
		{"a slow link", "talking", func(s *shard, on bool) {
			s.setDistance(s.machines[B].node, map[bool]time.Duration{true: 100 * time.Millisecond}[on])
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			for seed := range uint64(3) {
				inShard(t, options{seed: seed, syncTime: 5 * time.Millisecond, preferred: new(B)}, func(s *shard) {
					sender := s.startSender()
					defer sender.stop()
					s.await("led by B", func() bool { return s.leading() == B })
					time.Sleep(10 * time.Second)

					test.slow(s, true)
					if worst := sender.worstIn(15 * time.Second); worst > 3*time.Second {
						s.t.Errorf("a write has waited %v", worst)
					}
					if worst := sender.worstIn(30 * time.Second); worst > 50*time.Millisecond {
						s.t.Errorf("writes still wait up to %v", worst)
					}
					if status := s.status(B); s.leading() == B || !strings.Contains(status.Waiting, test.says) {
						s.t.Errorf("the slow replica says %+v", status)
					}

					test.slow(s, false)
					if worst := sender.worstIn(time.Minute); worst > 100*time.Millisecond || s.leading() != B {
						s.t.Errorf("a minute later, %s leads, and a write has waited %v", letter(s.leading()), worst)
					}
					if status := s.status(B); status.Waiting != "" {
						s.t.Errorf("the replica still says %+v", status)
					}
				})
			}
		})
	}
}

func TestTheLeadReturnsToAMachineThatWasDown(t *testing.T) {
	long.Only(t)
	inShard(t, options{preferred: new(B)}, func(s *shard) {
		s.crash(B)
		s.save(x.with(1))
		time.Sleep(time.Hour)
		s.start(B)
		if took := s.await("led by B", func() bool { return s.leading() == B }); took > time.Minute {
			s.t.Errorf("that took %v", took)
		}
	})
}

func TestOverloadAloneMovesNoLeader(t *testing.T) {
	long.Only(t)
	for seed := range uint64(5) {
		inShard(t, options{seed: seed, syncTime: 500 * time.Millisecond}, func(s *shard) {
			s.setMaxDelay(100 * time.Millisecond)
			sender := s.startSender()
			defer sender.stop()
			s.await("past the first election", func() bool {
				leader := s.status(A).Leader
				return leader != "" && s.status(B).Leader == leader && s.status(C).Leader == leader
			})
			leader, _, _ := s.leader()
			term := s.status(leader).Term
			for _, m := range s.machines {
				m.faults.slowSync.Store(int64(100 * time.Millisecond))
			}
			if worst := sender.worstIn(2 * time.Minute); worst < 500*time.Millisecond {
				s.t.Fatalf("the shard is not overloaded: %v", worst)
			}
			if elections := s.status(leader).Term - term; elections > 0 {
				s.t.Errorf("the shard has had %d elections", elections)
			}
		})
	}
}

func TestALeaderWhoseStoreHangsHandsOver(t *testing.T) {
	for name, first := range map[string]point{"comparing": {"x", 1}, "preparing": {"new", 1}} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				s.fill("x", 3)
				s.flush(A, B, C)
				leader, _, _ := s.leader()
				s.machines[leader].stickStore()
				if took := s.save(first.with(1)); took > 3*time.Second || s.leading() == leader {
					s.t.Errorf("a write took %v, and %s leads", took, letter(s.leading()))
				}
				s.fill("later", 10)
				s.makeStoresRead(y.with(1))
				s.await("known to be stuck", func() bool { return s.status(leader).Waiting != "" })
			})
		})
	}
}

func TestAStopHandsOverToTheFollowerWhoseStoreKeepsUp(t *testing.T) {
	long.Only(t)
	for seed := range uint64(4) {
		inShard(t, options{seed: seed}, func(s *shard) {
			s.expect(s.fill("x", 100), A, B, C) // or a follower would have no file to read
			s.flush(A, B, C)
			leader, lagging, other := s.leader()
			if seed%2 == 0 {
				lagging, other = other, lagging
			}
			s.machines[lagging].faults.slow.Store(true)
			defer s.machines[lagging].faults.slow.Store(false)
			for i := range 100 {
				s.makeStoresRead(point{fmt.Sprint("new", i), 1}.with(1))
			}
			s.stop(leader)
			if s.leading() != other {
				s.t.Errorf("%s leads, and the store of %s lags", letter(s.leading()), letter(lagging))
			}
			if took := s.save(point{"x", 9000}.with(1)); took > time.Second {
				s.t.Errorf("a write took %v", took)
			}
		})
	}
}

func TestAFollowerBehindASlowLinkCatchesUpAndHoldsUpNoWrite(t *testing.T) {
	inShard(t, options{limits: roomyLimits}, func(s *shard) {
		const bytesPerSecond = 4 << 10 // a whole batch would never arrive in time
		leader, slow, third := s.leader()
		s.cut(s.machines[slow].node, s.machines[third].node) // or it would fetch from there
		process := s.process(s.machines[slow].node)
		answer := process.handler(wire.Raft)
		process.Handle(wire.Raft, func(ctx context.Context, from *topology.Node, request []byte) ([]byte, error) {
			took := time.Duration(len(request)) * time.Second / bytesPerSecond
			if time.Sleep(min(took, 3*time.Second)); took > callTimeout {
				return nil, context.DeadlineExceeded
			}
			return answer(ctx, from, request)
		})
		for i := range 50 {
			if took := s.save(manySeries(fmt.Sprint("batch", i, "_"))[:50]...); took > 50*time.Millisecond {
				s.t.Fatalf("a write took %v", took)
			}
		}
		if s.status(slow).Applied+20 > s.status(leader).Applied {
			s.t.Fatal("the follower is not behind")
		}
		s.await("caught up", func() bool { return s.status(slow).Applied == s.status(leader).Applied })
	})
}

// Such a follower commits each new leader's first entry, and needs longer for the lift than a leader first waits.
func TestADiskThatIsFullAndSlowKeepsNoFenceUp(t *testing.T) {
	long.Only(t)
	retractions := 0
	for seed := range uint64(20) {
		inShard(t, options{seed: seed, limits: limits{64 << 10, 1000, 1 << 20, 1 << 20, 1 << 20, 64 << 10}}, func(s *shard) {
			s.save(x.with(1))
			leader, sick, away := s.leader()
			s.crash(away)
			s.awaitFence(away)
			s.machines[sick].leaveFree(0)
			s.await("full", func() bool { return s.live(sick).session.Load().isFull() })
			s.machines[sick].faults.slowSync.Store(int64(1200 * time.Millisecond))
			s.cutMap() // a reseed would do without that disk
			s.start(away)
			s.awaitReady(away)
			s.await("written to", func() bool {
				_, err := s.writers[0].Write(s.t.Context(), []write.Series{y.with(2)})
				return err == nil
			})
			s.expect(values{x: 1, y: 2}, leader, away)
			retractions += strings.Count(s.trace.String(), "takes back entries")
		})
	}
	if retractions == 0 {
		t.Error("no leader has ever lost its patience")
	}
}

// A start ends the term of both peers. The leader may hear of that from the other one first.
func TestALeaderCampaignsAtOnceWhenAStartEndsItsTerm(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		leader, restarted, _ := s.leader()
		s.crash(restarted)
		from, to := s.machines[restarted].node, s.machines[leader].node
		const late = 20 * time.Millisecond
		time.AfterFunc(late, s.impose(true, func(r route) bool {
			return r.from == from && r.to == to || r.from == to && r.to == from
		}))
		s.start(restarted)
		time.Sleep(late / 4)
		if pause := s.save(y.with(2)); pause > 3*late {
			s.t.Errorf("the write took %v", pause)
		}
	})
}

// A short log is trimmed after many rounds, and the followers' replies wait for that sync. A probe stands in for it.
func TestALeaderDoesNotBlameItsFollowersForItsOwnSyncs(t *testing.T) {
	const sync = 300 * time.Millisecond
	inShard(t, options{preferred: new(B)}, func(s *shard) {
		s.await("led by B", func() bool { return s.leading() == B })
		s.save(x.with(1))
		s.machines[B].faults.slowSync.Store(int64(sync))
		leader := s.live(B).session.Load()
		for i := int64(0); s.leading() == B; i++ {
			time.AfterFunc(sync/2, func() { leader.Tell(leader.probeDisk) })
			if s.save(point{"y", i}.with(1)); i == 10 {
				s.t.Fatal("B still leads")
			}
		}
	})
}

// Nobody reads the replica that is out, and only the other of the pair could take it back.
func TestAnIdleLeaderWhoseStoreHangsKeepsNoPeerOut(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		s.flush(A, B, C)
		leader, second, third := s.leader()
		s.fenceBehindACut(leader, third)
		s.machines[leader].stickStore()
		s.expect(values{x: 1}, second)
		s.await("known to be out", func() bool { return s.read(third, 0) == nil })
		s.expect(values{x: 1}, third)
	})
}
