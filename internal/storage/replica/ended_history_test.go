package replica

import (
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/override"
)

// The root is held up between its survey and its freeze.
func TestAnOverrideThatWasHeldUpLeavesAWholeShardAlone(t *testing.T) {
	inStory(t, options{}, func(s *story) {
		s.crash(A, B, C)
		s.start(A, B)
		time.Sleep(time.Minute)
		root := s.topology.Tier(1)[0]
		var hasSurveyed atomic.Bool
		thaw := s.impose(true, func(r route) bool {
			isFreeze := r.from == root && r.method == override.FreezeCall
			hasSurveyed.CompareAndSwap(false, isFreeze)
			return isFreeze
		})
		isTaken := make(chan bool)
		go func() { isTaken <- s.override() }()
		s.awaitEvery(time.Millisecond, "surveyed", hasSurveyed.Load)
		s.start(C)
		s.awaitReady(A, B, C)
		if thaw(); <-isTaken {
			s.t.Error("broken promise: a replica that serves is given up")
		}
	})
}

func TestRetiredFoundersFromBeforeVersion5WaitForASilentMap(t *testing.T) {
	long.Only(t)
	requireOldFoundersIdle(t, func(c *cluster) {
		c.cutMap()
		c.forgetLastSaved()
	})
}
