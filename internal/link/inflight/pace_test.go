package inflight

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestThePaceHalvesTwiceASecondAndIsGoneByTheNextResult(t *testing.T) {
	var p pace
	now := time.Unix(1000, 0)
	grant := func(after time.Duration) {
		now = now.Add(after)
		p.advance(now)
		p.pay(now, 1e6)
	}
	for range 2000 {
		grant(ms)
	}
	p.hear(now.Add(time.Hour))
	if grant(time.Second); math.Abs(p.rate()/250e6-1) > 0.02 {
		t.Errorf("1 GB/s has become %.0f bytes a second", p.rate())
	}
	if grant(time.Minute); p.rate() != 0 {
		t.Errorf("the next result begins at %.0f bytes a second", p.rate())
	}
}

func TestCallsThatAreQueuedForLongMayTakeLonger(t *testing.T) {
	for took, want := range map[time.Duration]bool{60 * ms: false, 100 * ms: true} {
		synctest.Test(t, func(t *testing.T) {
			var l Lateness
			isLate := l.Observe(Call{Took: ms})
			for range 20 {
				time.Sleep(took)
				isLate = l.Observe(Call{Took: took, Queued: 450 * ms, MetResult: true})
			}
			if isLate != want {
				t.Errorf("calls of %v are late: %v", took, isLate)
			}
		})
	}
}
