package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/write"
)

// holdALargeRound sends a follower one. For so long, that is held up, and so is all that follows it and is behind.
func (s *shard) holdALargeRound(follower int, d time.Duration, isBehind func(route) bool) {
	node := s.machines[follower].node
	large := write.Series{Key: y.with(0).Key}
	for i := range int64(400_000) {
		large.Times, large.Values = append(large.Times, i), append(large.Values, 1/float64(i+3))
	}
	// The follower is slow to take the first entry, and so is sent all the others at once.
	catchUp := s.impose(true, func(r route) bool { return r.to == node && r.method == wire.Raft })
	s.save(large)
	isSent := false
	time.AfterFunc(d, s.impose(true, func(r route) bool {
		isLarge := r.to == node && r.bytes > slowestLink
		isSent = isSent || isLarge
		return isLarge || isSent && isBehind(r)
	}))
	catchUp()
}

// The leader has nothing to send, so no call has shown that the third replica is silent too.
func TestNoPeerIsFencedOnceTheThirdHasFallenSilent(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		leader, third, absent := s.leader()
		s.crash(absent)
		s.save(x.with(1))
		time.Sleep(time.Second)
		s.freeze(third)
		if time.Sleep(time.Minute); s.live(leader).session.Load().view.Load().excluded != raft.None {
			s.t.Error("the leader no longer counts the absent replica, and has no other")
		}
	})
}

func TestALargeRoundDelaysNoFenceAndCausesNone(t *testing.T) {
	for _, dies := range []bool{true, false} {
		inShard(t, options{memory: 64 << 20, limits: limitsFor(256 << 20)}, func(s *shard) {
			s.save(x.with(1))
			time.Sleep(time.Second)
			leader, _, away := s.leader()
			node := s.machines[away].node
			s.holdALargeRound(away, 4*time.Second, func(r route) bool { return dies && (r.to == node || r.from == node) })
			time.Sleep(3500 * time.Millisecond)
			if fenced := s.status(leader).Fenced; (fenced != "") != dies {
				s.t.Errorf("the follower has died: %t; after 3.5 s, %q is fenced", dies, fenced)
			}
		})
	}
}

// On a slow link, the ping waits behind the round.
func TestAFollowerThatIsReadingALargeRoundIsNotFenced(t *testing.T) {
	for _, dies := range []bool{true, false} {
		inShard(t, options{memory: 64 << 20, limits: limitsFor(256 << 20)}, func(s *shard) {
			s.save(x.with(1))
			time.Sleep(time.Second)
			leader, _, slow := s.leader()
			node, reads, takes := s.machines[slow].node, 4*time.Second, 4*time.Second
			if dies {
				reads, takes = 1500*time.Millisecond, time.Minute
			}
			s.holdALargeRound(slow, takes, func(r route) bool { return r.to == node })
			s.sendReceipts(node, reads)
			isFenced := false
			for end := time.Now().Add(reads + 4*time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				isFenced = isFenced || s.status(leader).Fenced != ""
			}
			if isFenced != dies {
				s.t.Errorf("the follower has died: %t; it was fenced: %t", dies, isFenced)
			}
		})
	}
}
