package inflight

import (
	"math"
	"time"
)

const (
	// While writes are late, the rate halves in each halvingTime, down to leastShare of what it was.
	halvingTime = 500 * time.Millisecond
	leastShare  = 1. / 8
	// leastRate is in bytes a second. A result may have been waiting for cold disks when its rate was taken.
	leastRate = 3 << 20
	// recoveryTime is how long it takes from nothing to all, once they are on time.
	recoveryTime = 4 * time.Second
	// meterTime is about how far back the measured rate looks. After idleTime without a grant, nothing is paced for so long.
	meterTime, idleTime = 200 * time.Millisecond, time.Second
	// paceSlack is how much unused time the pace may make up for, since timers fire late.
	paceSlack = 4 * time.Millisecond
)

// A pace holds grants to a share of the rate that they had when writes became late.
// Nothing of it is left for the next night.
type pace struct {
	share          float64
	full           float64 // bytes a second
	began, updated time.Time
	lateUntil      time.Time
	// paidAt is when the next grant may leave.
	paidAt time.Time
}

// advance brings the pace up to date.
func (p *pace) advance(now time.Time) {
	passed := now.Sub(p.updated)
	late := max(0, min(p.lateUntil.Sub(p.updated), passed, now.Sub(p.began)-meterTime))
	if p.share == 1 {
		p.full *= math.Exp(-(passed - late).Seconds() / meterTime.Seconds())
	}
	p.share = max(leastShare, p.share*math.Exp2(-late.Seconds()/halvingTime.Seconds()))
	p.share = min(1, p.share+(passed-late).Seconds()/recoveryTime.Seconds())
	p.updated = now
}

func (p *pace) hear(lateUntil time.Time) {
	if lateUntil.After(p.lateUntil) {
		p.lateUntil = lateUntil
	}
}

// rate returns the bytes a second to which grants are held, or zero if they are not.
func (p *pace) rate() float64 {
	if p.share == 1 {
		return 0
	}
	return p.share * max(p.full, leastRate/leastShare)
}

// pay counts a grant.
func (p *pace) pay(now time.Time, bytes int) {
	if now.Sub(p.paidAt) > idleTime {
		p.share, p.full, p.began = 1, 0, now
	}
	if p.share == 1 {
		p.full, p.paidAt = p.full+float64(bytes)/meterTime.Seconds(), now
		return
	}
	unused := min(now.Sub(p.paidAt), paceSlack)
	p.paidAt = now.Add(time.Duration(float64(bytes)/p.rate()*float64(time.Second)) - unused)
}
