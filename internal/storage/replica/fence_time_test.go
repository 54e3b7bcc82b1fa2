package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/write"
)

func TestALargeRoundDelaysNoFenceAndCausesNone(t *testing.T) {
	for _, dies := range []bool{true, false} {
		inShard(t, options{memory: 64 << 20, limits: limitsFor(256 << 20)}, func(s *shard) {
			s.save(x.with(1))
			time.Sleep(time.Second)
			leader, _, away := s.leader()
			node := s.machines[away].node
			large := write.Series{Key: y.with(0).Key}
			for i := range int64(400_000) {
				large.Times, large.Values = append(large.Times, i), append(large.Values, 1/float64(i+3))
			}
			// The follower is slow to take the first entry, and so is sent all the others at once.
			catchUp := s.impose(true, func(r route) bool { return r.to == node && r.method == wire.Raft })
			s.save(large)
			isSent := false
			time.AfterFunc(4*time.Second, s.impose(true, func(r route) bool {
				isLarge := r.to == node && r.bytes > slowestLink
				isSent = isSent || isLarge
				return isLarge || dies && isSent && (r.to == node || r.from == node)
			}))
			catchUp()
			time.Sleep(3500 * time.Millisecond)
			if fenced := s.status(leader).Fenced; (fenced != "") != dies {
				s.t.Errorf("the follower has died: %t; after 3.5 s, %q is fenced", dies, fenced)
			}
		})
	}
}
