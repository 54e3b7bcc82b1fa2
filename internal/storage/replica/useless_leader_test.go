package replica

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/write"
)

// requireSavedWithin sends a batch again after each failure, as a sender does.
func (s *shard) requireSavedWithin(limit time.Duration, batch ...write.Series) {
	s.t.Helper()
	took := s.await("saved", func() bool {
		_, err := s.writers[0].Write(s.t.Context(), batch)
		return err == nil
	})
	if took > limit {
		s.t.Errorf("broken promise: the write took %v", took)
	}
}

// As behind a wrong firewall rule, everybody can still call it.
func TestALeaderThatCannotCallItsPeersIsReplaced(t *testing.T) {
	long.Only(t)
	for seed := range uint64(30) {
		inShard(t, options{seed: seed, syncTime: 5 * time.Millisecond}, func(s *shard) {
			s.setMaxDelay(30 * time.Millisecond)
			s.save(x.with(1))
			leader, second, third := s.leader()
			node := s.machines[leader].node
			s.impose(false, func(r route) bool { return r.from == node && !strings.HasPrefix(r.method, "reply") })
			s.requireSavedWithin(callTimeout+time.Second, y.with(2))
			s.expect(values{x: 1, y: 2}, second, third)
		})
	}
}

func TestALeaderThatCannotCallItsPeersSaysSoThoughTheyCallIt(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		leader, second, _ := s.leader()
		leading, following := s.live(leader).session.Load(), s.live(second).session.Load()
		node := s.machines[leader].node
		s.impose(false, func(r route) bool { return r.from == node && !strings.HasPrefix(r.method, "reply") })
		leading.Tell(func() { leading.node.Propose(nil) })
		s.await("alone", func() bool { return leading.view.Load().alone })
		following.Tell(func() { following.node.Greet(leader) })
		time.Sleep(100 * time.Millisecond)
		if _, err := leading.pinger.answer(nil); err == nil {
			s.t.Error("it answers a ping")
		}
	})
}

// A link that has lost a large packet delivers nothing behind it.
func TestALeaderThatLosesLargePacketsIsReplaced(t *testing.T) {
	for seed := range uint64(10) {
		inShard(t, options{seed: seed, syncTime: 5 * time.Millisecond}, func(s *shard) {
			s.save(x.with(1))
			leader, _, _ := s.leader()
			node, jammed := s.machines[leader].node, map[*topology.Node]bool{}
			s.impose(false, func(r route) bool {
				if r.to != node || strings.HasPrefix(r.method, "reply") {
					return false
				}
				jammed[r.from] = jammed[r.from] || r.bytes > 1500
				return jammed[r.from]
			})
			var batch []write.Series
			for i := range int64(500) {
				batch = append(batch, point{strings.Repeat("m", 1+int(i%50)), i}.with(1))
			}
			s.requireSavedWithin(3*time.Second, batch...)
		})
	}
}

// The leader that one follower misses may be losing only large packets, which the other's usual pings would not show.
func TestAFollowerPadsItsPingWhenTheOtherMissesTheLeader(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		leader, second, third := s.leader()
		leading, missing, asked := s.machines[leader].node, s.machines[second].node, s.machines[third].node
		var hasPadded atomic.Bool
		s.impose(false, func(r route) bool {
			if r.from == asked && r.to == leading && r.method == wire.Ping && r.bytes > 1500 {
				hasPadded.Store(true)
			}
			return r.from == missing && r.to == leading && !r.isReply()
		})
		for range 100 {
			s.live(second).session.Load().pinger.checkLeader()
			time.Sleep(100 * time.Millisecond)
		}
		if !hasPadded.Load() {
			s.t.Error("the third replica has sent the leader no large ping")
		}
	})
}

// Its slow answer to a small ping earns it a long time for the padded one, which is stuck behind the writes.
func TestASlowLeaderIsReplacedBeforeItsPingEnds(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		leader, _, _ := s.leader()
		node := s.machines[leader].node
		s.setDistance(node, 120*time.Millisecond)
		s.impose(true, func(r route) bool { return (r.from == node || r.to == node) && r.bytes > 1000 })
		s.requireSavedWithin(1500*time.Millisecond, manySeries("batch")[:100]...)
	})
}
