package leadership

import (
	"math"
	"time"
)

const (
	// A Delay's mean follows the last few seconds, and its peak fades more slowly.
	meanHalfLife, peakHalfLife = 2 * time.Second, 10 * time.Second
	// maxDelay bounds what one observation counts for, so that an outage is forgotten as fast as a bad stall.
	maxDelay = 5 * time.Second
)

// A Delay sums up how long something has lately taken.
type Delay struct{ Mean, Peak time.Duration }

// A gauge keeps a Delay, which fades while nothing is observed.
type gauge struct {
	Delay
	observed time.Time
}

func halve(d, elapsed, halfLife time.Duration) time.Duration {
	return time.Duration(float64(d) * math.Exp2(-float64(elapsed)/float64(halfLife)))
}

func (g *gauge) observe(now time.Time, d time.Duration) {
	d, elapsed := min(d, maxDelay), now.Sub(g.observed)
	g.Mean = d + halve(g.Mean-d, elapsed, meanHalfLife)
	g.Peak, g.observed = max(d, halve(g.Peak, elapsed, peakHalfLife)), now
}

func (g *gauge) at(now time.Time) Delay {
	idle := now.Sub(g.observed) - meanHalfLife
	if idle <= 0 {
		return g.Delay
	}
	return Delay{halve(g.Mean, idle, meanHalfLife), halve(g.Peak, idle, peakHalfLife)}
}

// A lag measures how long one index takes to reach another that runs ahead of it.
type lag struct {
	gauge
	// mark is where the leading index was at since. That is zero while nothing is being timed.
	mark  uint64
	since time.Time
}

// update returns the time that reached has taken to get to the mark, if it just has.
func (l *lag) update(now time.Time, target, reached uint64) (took time.Duration) {
	if !l.since.IsZero() && reached >= min(l.mark, target) {
		took, l.since = now.Sub(l.since), time.Time{}
		l.observe(now, took)
	}
	if l.since.IsZero() && reached < target {
		l.mark, l.since = target, now
	}
	return took
}

// age returns how long the mark has been waiting.
func (l *lag) age(now time.Time) time.Duration {
	if l.since.IsZero() {
		return 0
	}
	return now.Sub(l.since)
}

// at counts a wait that has not ended too.
func (l *lag) at(now time.Time) Delay {
	d, age := l.gauge.at(now), min(l.age(now), maxDelay)
	return Delay{max(d.Mean, age), max(d.Peak, age)}
}
