// Package yield makes large results take only what writes and small queries leave.
//
// Whatever an export runs short of, a core, a link or a disk, a queue grows there, and a write or a small
// query has to stand in it. So a server that is sending large results times tiny calls to a panel of
// nodes, and sets its results' rate so that those take only a little longer than they would without them.
// Credit carries that rate down the tree. To the tiers below it looks like a slow client, so no node
// is taken for a straggler, and the server needs no writes of its own to see the queues.
//
// A Machine makes the decisions, a panel does the measuring, and a Brake joins the two to a clock and a network.
package yield

import (
	"math"
	"time"
)

const (
	// period is the time between two reviews of the rate.
	period = 150 * time.Millisecond
	// Results stop for the first pausePeriods of each cycle. Queues drain in the first, and the last gives
	// the baseline. Cycles follow the wall clock, so that all servers pause together. A pause is shorter
	// than the time after which a storage node parks an idle scan.
	cyclePeriods, pausePeriods = 32, 2

	// Results yield until nothing else has been served for quietTime, or for firstQuiet after a lone write or query.
	firstQuiet, quietTime = 400 * time.Millisecond, 2 * time.Second
	// memoryTime is how long the rate and the baseline are kept after that.
	memoryTime = 30 * time.Second
)

// The allowance is how far the delay may exceed its baseline: a share of that, plus some slack.
const (
	allowedShare = 0.3
	allowedSlack = 1500 * time.Microsecond
	// That holds at usualRate. The allowance falls with the rate to the power of evening. Otherwise,
	// of several servers, the one that happened to measure the highest baseline would take all.
	usualRate, evening = 64 << 20, 0.2
)

// Rates are in bytes a second.
const (
	// The least rate lets an export end, whatever is wrong with the cluster. It grows with the
	// shards, since a tree that is read more slowly spends its time on opening parked scans.
	leastRate, leastShardRate = 1 << 20, 16 << 10
	// The first rate is firstRate, or firstShardRate for each shard if that is more.
	firstRate, firstShardRate = 16 << 20, 64 << 10
	// gain is how much one review changes the rate, if the delay is off by the whole allowance.
	gain = 0.06
	// One review changes the rate by a factor within these bounds. While it rises, the windows of each
	// tier grow with it, so the tiers below run ahead, and a steeper rise would flood them.
	deepestCut, steepestRise = 0.6, 1.35
	// firstCalm makes the first rate rise quickly.
	firstCalm = 4
	// burst is how much unused time a result may make up for, since timers fire late.
	burst = 20 * time.Millisecond
)

// A Machine sets the rate of one server's large results. It has no clock, and does no I/O.
//
// It compares the delay with a baseline: what the delay is while large results pause. A delay that they don't
// cause, such as that of distance, of overload or of sick machines, is in the baseline too, and so costs them nothing.
type Machine struct {
	// Shards is the number in the cluster.
	Shards int

	// servedAt is the time of the last write or small query, and results yield until yieldsTo.
	servedAt, yieldsTo time.Time
	rate               float64
	// baseline is zero until the first pause has ended. smoothed is a short average of the delay.
	baseline, smoothed time.Duration
	// calm counts the periods in a row that left most of the allowance unused.
	calm int

	paidAt   time.Time // when the bytes taken so far are paid for
	resumeAt time.Time // the end of the latest pause

	// taken and waited are the results' bytes and their wait for the rate, since the last review.
	reviewed time.Time
	taken    int
	waited   time.Duration
	// achieved and held are the same for each second, as the highest of the last few periods.
	achieved, held float64
}

// Rate returns the bytes a second that large results may take together, or zero for no limit.
func (m *Machine) Rate(now time.Time) float64 {
	if !now.Before(m.yieldsTo) {
		return 0
	}
	return m.rate
}

// Take counts a frame of a large result, and returns the time before which that result must take no other.
// That is zero while results need not yield.
func (m *Machine) Take(now time.Time, bytes int) (next time.Time) {
	if m.Rate(now) == 0 {
		return time.Time{}
	}
	from := latest(m.paidAt, now.Add(-burst), m.resumeAt)
	m.paidAt = from.Add(time.Duration(float64(bytes) / m.rate * float64(time.Second)))
	m.taken += bytes
	m.waited += max(0, m.paidAt.Sub(latest(from, now)))
	return m.paidAt
}

// Served reports that some node served a write or a small query at that time.
func (m *Machine) Served(now, at time.Time) {
	switch {
	case now.Sub(at) > firstQuiet:
	case now.Sub(m.servedAt) > memoryTime: // begin anew, with a pause
		*m = Machine{
			Shards: m.Shards, servedAt: at, yieldsTo: at.Add(firstQuiet),
			rate: float64(max(firstRate, firstShardRate*m.Shards)), calm: firstCalm,
			reviewed: now, resumeAt: now.Add(untilReview(now) + period),
		}
	case at.Sub(m.servedAt) > period/2: // or else it may be the same one, as another answer tells of it
		m.servedAt, m.yieldsTo = at, at.Add(quietTime)
	}
}

// untilReview returns what is left of the period in which now lies.
func untilReview(now time.Time) time.Duration { return period - now.Sub(now.Truncate(period)) }

// Review ends a period, in which calls took delay. That is zero if no node answers.
func (m *Machine) Review(now time.Time, delay time.Duration) {
	began, taken, waited := m.reviewed, m.taken, m.waited
	if m.reviewed, m.taken, m.waited = now, 0, 0; m.Rate(now) == 0 {
		return
	}
	switch seconds := max(now.Sub(began), period).Seconds(); {
	case delay == 0:
	case m.resumeAt.Sub(now) > period/2: // queues are draining
	case m.resumeAt.Sub(began) > period/2:
		m.learnBaseline(delay)
	default:
		const decay = 0.85
		m.achieved = max(float64(taken)/seconds, decay*m.achieved)
		m.held = max(waited.Seconds()/seconds, decay*m.held)
		m.followDown(delay)
		if taken > 0 || m.paidAt.After(began) { // or else results have ended or stalled, and the delay is not theirs
			m.adjust(delay)
		}
	}
	if intoCycle := now.Sub(now.Truncate(cyclePeriods * period)); intoCycle < period {
		m.resumeAt = latest(m.resumeAt, now.Add(pausePeriods*period-intoCycle))
	}
}

// isBinding reports whether the rate has lately held the results back. A tree
// that often stalls achieves far less than the rate, and is still held between its stalls.
func (m *Machine) isBinding() bool { return m.held > 0.2 }

func (m *Machine) least() float64 { return float64(max(leastRate, leastShardRate*m.Shards)) }

// learnBaseline takes the delay at the end of a pause. One is noisy, so it replaces
// the baseline only if that is clearly wrong. followDown corrects one that is a little too high.
func (m *Machine) learnBaseline(delay time.Duration) {
	switch {
	case m.baseline == 0:
		m.baseline, m.smoothed = delay, delay
	case delay < m.baseline/2:
		m.baseline = delay * 5 / 4
	case delay > m.baseline && !m.isBinding(): // the windows had room, so the tree may have gone on filling them
	case delay > m.baseline && m.rate < 2*m.least():
		m.baseline = delay
	default:
		m.baseline = (2*m.baseline + delay) / 3
	}
}

// followDown lowers the baseline to a delay that lasts, which needs no pause to prove it.
func (m *Machine) followDown(delay time.Duration) {
	if m.smoothed = (3*m.smoothed + delay) / 4; m.smoothed < m.baseline {
		m.baseline = (2*m.baseline + m.smoothed) / 3
	}
}

// adjust moves the rate in proportion to the room that is left in the allowance.
func (m *Machine) adjust(delay time.Duration) {
	allowance := (allowedShare*float64(m.baseline) + float64(allowedSlack)) * math.Pow(usualRate/m.rate, evening)
	room := min(1.5, 1-float64(delay-m.baseline)/allowance)
	if m.calm++; room < 0.5 {
		m.calm = 0
	}
	switch {
	case room < 0 && m.isBinding():
		m.rate *= max(deepestCut, 1+gain*room)
	case room < 0: // a cut does nothing until it reaches what the results achieve
		m.rate = max(deepestCut*m.rate, min(m.rate, m.achieved))
	case m.isBinding(): // or else a higher rate would go untested, and be far too high once it is used
		// The longer it has been calm, the farther the limit must be.
		m.rate *= min(steepestRise, 1+gain*room*float64(max(1, m.calm*m.calm/4)))
	}
	m.rate = max(m.rate, m.least())
}

func latest(first time.Time, others ...time.Time) time.Time {
	for _, t := range others {
		if t.After(first) {
			first = t
		}
	}
	return first
}
