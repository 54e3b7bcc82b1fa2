package inflight

import (
	"math"
	"slices"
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
	// usualTarget fills a link whose senders are many, and answer unevenly.
	usualTarget = 40 * time.Millisecond
	// Writes and small queries stand in the same queues. Beside them the target is leastTarget, and what they meet on
	// that path anyway: a pathShare-th of its round trip, and its jitter, up to mostJitter. Less would leave such a link idle.
	leastTarget, mostJitter = 400 * time.Microsecond, 8 * time.Millisecond
	pathShare               = 8
	// jitterSamples is about how many samples the jitter is the mean of.
	jitterSamples = 32
)

// A Sample is the answer to a probe that left with a grant.
type Sample struct {
	// RoundTrip is the probe's, and Shortest the least that its link has ever taken.
	RoundTrip, Shortest time.Duration
	// BesideForeground says that the cluster is also serving writes or small queries.
	BesideForeground bool
}

// A bound is how many bytes may be in flight. As in LEDBAT, it grows while the queuing delay
// is below a target, and shrinks while it is above. It has no clock, and does no I/O.
type bound struct {
	bytes float64
	// delays are the last few. A standing queue is in all of them, and jitter only in some.
	delays [4]time.Duration
	// jitter is how far a delay usually lies above the standing queue.
	jitter time.Duration
	// binding says that a grant has had to wait for the bound since the last sample.
	binding bool
}

func (b *bound) observe(s Sample) {
	delay, target := s.RoundTrip-s.Shortest, usualTarget
	copy(b.delays[1:], b.delays[:])
	b.delays[0] = delay
	standing := slices.Min(b.delays[:])
	b.jitter += (min(delay-standing, 4*mostJitter) - b.jitter) / jitterSamples
	if s.BesideForeground {
		delay, target = standing, leastTarget+s.Shortest/pathShare+min(b.jitter, mostJitter)
	}
	excess := float64(delay) / float64(target) * math.Sqrt(b.bytes/usualBound)
	room := max(-lateWeight, 1-excess)
	if room < 0 || b.binding { // a larger bound would go untested, and be far too large once it is used
		b.bytes = max(leastBound, b.bytes*math.Exp(gain*room))
	}
	b.binding = false
}
