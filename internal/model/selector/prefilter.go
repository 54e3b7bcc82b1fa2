package selector

import (
	"bytes"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A Prefilter's allowance is freeSteps, and then matchTime. Steps come first so
// that cheap expressions never read the clock, and the clock decides because steps
// overstate most expressions' work a hundredfold.
const (
	freeSteps = 2 << 20
	matchTime = 50 * time.Millisecond
	// clockSteps pass between two readings of the clock.
	clockSteps = 16 << 10
)

// A Prefilter lets a store match under its locks for a bounded time, however costly
// the expressions are. When its allowance is used up, its matchers accept
// every value untried. So its Filter picks all that the exact one does, and maybe
// more, and the store passes each series to Confirm once it holds no lock.
//
// A Prefilter belongs to one goroutine.
type Prefilter struct {
	Filter Filter
	exact  Filter

	steps, nextClock int
	deadline         time.Time // zero until the free steps are spent
	spent            bool
	// guessed stays set, because a store may keep what it has picked for many calls.
	guessed   bool
	confirmed series.Key
}

// NewPrefilter returns a Prefilter for exact, with a full allowance.
func NewPrefilter(exact Filter) *Prefilter {
	p := &Prefilter{exact: exact}
	p.Filter = exact.cloneWith(func(c *Compiled) { c.prefilter = p })
	p.Renew()
	return p
}

// Renew restores the allowance. A store calls it each time that it takes its locks.
func (p *Prefilter) Renew() {
	p.steps, p.nextClock, p.deadline, p.spent = 0, freeSteps, time.Time{}, false
}

// Confirm reports whether the exact filter picks a series that p.Filter has picked.
// It costs nothing unless the allowance has run out at some time.
func (p *Prefilter) Confirm(key series.Key) bool {
	if !p.guessed || bytes.Equal(key, p.confirmed) {
		return true
	}
	if !p.exact.Matches(key) {
		return false
	}
	p.confirmed = append(p.confirmed[:0], key...)
	return true
}

// HasGuessed reports whether the allowance has run out at some time, so that Confirm has work to do.
func (p *Prefilter) HasGuessed() bool { return p.guessed }

// IsExact reports whether p.Filter has so far picked just what its selectors do. It picks
// more once the allowance has run out, and less once the context of WithContext has ended.
func (p *Prefilter) IsExact() bool {
	return !p.guessed && !slices.ContainsFunc(slices.Concat(p.exact...), func(c *Compiled) bool { return c.ctx.Err() != nil })
}

// spend reports whether the allowance covers a match of so many steps.
func (p *Prefilter) spend(steps int) bool {
	p.steps += steps
	if !p.spent && p.steps >= p.nextClock {
		p.nextClock = p.steps + clockSteps
		if p.deadline.IsZero() {
			p.deadline = time.Now().Add(matchTime)
		}
		p.spent = time.Now().After(p.deadline)
	}
	if p.spent || steps >= longMatch {
		p.guessed = true
		return false
	}
	return true
}
