package replica

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/write"
)

func (r route) isReply() bool { return strings.HasPrefix(r.method, "reply") }

// A linkFault impairs the link between two groups of nodes, and returns the function that ends that.
type linkFault func(s *shard, near, far []*topology.Node) (heal func())

func (r route) goes(from, to []*topology.Node) bool {
	return slices.Contains(from, r.from) && slices.Contains(to, r.to)
}

func cutBothWays(s *shard, near, far []*topology.Node) func() {
	return s.impose(false, func(r route) bool { return r.goes(near, far) || r.goes(far, near) })
}

// cutDuring returns a fault that cuts the link for so long at the start of each period. If holds is set, the messages
// arrive at the end of the cut.
func cutDuring(cut, period time.Duration, holds bool) linkFault {
	return func(s *shard, near, far []*topology.Node) func() {
		stop, stopped := make(chan struct{}), make(chan struct{})
		wait := func(d time.Duration) bool {
			select {
			case <-stop:
				return false
			case <-time.After(d):
				return true
			}
		}
		go func() {
			defer close(stopped)
			for goesOn := true; goesOn; goesOn = wait(period - cut) {
				heal := s.impose(holds, func(r route) bool { return r.goes(near, far) || r.goes(far, near) })
				wait(cut)
				heal()
			}
		}()
		return func() { close(stop); <-stopped }
	}
}

var linkFaults = map[string]linkFault{
	"cut": cutBothWays,
	"cut one way": func(s *shard, near, far []*topology.Node) func() {
		return s.impose(false, func(r route) bool { return r.goes(near, far) })
	},
	"cut the other way": func(s *shard, near, far []*topology.Node) func() {
		return s.impose(false, func(r route) bool { return r.goes(far, near) })
	},
	"closed to calls": func(s *shard, near, far []*topology.Node) func() {
		return s.impose(false, func(r route) bool { return r.goes(near, far) && !r.isReply() || r.goes(far, near) && r.isReply() })
	},
	"flapping": cutDuring(7*time.Second, 37*time.Second, false),
	"lossy":    cutDuring(3*time.Second, 3100*time.Millisecond, false),
	"slow":     cutDuring(5*time.Second, 5010*time.Millisecond, true),
}

// fencedByAny returns a replica that some replica leaves out of its quorums, or raft.None.
func (s *shard) fencedByAny() int {
	for i := range raft.Size {
		if r := s.live(i); r != nil && r.session.Load().view.Load().excluded != raft.None {
			return r.session.Load().view.Load().excluded
		}
	}
	return raft.None
}

// requireNoFenceFor lets time pass, and fails if a replica is fenced meanwhile.
func (s *shard) requireNoFenceFor(d time.Duration) {
	s.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if fenced := s.fencedByAny(); fenced != raft.None {
			s.t.Fatalf("broken promise: %s is fenced, though a voter that could lead reaches it:\n%s", letter(fenced), s.describe())
		}
	}
}

// fenceBehindACut has a replica fenced, and leaves it cut off from only the leader until heal is called.
// The leader's later probes are lost, or it would hand over.
func (s *shard) fenceBehindACut(leader, fenced int) (heal func()) {
	s.t.Helper()
	heal = s.cut(s.machines[leader].node, s.machines[fenced].node)
	healOther := s.cut(s.machines[raft.Third(leader, fenced)].node, s.machines[fenced].node)
	s.awaitFence(fenced)
	s.impose(false, func(r route) bool { return r.method == probeCall || r.method == "reply to "+probeCall })
	healOther()
	time.Sleep(noticeTime)
	return heal
}

// inShardLedByA runs test on a shard that prefers A, once A leads.
func inShardLedByA(t *testing.T, seed uint64, test func(*shard)) {
	t.Helper()
	inShard(t, options{seed: seed, syncTime: 5 * time.Millisecond, preferred: new(A)}, func(s *shard) {
		s.setMaxDelay(20 * time.Millisecond)
		s.await("led by A", func() bool { return s.leading() == A })
		s.save(x.with(1))
		test(s)
	})
}

// The writer is in the site of B, so the fault also comes between it and the leader.
func TestABadLinkMovesTheLeadOnceAndFencesNobody(t *testing.T) {
	long.Only(t)
	for name, impair := range linkFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				inShardLedByA(t, seed, func(s *shard) {
					sender := s.startSender()
					defer sender.stop()
					time.Sleep(time.Second)
					term := s.status(C).Term
					heal := impair(s, []*topology.Node{s.machines[A].node}, []*topology.Node{s.machines[B].node, s.topology.Tier(1)[0]})
					defer func() { heal() }()
					s.requireNoFenceFor(20 * time.Second)
					if pause := time.Duration(sender.worst.Swap(0)); pause > 1500*time.Millisecond {
						s.t.Errorf("as the fault began, a write took %v", pause)
					}
					s.requireNoFenceFor(150 * time.Second)
					if pause := time.Duration(sender.worst.Swap(0)); pause > 250*time.Millisecond {
						s.t.Errorf("while the fault lasted, a write took %v", pause)
					}
					if s.leading() != C || s.status(C).Term != term+1 {
						s.t.Errorf("from term %d, the shard has gone to\n%s", term, s.describe())
					}
					heal()
					heal = func() {}
					s.await("led by A again", func() bool { return s.leading() == A })
				})
			}
		})
	}
}

// The leader's own calls get through, so it has no reason to move. The follower beside the writer hears it all the time,
// and yet cannot pass a write on to it.
func TestASiteThatCannotCallTheLeaderWritesThroughTheThird(t *testing.T) {
	long.Only(t)
	for seed := range uint64(10) {
		inShardLedByA(t, seed, func(s *shard) {
			s.setDistance(s.machines[C].node, 20*time.Millisecond) // so that B answers the writer first
			var busy sync.WaitGroup
			defer busy.Wait()
			busy.Go(func() {
				for i := range int64(200) {
					_, _ = s.writers[1].Write(s.t.Context(), []write.Series{point{"busy", i}.with(1)})
					time.Sleep(50 * time.Millisecond)
				}
			})
			sender := s.startSender()
			defer sender.stop()
			time.Sleep(time.Second)
			linkFaults["closed to calls"](s, []*topology.Node{s.machines[B].node, s.topology.Tier(1)[0]}, []*topology.Node{s.machines[A].node})
			if pause := sender.worstIn(20 * time.Second); pause > 1500*time.Millisecond {
				s.t.Errorf("a write took %v", pause)
			}
		})
	}
}

func TestAnIdleShardMovesItsLeadAroundACutAndBackAfterAMinute(t *testing.T) {
	inShardLedByA(t, 1, func(s *shard) {
		heal := s.cut(s.machines[A].node, s.machines[B].node)
		if s.requireNoFenceFor(time.Minute); s.leading() != C {
			s.t.Fatalf("the replica that reaches both does not lead:\n%s", s.describe())
		}
		heal()
		if took := s.await("led by A again", func() bool { return s.leading() == A }); took < 57*time.Second || took > 70*time.Second {
			s.t.Errorf("the lead went back %v after the link", took)
		}
	})
}

func TestAFenceIsLiftedThoughItsLeaderStaysCutOff(t *testing.T) {
	inShardLedByA(t, 1, func(s *shard) {
		s.cut(s.machines[A].node, s.machines[B].node)
		heal := s.cut(s.machines[C].node, s.machines[B].node)
		s.save(y.with(2))
		s.awaitFence(B)
		heal()
		if took := s.await("lifted", func() bool { return s.fencedByAny() == raft.None }); took > 10*time.Second {
			s.t.Errorf("the lift took %v", took)
		}
		s.expect(values{x: 1, y: 2}, A, B, C)
	})
}

func TestAReplicaRestartsBehindACutLink(t *testing.T) {
	for restarted := range 2 {
		for _, isWiped := range []bool{false, true} {
			inShardLedByA(t, 1, func(s *shard) {
				s.cut(s.machines[A].node, s.machines[B].node)
				s.save(y.with(2))
				s.await("led by C", func() bool { return s.leading() == C })
				if s.crash(restarted); isWiped {
					s.wipe(restarted)
				}
				s.start(restarted)
				if took := s.awaitReady(restarted); took > 10*time.Second {
					s.t.Errorf("the restart took %v", took)
				}
				s.crash(A + B - restarted)
				s.save(z.with(3))
				s.expect(values{x: 1, y: 2, z: 3}, restarted, C)
			})
		}
	}
}

// The third replica must have found the death too, which may not delay the fence.
func TestAPeerThatFallsSilentIsFencedAfterTwoCalls(t *testing.T) {
	inShardLedByA(t, 1, func(s *shard) {
		s.isolate(B)
		s.save(y.with(2))
		took := s.awaitEvery(10*time.Millisecond, "fenced", func() bool { return s.fencedByAny() == B })
		if took > 2*callTimeout+50*time.Millisecond || s.leading() != A {
			s.t.Errorf("the fence took %v:\n%s", took, s.describe())
		}
	})
}

func TestAServerThatIsCutOffFromTheLeaderPausesOnlyOnce(t *testing.T) {
	long.Only(t)
	inShardLedByA(t, 1, func(s *shard) {
		sender := s.startSender()
		defer sender.stop()
		heal := s.cut(s.topology.Tier(1)[0], s.machines[A].node)
		if first, later := sender.worstIn(3*time.Second), sender.worstIn(70*time.Second); first > time.Second || later > 250*time.Millisecond {
			s.t.Errorf("a write took %v at first, and %v later", first, later)
		}
		heal()
		time.Sleep(15 * time.Second)
		s.impose(false, func(r route) bool { return r.from == s.topology.Tier(1)[0] && r.to != s.machines[A].node })
		if pause := sender.worstIn(3 * time.Second); pause > 150*time.Millisecond {
			s.t.Errorf("a write took %v, so it still went through a follower", pause)
		}
	})
}

// cutOneLink is a move of the simulation. It impairs one link of a whole shard, which must then fence nobody, and write on.
func (s *schedule) cutOneLink() {
	if s.bad.replica != raft.None {
		return
	}
	s.recover()
	defer s.setMaxDelay(s.maxDelay)
	s.setMaxDelay(min(s.maxDelay, 30*time.Millisecond))
	s.awaitEqual(func(*reading) bool { return true })
	time.Sleep(noticeTime)
	s.awaitReady(A, B, C)
	near := s.victim()
	far, name := raft.Peers(near)[s.random.IntN(2)], pick(s.random, slices.Sorted(maps.Keys(linkFaults))...)
	s.note("one link fails", letter(near), letter(far), name)
	heal := linkFaults[name](s.shard, []*topology.Node{s.machines[near].node}, []*topology.Node{s.machines[far].node, s.topology.Tier(1)[0]})
	defer heal()
	for range 3 {
		s.write()
		s.requireNoFenceFor(logUniform(s.random, time.Second, 15*time.Second))
		s.check()
	}
	s.insist()
}

// C never stops, and reaches both of the others throughout.
func TestReplicasRestartAtBothEndsOfACutLink(t *testing.T) {
	long.Only(t)
	inShardLedByA(t, 1, func(s *shard) {
		s.cut(s.machines[A].node, s.machines[B].node)
		s.await("led by C", func() bool { return s.leading() == C })
		s.crash(A, B)
		s.start(A, B)
		s.requireWritable()
	})
}
