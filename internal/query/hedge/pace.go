package hedge

import (
	"math"
	"time"

	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	period = 100 * time.Millisecond
	// A spare is tried once a node has held up the merge for slowPeriods in a row. Trials in the tiers below
	// cause dips, so each of those tiers adds one period, or slowPeriods if the node says that it is waiting too.
	slowPeriods = 2
	// lastingPeriods in a row make even a suspect worth trying, since it may have recovered.
	lastingPeriods = 6
)

// A pace finds a node that is merely slow. Some input always sets the merge's pace, so being
// waited for proves nothing. The only test is to try a spare, and compare the two rates.
type pace struct {
	// The period so far.
	since      time.Time // zero until the first frame
	work       int
	progressed bool   // a Progress record came
	linkBytes  uint64 // the link's count at since
	waited     time.Duration
	own        time.Duration // the part of waited for which the node was not itself waiting

	best float64
	// tolerated is the rate above which the node is not questioned, since a spare did no better.
	tolerated float64
	lag       measure // the latest periods in a row in which the input held up the merge
	trial     *trial
	// revertTo is a node that was replaced in a trial, and was the faster one.
	revertTo *topology.Node
}

// A measure is the mean of some periods.
type measure struct {
	periods  int
	rate     float64 // work a second
	linkRate float64 // bytes a second, of all streams from the node
	ownShare float64 // of the time
}

// A trial is a spare's first periods, after it replaced a node that seemed slow.
type trial struct {
	replaced *topology.Node
	before   measure
	periods  int
}

func newPace() pace { return pace{tolerated: math.Inf(1)} }

// restart begins the measurements anew. If they are a trial, replaced is the node that seemed slow.
func (p *pace) restart(now time.Time, linkBytes uint64, replaced *topology.Node) {
	p.trial = nil
	if replaced != nil {
		p.trial = &trial{replaced: replaced, before: p.lag}
	}
	p.lag = measure{}
	p.beginPeriod(now, linkBytes)
}

func (p *pace) beginPeriod(now time.Time, linkBytes uint64) {
	p.since, p.linkBytes = now, linkBytes
	p.work, p.progressed, p.waited, p.own = 0, false, 0, 0
}

// Consumed reports a record that the merge has taken. Its weight is about what it costs to make and
// move. If all counted alike, a run of series that compress badly would look like a node slowing down.
func (m *Machine) Consumed(record stream.Record) {
	if record.Kind() == stream.Progress {
		m.pace.progressed = true
	} else {
		m.pace.work += 2<<10 + len(record)
	}
}

// reviewPace ends the period if it is over.
func (m *Machine) reviewPace(now time.Time, linkBytes uint64) {
	p := &m.pace
	if p.since.IsZero() || now.Sub(p.since) < period {
		return
	}
	if p.progressed && p.work == 0 { // the node works, at a rate that cannot be measured
		p.restart(now, linkBytes, nil)
		return
	}
	seconds := now.Sub(p.since).Seconds()
	share := p.waited.Seconds() / seconds
	last := measure{1, float64(p.work) / seconds, float64(linkBytes-p.linkBytes) / seconds, p.own.Seconds() / seconds}
	p.beginPeriod(now, linkBytes)
	switch {
	case p.trial != nil:
		m.judgeTrial(now, last)
	// A node that says it is waiting too may only have a slow link, so a steep fall counts even then.
	case last.ownShare > 1./3 && last.rate < p.tolerated, share > 1./2 && last.rate < p.best/4:
		p.lag.periods++
		n := float64(p.lag.periods)
		p.lag.rate += (last.rate - p.lag.rate) / n
		p.lag.linkRate += (last.linkRate - p.lag.linkRate) / n
		p.lag.ownShare += (last.ownShare - p.lag.ownShare) / n
	default:
		p.lag, p.best, p.tolerated = measure{}, max(p.best, last.rate), max(p.tolerated, m.tolerate(last.rate))
	}
}

// tolerate returns how far rate must drop before another trial. Trying a replica costs
// a frame, and trying a subtree costs all its windows.
func (m *Machine) tolerate(rate float64) float64 {
	if m.Route.Tier == 0 {
		return rate * 2 / 3
	}
	return rate / 3
}

// judgeTrial compares the new primary's last period with the node that it replaced.
func (m *Machine) judgeTrial(now time.Time, after measure) {
	p, tier := &m.pace, m.Route.Tier
	t, before := p.trial, p.trial.before
	t.periods++
	slower := after.rate < before.rate*0.9
	muchSlower := after.rate < before.rate/3 && after.ownShare > 3./4
	// The first period goes into filling windows, which only for a replica is quickly done.
	// A new subtree then tries out its own children, and going back would start that anew.
	if t.periods < 2 && (tier > 0 || !muchSlower) || slower && !muchSlower && t.periods < 2+tier*lastingPeriods {
		return
	}
	// Both nodes may be on one slow machine. So the best rate is only halved, and a few more trials follow.
	p.trial, p.best, p.tolerated = nil, max(p.best/2, after.rate), m.tolerate(max(before.rate, after.rate))
	if slower {
		p.revertTo = t.replaced
	}
	// A node is not to blame if its link was busy with other streams, or if other inputs held the rate down.
	switch {
	case after.rate > 3*before.rate && after.linkRate > 2*before.linkRate && before.ownShare > 3./4:
		m.Health.blame(now, t.replaced, slow, "it is slow")
	case muchSlower && after.linkRate < before.linkRate/2:
		m.Health.blame(now, m.primary.node, slow, "it is slow")
	}
}

// considerTrial gives a spare the chance to replace a slow primary, or undoes a trial that failed.
func (m *Machine) considerTrial(now time.Time) {
	p, tier := &m.pace, m.Route.Tier
	if node := p.revertTo; node != nil {
		p.revertTo = nil
		if node != m.primary.node && !m.Barred(node) {
			m.compete(Trying, node)
		}
		return
	}
	enough := slowPeriods * (1 + tier)
	if p.lag.ownShare > 1./3 {
		enough = slowPeriods + tier
	}
	if p.lag.periods < enough {
		return
	}
	node, rank := m.next(now)
	worthTrying := rank == healthy || rank <= slow && p.lag.periods >= lastingPeriods
	if node != nil && worthTrying && m.Health.trialBudget.AllowN(now, 1) {
		m.compete(Trying, node)
		m.spare.onTrial = true
	}
}
