package inflight

import (
	"testing"
	"time"
)

func TestAShortWaitBehindALinksOwnFramesDoesNotLowerALargeBound(t *testing.T) {
	const before = 16 * usualBound
	now := time.Unix(1, 0)
	for _, c := range []struct {
		delay         time.Duration
		behind, grows bool
	}{{ownWait * 2 / 3, true, true}, {ownWait * 2 / 3, false, false}, {ownWait * 2, true, false}} {
		b := bound{bytes: before, binding: true, yieldUntil: now.Add(time.Second)}
		b.observe(now, Sample{RoundTrip: c.delay, Behind: c.behind, YieldUntil: now.Add(time.Second)})
		if (b.bytes > before) != c.grows {
			t.Errorf("%+v: the bound goes from %d to %.0f", c, before, b.bytes)
		}
	}
}
