package fetch

import (
	"time"

	"kestrelgrid.example/sluice/internal/format/native"
)

const (
	// A result is large and fast once largeBytes have come within fastTime.
	largeBytes = 8 << 20
	fastTime   = 4 * time.Second

	// Stripes are added stripeStep at a time, and kept if they raise the rate by worthwhile.
	stripeStep = 4
	worthwhile = 1.12
	// New connections get settleTime to find their pace, and the rate is then measured for trialTime.
	settleTime = 250 * time.Millisecond
	trialTime  = 500 * time.Millisecond
	// firstRest is the wait after a trial that failed. It doubles with each.
	firstRest = 4 * time.Second
)

// A pacer decides how many connections a response should use. Too few leave the
// link idle; too many overflow it, and the lost packets stall the stream.
type pacer struct {
	stripes int
	near    bool // the path is short, so the first few connections fill it
	// onTrial is the rate before the last stripes were added, until they are judged.
	onTrial float64
	rest    time.Duration

	// The present measurement.
	began  time.Time
	bytes  int
	waited time.Duration
}

// observe notes a frame for which the client has waited, and returns the number of connections to use.
func (p *pacer) observe(now time.Time, bytes int, waited time.Duration) int {
	if now.Before(p.began) {
		return p.stripes
	}
	p.bytes, p.waited = p.bytes+bytes, p.waited+waited
	took := now.Sub(p.began)
	if p.bytes < largeBytes || p.stripes > 1 && took < trialTime {
		return p.stripes
	}

	rate, pause := float64(p.bytes)/took.Seconds(), time.Duration(0)
	starved := took < fastTime && p.waited > took/3
	switch before := p.onTrial; {
	case rate < before*worthwhile:
		p.stripes, p.onTrial, p.rest = p.stripes-stripeStep, 0, max(2*p.rest, firstRest)
		pause = p.rest
	case !starved || p.stripes == native.MaxStripes || p.near && p.stripes > 1:
		p.onTrial = 0
	case p.stripes == 1: // the first few do no harm, and need no trial
		p.stripes, pause = stripeStep, settleTime
	default:
		p.stripes, p.onTrial, pause = p.stripes+stripeStep, rate, settleTime
	}
	p.began, p.bytes, p.waited = now.Add(pause), 0, 0
	return p.stripes
}
