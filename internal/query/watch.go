package query

import (
	"math"
	"time"

	"golang.org/x/time/rate"

	"kestrelgrid.example/sluice/internal/topology"
	"kestrelgrid.example/sluice/internal/transport"
)

// This file decides when a child is silent or slow. Being wrong costs time,
// never an answer, and little of it: the child keeps its stream unless a spare
// delivers first.

const (
	// tick is the pulse of a wait. Waits are measured in ticks and not by the
	// clock, so that a server that was itself paused blames nobody.
	tick = 20 * time.Millisecond
	// probeTicks pass between probes of a child that holds up the merge.
	probeTicks = 2
	// silentTicks, plus two round trips, pass before an unanswered probe means silence.
	silentTicks = 4
	// stuckTicks for each tier pass before a child that answers but sends nothing
	// is raced. So the parent nearest to a fault acts first.
	stuckTicks = 25
)

// A vigil watches one attempt during one wait.
type vigil struct {
	ticks int
	quiet int // ticks since the node was last heard
	heard uint64
}

// observe counts a tick, and reports whether a probe is due.
func (v *vigil) observe(pulse transport.Pulse) (probe bool) {
	v.ticks++
	v.quiet++
	if pulse.Heard != v.heard && v.ticks > 1 {
		v.quiet = 0
	}
	v.heard = pulse.Heard
	return v.ticks%probeTicks == 1
}

// silentFor returns how many times over the node has been quiet for too long.
func (v *vigil) silentFor(pulse transport.Pulse) int {
	limit := 1 + silentTicks + int(2*pulse.RoundTrip/tick)
	if pulse.RoundTrip == 0 { // still shaking hands
		limit += silentTicks
	}
	return v.quiet / limit
}

func (v *vigil) stuck(tier int) bool { return v.ticks >= stuckTicks*(tier+1) }

// A switchBudget keeps overload, which makes every node look bad, from feeding itself.
type switchBudget struct{ silence, suspicion *rate.Limiter }

func newSwitchBudget() switchBudget {
	return switchBudget{silence: rate.NewLimiter(4, 16), suspicion: rate.NewLimiter(0.5, 8)}
}

const (
	pacePeriod = 100 * time.Millisecond
	// slowPeriods in a row make a node worth a trial of another.
	slowPeriods = 2
)

// A pace finds a node that is merely slow. Some input always sets the merge's
// pace, so that alone proves nothing. The test is to try a spare, and the rate
// that a fruitless trial failed to beat is not questioned again until it halves.
type pace struct {
	since   time.Time // zero until the first frame
	records int
	// starved is the time waited for the node itself, not for those below it.
	starved time.Duration

	tolerated float64 // records a second
	lagging   int     // periods in a row
	lagRate   float64 // their mean rate
	lagShare  float64 // and the mean share of them that was spent waiting
	trial     *trial
}

// A trial is a spare's first periods, after it replaced a node that seemed slow.
type trial struct {
	replaced *topology.Node
	rate     float64
	share    float64
	periods  int
}

// A verdict is the outcome of a trial.
type verdict int

const (
	undecided verdict = iota
	spareIsFaster
	spareIsSlower
)

func newPace() pace { return pace{tolerated: math.Inf(1)} }

// isSlow reports whether a spare should be tried.
func (p *pace) isSlow() bool { return p.lagging >= slowPeriods }

// beginTrial notes that a spare has replaced a node because of its pace.
func (p *pace) beginTrial(replaced *topology.Node, now time.Time) {
	*p = pace{since: now, trial: &trial{replaced: replaced, rate: p.lagRate, share: p.lagShare}}
}

// review ends the period if it is over. With a verdict it returns the node that was replaced.
func (p *pace) review(now time.Time) (verdict, *topology.Node) {
	elapsed := now.Sub(p.since)
	if p.since.IsZero() || elapsed < pacePeriod {
		return undecided, nil
	}
	rate, share := float64(p.records)/elapsed.Seconds(), float64(p.starved)/float64(elapsed)
	p.since, p.records, p.starved = now, 0, 0
	switch {
	case p.trial != nil:
		return p.judge(rate)
	case share > 1./3 && rate < p.tolerated:
		p.lagging++
		p.lagRate += (rate - p.lagRate) / float64(p.lagging)
		p.lagShare += (share - p.lagShare) / float64(p.lagging)
	default:
		p.lagging, p.tolerated = 0, max(p.tolerated, rate/3)
	}
	return undecided, nil
}

func (p *pace) judge(rate float64) (verdict, *topology.Node) {
	t := p.trial
	if t.periods++; t.periods < 2 { // the first goes into filling windows
		return undecided, nil
	}
	p.trial, p.tolerated = nil, max(t.rate/2, rate/3)
	switch {
	case rate > 3*t.rate && t.share > 3./4: // with a lesser share, other inputs may have held the rate down
		return spareIsFaster, t.replaced
	case rate < t.rate:
		return spareIsSlower, t.replaced
	default:
		return undecided, nil
	}
}
