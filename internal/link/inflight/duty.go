package inflight

import (
	"math"
	"time"
)

const (
	// cycle is the period in which a limiter that yields grants for a while, and then rests.
	cycle = 50 * time.Millisecond
	// While writes are late, the share of a cycle in which it grants halves in each halvingTime, down to leastShare.
	halvingTime = 500 * time.Millisecond
	leastShare  = 0.125
	// recoveryTime is how long the share takes from nothing to all, once writes are on time.
	recoveryTime = 2 * time.Second
)

// A duty is the share of the time in which grants may leave. Resting slows a result whether links, cores or
// disks are the limit, and needs no estimate of their rates. Cycles follow the wall clock, so servers rest together.
type duty struct {
	share     float64
	updated   time.Time
	lateUntil time.Time
}

// advance brings the share up to date.
func (d *duty) advance(now time.Time) {
	passed := now.Sub(d.updated)
	late := min(max(d.lateUntil.Sub(d.updated), 0), passed)
	d.share = max(leastShare, d.share*math.Exp2(-late.Seconds()/halvingTime.Seconds()))
	d.share = min(1, d.share+(passed-late).Seconds()/recoveryTime.Seconds())
	d.updated = now
}

func (d *duty) hear(lateUntil time.Time) {
	if lateUntil.After(d.lateUntil) {
		d.lateUntil = lateUntil
	}
}

// rest returns for how long no grant may leave.
func (d *duty) rest(now time.Time) time.Duration {
	phase := time.Duration(now.UnixNano()) % cycle
	if phase.Seconds() < d.share*cycle.Seconds() {
		return 0
	}
	return cycle - phase
}
