package replica

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
)

// The lift of a fence needs the replica behind the narrow link, so whatever else takes that link holds up writes.

// countRequests counts the requests that match, from now on.
func (s *shard) countRequests(matches func(route) bool) *atomic.Int64 {
	count := new(atomic.Int64)
	s.impose(false, func(r route) bool {
		if !strings.HasPrefix(r.method, "reply") && matches(r) {
			count.Add(1)
		}
		return false
	})
	return count
}

func TestNoLinkIsMeasuredUnderAFence(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		_, slow, away := s.leader()
		s.isolate(away)
		s.awaitFence(away)
		padded := s.countRequests(func(r route) bool { return r.bytes == pingBytes })
		s.setDistance(s.machines[slow].node, 100*time.Millisecond)
		s.machines[slow].faults.slowSync.Store(int64(time.Second)) // so that writes are overdue
		s.fill("x", 5)
		if s.count(wire.Ping) == 0 || padded.Load() > 0 {
			s.t.Errorf("of %d pings, %d were padded", s.count(wire.Ping), padded.Load())
		}
	})
}

func TestAReplicaThatReturnsIsSentLittleAtFirst(t *testing.T) {
	inShard(t, options{limits: roomyLimits}, func(s *shard) {
		leader, _, away := s.leader()
		s.crash(away)
		for i := range 50 {
			s.save(manySeries(fmt.Sprint("batch", i, "_"))[:10]...)
		}
		if halvings, err := eventloop.Ask(s.t.Context(), s.live(leader).session.Load().Loop, func() func() int {
			return func() int { return s.live(leader).session.Load().contacts[away].halvings }
		}); err != nil || halvings != maxHalvings {
			s.t.Errorf("its first call would have 1/2^%d of a batch: %v", halvings, err)
		}
	})
}

func TestEntriesWhoseReplyWasLostAreNotSentAgain(t *testing.T) {
	inShard(t, options{limits: roomyLimits}, func(s *shard) {
		s.save(x.with(1))
		leader, slow, _ := s.leader()
		from, to := s.machines[leader].node, s.machines[slow].node
		time.Sleep(time.Second)
		large := s.countRequests(func(r route) bool { return r.from == from && r.to == to && r.bytes > 1000 })
		heal := s.impose(false, func(r route) bool { return r.from == to && r.method == "reply to "+wire.Raft })
		s.save(manySeries("batch")[:100]...)
		time.Sleep(time.Second)
		heal()
		if time.Sleep(time.Minute); large.Load() != 1 {
			s.t.Errorf("the entry was sent %d times", large.Load())
		}
	})
}

func TestAWriteThatItsLeaderRefusesTakesNoRelay(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		leader, slow, away := s.leader()
		s.isolate(away)
		s.awaitFence(away)
		node, leading := s.machines[slow].node, s.machines[leader].node
		s.impose(false, func(r route) bool { return r.from == leading && r.to == node && r.method == wire.Raft })
		relayed := s.countRequests(func(r route) bool { return r.to == node && r.method == wire.Write && r.bytes > 1000 })
		for range 3 {
			_, _ = s.writers[0].Write(s.t.Context(), manySeries("batch")[:100]) // they fail
		}
		if relayed.Load() > 0 {
			s.t.Errorf("%d writes took the link of the one follower that counts", relayed.Load())
		}
	})
}

// Such calls are never quick, however little they carry.
func TestAReplicaWithSlowSyncsGetsWholeBatchesAgain(t *testing.T) {
	for _, sync := range []time.Duration{600 * time.Millisecond, 1500 * time.Millisecond} {
		inShard(t, options{}, func(s *shard) {
			leader, _, slow := s.leader()
			halvings := func() int { return ownLoop(s, leader, func(r *session) int { return r.contacts[slow].halvings }) }
			s.machines[slow].faults.slowSync.Store(int64(sync))
			heal := s.impose(false, func(r route) bool { return r.to == s.machines[slow].node && r.method == wire.Raft })
			for i := 0; halvings() < maxHalvings; i++ {
				s.fill(fmt.Sprint("x", i), 1)
				time.Sleep(100 * time.Millisecond)
			}
			heal()
			for i := 0; halvings() > 0; i++ {
				if i == 600 {
					s.t.Fatalf("with syncs of %v, it still gets 1/2^%d of a batch", sync, halvings())
				}
				s.fill(fmt.Sprint("y", i), 1)
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
}

func TestAPairIsLedByTheReplicaWithTheSoundLink(t *testing.T) {
	for name, leaderIsSlow := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			inShard(t, options{preferred: new(A)}, func(s *shard) {
				s.await("led by A", func() bool { return s.leading() == A })
				s.crash(C)
				s.save(x.with(1))
				s.awaitFence(C)
				slow, sound := B, A
				if leaderIsSlow {
					slow, sound = A, B
				}
				s.setDistance(s.machines[slow].node, 300*time.Millisecond)
				s.fill("before", 10)
				term := s.status(sound).Term
				for i := range 100 { // longer than the preferred replica is benched
					s.fill(fmt.Sprint("x", i), 1)
					if s.leading() != sound || s.status(sound).Term != term {
						s.t.Fatalf("after %d writes:\n%s", 10+i, s.describe())
					}
				}
			})
		})
	}
}
