package inflight

import (
	"cmp"
	"math"
	"time"
)

// Bounds are in bytes.
const (
	// leastBound lets an export end, whatever is wrong with the cluster.
	leastBound = 64 << 10
	// The targets hold at usualBound. They fall with the square root of the bound, so that servers
	// which stand in one queue get equal shares. With one fixed target, the first to see it would lose all.
	usualBound = 1 << 20
	firstBound = 2 * usualBound
	// gain is how much a sample without any delay raises the bound. However late one is,
	// it weighs only as much as lateWeight of those, so a few sick nodes slow nothing down.
	gain, lateWeight = 0.03, 3
)

// The targets are the queuing delays at which the bound settles.
const (
	// aloneTarget fills a link whose senders are many and answer unevenly.
	aloneTarget = 40 * time.Millisecond
	// yieldingTarget, with one round trip of the path, is what writes and small queries hardly notice.
	yieldingTarget = time.Millisecond
	// ownWait is the least target for a probe behind the frames of its own link. That wait holds up nobody else.
	ownWait = 750 * time.Microsecond
	// paceTime is the least time that a whole bound takes while it yields. Where the path is shorter,
	// even one grant at a time would take all that the cores can do.
	paceTime = 20 * time.Millisecond
)

// A Sample is the answer to a probe that left with a grant.
type Sample struct {
	// RoundTrip is the probe's, and Shortest the least that its link has ever taken.
	RoundTrip, Shortest time.Duration
	// Behind says that large frames came on the same link before the answer.
	Behind bool
	// YieldUntil is when the sender's last write or small query stops counting.
	YieldUntil time.Time
}

// A bound is how many bytes may be in flight. As in LEDBAT, it grows while the queuing delay
// is below a target, and shrinks while it is above. It has no clock, and does no I/O.
type bound struct {
	bytes      float64
	yieldUntil time.Time
	// yielded is what bytes was when it last yielded.
	yielded float64
	// binding says that a grant has had to wait since the last sample.
	binding bool
}

func (b *bound) yields(now time.Time) bool { return now.Before(b.yieldUntil) }

// rate returns the bytes a second to which grants are paced, or zero if they are not.
func (b *bound) rate(now time.Time) float64 {
	if !b.yields(now) {
		return 0
	}
	return b.bytes / paceTime.Seconds()
}

// hear takes the news of writes. A bound that has grown without them may be many times too large, and
// shrinks only by degrees. So it goes straight back to where it was.
func (b *bound) hear(now, yieldUntil time.Time) {
	if !b.yields(now) && now.Before(yieldUntil) {
		b.bytes = min(b.bytes, cmp.Or(b.yielded, firstBound))
	}
	if yieldUntil.After(b.yieldUntil) {
		b.yieldUntil = yieldUntil
	}
}

func (b *bound) observe(now time.Time, s Sample) {
	b.hear(now, s.YieldUntil)
	target := aloneTarget
	if b.yields(now) {
		target = min(target, yieldingTarget+s.Shortest)
	}
	lateness := float64(s.RoundTrip-s.Shortest) / float64(target) * math.Sqrt(b.bytes/usualBound)
	if s.Behind {
		lateness = min(lateness, float64(s.RoundTrip-s.Shortest)/float64(ownWait))
	}
	room := max(-lateWeight, 1-lateness)
	if room < 0 || b.binding { // a larger bound would go untested, and be far too large once it is used
		b.bytes = max(leastBound, b.bytes*math.Exp(gain*room))
	}
	if b.yields(now) {
		b.yielded = b.bytes
	}
	b.binding = false
}
