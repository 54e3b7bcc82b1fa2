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
	// A trial holds the primary back, so the wait for the next doubles with each that it wins, up to maxWins times.
	maxWins = 3
)

// A pace finds a node that is merely slow. Some input always sets the merge's pace, so being
// waited for proves nothing. The only test is to try a spare, and compare the two rates.
//
// A period runs from one frame's delivery to another's, and has the work of the frames that came in it. Periods of
// a fixed length would cut a slow node's frames apart, and show it at twice its rate and at none, in turn.
type pace struct {
	// The period so far runs from began to delivered. Both are zero until the first frame.
	began, delivered mark
	work             int
	progressed       bool // a Progress record came
	waited           time.Duration
	own              time.Duration // the part of waited for which the node was not itself waiting
	frameWork        int           // of the latest frame

	best float64
	// tolerated is the rate above which the node is not questioned, since a spare did no better.
	tolerated float64
	// lag sums the latest periods in a row in which the input held up the merge. overdue is the period
	// so far, if it does so even with a frame that came now.
	lag, overdue measure
	fall         fall
	trial        *trial
	wins         int // the trials in which the primary delivered first, despite the spare's head start
	// revertTo is a node that was replaced in a trial, and was the faster one.
	revertTo *topology.Node
}

// A mark is a moment, and all that the node had sent on its link by then.
type mark struct {
	at        time.Time
	linkBytes uint64
}

// A measure is what happened in some time.
type measure struct {
	length, waited, own time.Duration
	work                int
	linkBytes           uint64 // of all streams from the node
}

func (m measure) rate() float64     { return float64(m.work) / m.length.Seconds() }
func (m measure) linkRate() float64 { return float64(m.linkBytes) / m.length.Seconds() }

// ownShare returns the part of the time for which the merge waited, and the node did not.
func (m measure) ownShare() float64 { return m.own.Seconds() / m.length.Seconds() }

func (m measure) plus(o measure) measure {
	return measure{m.length + o.length, m.waited + o.waited, m.own + o.own, m.work + o.work, m.linkBytes + o.linkBytes}
}

// A trial is a spare's first periods, after it replaced a node that seemed slow.
type trial struct {
	replaced *topology.Node
	before   measure
	periods  int
}

func newPace() pace { return pace{tolerated: math.Inf(1)} }

// restart begins the measurements anew. If they are a trial, replaced is the node that seemed slow.
func (p *pace) restart(now mark, replaced *topology.Node) {
	p.trial = nil
	if replaced != nil {
		p.trial = &trial{replaced: replaced, before: p.lag.plus(p.overdue)}
	}
	p.lag, p.fall.low, p.delivered, p.wins = measure{}, measure{}, now, 0
	p.beginPeriod()
}

func (p *pace) beginPeriod() {
	p.began, p.overdue = p.delivered, measure{}
	p.work, p.progressed, p.waited, p.own = 0, false, 0, 0
}

func (p *pace) until(end mark) measure {
	return measure{end.at.Sub(p.began.at), p.waited, p.own, p.work, end.linkBytes - p.began.linkBytes}
}

// holdsUp reports whether the input has kept the merge from a rate that it might have.
// A node that says it is waiting too may only have a slow link, so a steep fall counts even then.
func (p *pace) holdsUp(m measure) bool {
	return m.ownShare() > 1./3 && m.rate() < p.tolerated || m.waited > m.length/2 && m.rate() < p.best/4
}

// Consumed reports a record that the merge has taken. Its weight is about what it costs to make and
// move. If all counted alike, a run of series that compress badly would look like a node slowing down.
func (m *Machine) Consumed(record stream.Record) {
	const recordWork = 2 << 10
	switch record.Kind() {
	case stream.Progress:
		m.pace.progressed = true
	case stream.Blocks:
		m.pace.frameWork += recordWork * record.Summary().Count
	default:
		m.pace.frameWork += recordWork + len(record)
	}
}

// finishFrame adds a frame that has been consumed to the period, and ends that if it is long enough.
func (m *Machine) finishFrame(now time.Time) {
	p := &m.pace
	if p.delivered.at.After(p.began.at) { // or the frame was made before the period
		p.work += p.frameWork
	}
	last := p.until(p.delivered)
	if last.length < period {
		return
	}
	if p.progressed && p.work == 0 { // the node works, at a rate that cannot be measured
		p.restart(p.delivered, nil)
		return
	}
	p.beginPeriod()
	p.fall.add(last)
	switch {
	case p.trial != nil:
		m.judgeTrial(now, last)
	case p.holdsUp(last):
		p.lag = p.lag.plus(last)
	default:
		p.lag, p.best, p.tolerated = measure{}, max(p.best, last.rate()), max(p.tolerated, m.tolerate(last.rate()))
	}
}

// reviewWait judges a frame that has not come yet, as if it came now. Frames grow, so it may be twice the last.
func (m *Machine) reviewWait(now mark) {
	p := &m.pace
	soonest := p.until(now)
	soonest.work += 2 * p.frameWork
	p.overdue = measure{}
	switch {
	case p.began.at.IsZero() || soonest.length < period || p.progressed && soonest.work == 0:
	case p.trial != nil:
		if p.trial.isMuchSlower(soonest) && (m.Route.Tier == 0 || soonest.length >= 2*period) {
			m.judgeTrial(now.at, soonest)
		}
	case p.holdsUp(soonest):
		p.overdue = soonest
	}
}

func (t *trial) isMuchSlower(after measure) bool {
	return after.rate() < t.before.rate()/3 && after.ownShare() > 3./4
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
	slower := after.rate() < before.rate()*0.9
	if m.leavesSite(t.replaced, m.primary.node) {
		if slower = after.rate() < farGain*before.rate(); slower && t.periods < lastingPeriods/2 {
			return // its window takes some round trips to grow
		}
	}
	muchSlower := t.isMuchSlower(after)
	// The first period goes into filling windows, which only for a replica is quickly done.
	// A new subtree then tries out its own children, and going back would start that anew.
	if t.periods < 2 && (tier > 0 || !muchSlower) || slower && !muchSlower && t.periods < 2+tier*lastingPeriods {
		return
	}
	// Both nodes may be on one slow machine. So the best rate is only halved, and a few more trials follow.
	p.trial, p.best, p.tolerated = nil, max(p.best/2, after.rate()), m.tolerate(max(before.rate(), after.rate()))
	p.fall = fall{peak: max(p.fall.peak/2, after.rate())}
	if slower {
		p.revertTo = t.replaced
	}
	// A node is not to blame if its link was busy with other streams, or if other inputs held the rate down.
	switch {
	case after.rate() > 3*before.rate() && after.linkRate() > 2*before.linkRate() && before.ownShare() > 3./4:
		m.Health.blame(now, t.replaced, slow, "it is slow")
	case muchSlower && after.linkRate() < before.linkRate()/2:
		m.Health.blame(now, m.primary.node, slow, "it is slow")
	}
}

// considerTrial gives a spare the chance to replace a slow primary, or undoes a trial that failed.
func (m *Machine) considerTrial(now time.Time) {
	p, tier := &m.pace, m.Route.Tier
	if node := p.revertTo; node != nil {
		p.revertTo = nil
		if !node.Is(m.primary.node) && !m.Barred(node) {
			m.compete(Trying, node)
		}
		return
	}
	lag, enough := p.lag.plus(p.overdue), slowPeriods*(1+tier)
	if lag.ownShare() > 1./3 {
		enough = slowPeriods + tier
	}
	if lag.length < time.Duration(enough<<p.wins)*period {
		return
	}
	node, rank := m.next(now)
	worthTrying := rank == healthy || rank <= slow && lag.length >= lastingPeriods*period
	if node != nil && m.leavesSite(m.primary.node, node) {
		if worthTrying = worthTrying && p.deservesFarTrial(); worthTrying && p.fall.low.length > 0 {
			p.lag = p.fall.low // the rate to beat is the present one
		}
	}
	if node != nil && worthTrying && m.Health.trialBudget.AllowN(now, 1) {
		m.compete(Trying, node)
		m.spare.onTrial = true
	}
}
