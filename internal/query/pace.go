package query

import (
	"math"
	"time"

	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	pacePeriod = 100 * time.Millisecond
	// slowPeriods in a row make a node worth a trial of another. It gets one more for each
	// tier below it, whose own trials cause dips, and as many again if it says that the fault lies there.
	slowPeriods = 2
	// lastingPeriods make even a suspect worth a trial.
	lastingPeriods = 6
	// noiseMargin is how near two periods' rates are when nothing has changed.
	noiseMargin = 0.9
)

// A pace finds a node that is merely slow. Some input always sets the merge's
// pace, so that alone proves nothing. The test is to try a spare, and the rate
// that a fruitless trial failed to beat is not questioned again until it drops.
type pace struct {
	tier int
	// The period so far.
	since   time.Time // zero until the first frame
	work    int
	carried uint64 // the link's count at since
	waited  time.Duration
	own     time.Duration // the part of waited that the node did not spend waiting itself

	// Rates are in work a second.
	best, tolerated float64
	lag             lag
	trial           *trial
}

// A lag is a run of periods in which an input held up the merge.
type lag struct {
	periods int
	// rate and ownShare are means. A node with a small share is waiting too,
	// perhaps only because its own link is slow.
	rate, ownShare float64
	// linkRate is the mean of all the bytes that came from the node, a second.
	linkRate float64
}

// A trial is a spare's first periods, after it replaced a node that seemed slow.
type trial struct {
	replaced *topology.Node
	lag      lag
	periods  int
}

// A verdict is the outcome of a trial.
type verdict int

const (
	undecided verdict = iota
	spareIsFaster
	spareIsSlower
	spareIsSlow // so much so that it is the one to blame
)

func newPace(tier int) pace { return pace{tier: tier, tolerated: math.Inf(1)} }

// count weighs a record by about what it costs to make and move. Counted alike, a
// stretch of series that do not compress would look like a node slowing down.
func (p *pace) count(record stream.Record) {
	const recordBytes = 2 << 10
	p.work += recordBytes + len(record)
}

// margin is how far the rate must drop for another trial. Trying a replica costs
// a frame, and trying a subtree costs all its windows.
func (p *pace) margin() float64 {
	if p.tier == 0 {
		return 2. / 3
	}
	return 1. / 3
}

// isSlow reports whether a spare should be tried.
func (p *pace) isSlow() bool {
	if p.lag.ownShare > 1./3 {
		return p.lag.periods >= slowPeriods+p.tier
	}
	return p.lag.periods >= slowPeriods*(1+p.tier)
}

// restart begins the measurements for another node. If that is on trial, replaced is the slow one.
func (p *pace) restart(replaced *topology.Node, now time.Time, carried uint64) {
	p.trial = nil
	if replaced != nil {
		p.trial = &trial{replaced: replaced, lag: p.lag}
	}
	p.since, p.carried, p.work, p.waited, p.own, p.lag = now, carried, 0, 0, 0, lag{}
}

// review ends the period if it is over. With a verdict it returns the node that was replaced.
func (p *pace) review(now time.Time, carried uint64) (verdict, *topology.Node) {
	elapsed := now.Sub(p.since)
	if p.since.IsZero() || elapsed < pacePeriod {
		return undecided, nil
	}
	rate := float64(p.work) / elapsed.Seconds()
	share, ownShare := float64(p.waited)/float64(elapsed), float64(p.own)/float64(elapsed)
	linkRate := float64(carried-p.carried) / elapsed.Seconds()
	p.since, p.carried, p.work, p.waited, p.own = now, carried, 0, 0, 0
	switch {
	case p.trial != nil:
		return p.judge(rate, linkRate, ownShare)
	case ownShare > 1./3 && rate < p.tolerated, share > 1./2 && rate < p.best/4:
		l := &p.lag
		l.periods++
		l.rate += (rate - l.rate) / float64(l.periods)
		l.linkRate += (linkRate - l.linkRate) / float64(l.periods)
		l.ownShare += (ownShare - l.ownShare) / float64(l.periods)
	default:
		p.lag, p.best, p.tolerated = lag{}, max(p.best, rate), max(p.tolerated, rate*p.margin())
	}
	return undecided, nil
}

func (p *pace) judge(rate, linkRate, ownShare float64) (verdict, *topology.Node) {
	t := p.trial
	// The first period goes into filling windows, which for a replica is quickly done.
	muchSlower := rate < t.lag.rate/3 && ownShare > 3./4
	slower := rate < t.lag.rate*noiseMargin
	if t.periods++; t.periods < 2 && (p.tier > 0 || !muchSlower) {
		return undecided, nil
	}
	// A new subtree tries out its own children first, and going back would start that anew.
	if slower && !muchSlower && t.periods < 2+p.tier*lastingPeriods {
		return undecided, nil
	}
	// The spare may be on the same slow machine, so a rate far below the best
	// halves the best, and it takes a few trials to give up on it.
	p.trial, p.best, p.tolerated = nil, max(p.best/2, rate), max(t.lag.rate, rate)*p.margin()
	// A node is not to blame if its link was busy with other streams, or with one that
	// was just dropped. With a lesser share of the waiting, others may have held the rate down.
	switch {
	case rate > 3*t.lag.rate && linkRate > 2*t.lag.linkRate && t.lag.ownShare > 3./4:
		return spareIsFaster, t.replaced
	case muchSlower && linkRate < t.lag.linkRate/2:
		return spareIsSlow, t.replaced
	case slower:
		return spareIsSlower, t.replaced
	default:
		return undecided, nil
	}
}
