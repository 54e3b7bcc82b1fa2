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
	// The delay may exceed its baseline by a share of that, plus some slack.
	allowedShare = 0.3
	allowedSlack = 500 * time.Microsecond
	// gain is how much one review changes the rate, if the delay is off by the whole allowance.
	gain = 0.06
	// The allowance is as above at usualRate, and falls with the rate to this power.
	usualRate, evening = 64 << 20, 0.15
)

const (
	// period is the time between two reviews of the rate.
	period = 150 * time.Millisecond
	// Results stop for the first pausePeriods of each cycle. Queues drain in the first, and the last gives
	// the baseline. Cycles follow the wall clock, so that all servers pause together. A pause is shorter
	// than the time after which a storage node parks an idle scan.
	cyclePeriods, pausePeriods = 32, 2

	// Rates are in bytes a second. leastRate lets an export end, whatever is wrong with the cluster.
	leastRate, firstRate = 1 << 20, 16 << 20
	// One review changes the rate by a factor within these bounds. While it rises, the windows of each
	// tier grow with it, so the tiers below run ahead, and a steeper rise would flood them.
	deepestCut, steepestRise = 0.6, 1.35
	// firstCalm makes the first rate rise quickly.
	firstCalm = 4
	// achievedDecay is what is left, after each period, of the highest rate achieved.
	achievedDecay = 0.85
	// burst is how much unused time a result may make up for, since timers fire late.
	burst = 20 * time.Millisecond

	// Results yield until nothing else has been served for quietTime, or for firstQuiet after a lone write or query.
	firstQuiet, quietTime = 400 * time.Millisecond, 2 * time.Second
	// memoryTime is how long the rate and the baseline are kept after that.
	memoryTime = 30 * time.Second
)

// A Machine sets the rate of one server's large results. It has no clock, and does no I/O.
//
// It compares the delay with a baseline: what the delay is while large results pause. A delay that they don't
// cause, such as that of distance, of overload or of sick machines, is in the baseline too, and so costs them nothing.
type Machine struct {
	// servedAt is the time of the last write or small query, and results yield until yieldsTo.
	servedAt, yieldsTo time.Time
	rate               float64
	// baseline is zero until the first pause has ended. smoothed is a short average of the delay.
	baseline, smoothed time.Duration
	// calm counts the periods in a row that left most of the allowed delay unused.
	calm int

	reviewed time.Time
	taken    int       // bytes since then
	paidAt   time.Time // when the bytes taken so far are paid for
	// achieved is the highest rate of the last few periods.
	achieved float64
	// resumeAt is the end of the latest pause.
	resumeAt time.Time
}

// Rate returns the bytes a second that large results may take together, or zero for no limit.
func (m *Machine) Rate(now time.Time) float64 {
	if !now.Before(m.yieldsTo) {
		return 0
	}
	return m.rate
}

// Take counts a frame of a large result, and returns the time before which that result must take no other.
func (m *Machine) Take(now time.Time, bytes int) (next time.Time) {
	m.taken += bytes
	rate := m.Rate(now)
	if rate == 0 {
		return now
	}
	m.paidAt = latest(m.paidAt, now.Add(-burst), m.resumeAt).Add(time.Duration(float64(bytes) / rate * 1e9))
	return m.paidAt
}

// NextReview returns the end of the period in which now lies.
func NextReview(now time.Time) time.Time { return now.Truncate(period).Add(period) }

// Served reports that some node served a write or a small query at that time.
func (m *Machine) Served(now, at time.Time) {
	switch {
	case now.Sub(at) > firstQuiet:
	case now.Sub(m.servedAt) > memoryTime:
		*m = Machine{
			servedAt: at, yieldsTo: at.Add(firstQuiet), rate: firstRate, calm: firstCalm,
			reviewed: now, resumeAt: now.Add(NextReview(now).Sub(now) + period),
		}
	case at.Sub(m.servedAt) > period/2: // or else it may be the same one, as another answer tells of it
		m.servedAt, m.yieldsTo = at, at.Add(quietTime)
	}
}

// Review ends a period, in which calls took delay. That is zero if no node answers.
func (m *Machine) Review(now time.Time, delay time.Duration) {
	began := m.reviewed
	achieved := float64(m.taken) / now.Sub(began).Seconds()
	if m.reviewed, m.taken = now, 0; m.Rate(now) == 0 {
		return
	}
	switch {
	case delay == 0:
	case m.resumeAt.Sub(now) > period/2: // queues are draining
	case m.resumeAt.Sub(began) > period/2:
		m.learnBaseline(delay)
	default:
		m.achieved = max(achieved, achievedDecay*m.achieved)
		m.adjust(delay)
	}
	if intoCycle := now.Sub(now.Truncate(cyclePeriods * period)); intoCycle < period {
		m.resumeAt = latest(m.resumeAt, now.Add(pausePeriods*period-intoCycle))
	}
}

// isBinding reports whether the rate, and nothing else, has lately held the results back.
// Only then are all windows full, so that a pause stops the whole tree.
func (m *Machine) isBinding() bool { return m.achieved > 0.7*m.rate }

// learnBaseline takes the delay at the end of a pause. One is noisy, so it counts in full only if the old baseline is clearly wrong.
func (m *Machine) learnBaseline(delay time.Duration) {
	switch {
	case m.baseline == 0 || delay < m.baseline/2:
		m.baseline, m.smoothed = delay, delay
	case delay > m.baseline && !m.isBinding(): // the tree may still have been filling its windows
	case delay > 2*m.baseline && m.rate <= leastRate:
		m.baseline = delay
	default:
		m.baseline = (2*m.baseline + delay) / 3
	}
}

// adjust moves the rate in proportion to the room that is left below the allowed delay.
func (m *Machine) adjust(delay time.Duration) {
	// A delay below the baseline needs no pause to prove it.
	if m.smoothed = (m.smoothed + delay) / 2; m.smoothed < m.baseline {
		m.baseline = (2*m.baseline + m.smoothed) / 3
	}
	allowance := allowedShare*float64(m.baseline) + float64(allowedSlack)
	// A slow server allows a little more than a fast one. Otherwise, whichever had the highest baseline would take all.
	allowance *= math.Pow(usualRate/m.rate, evening)
	room := min(1.5, 1-float64(delay-m.baseline)/allowance)
	if m.calm++; room < 0.5 {
		m.calm = 0
	}
	switch {
	case room < 0:
		m.rate = max(leastRate, min(m.rate, 1.25*m.achieved)*max(deepestCut, 1+gain*room))
	case m.isBinding(): // or else a higher rate would go untested, and be far too high once it is used
		// The longer it has been calm, the farther the limit must be.
		m.rate *= min(steepestRise, 1+gain*room*float64(max(1, m.calm*m.calm/4)))
	}
}

func latest(first time.Time, others ...time.Time) time.Time {
	for _, t := range others {
		if t.After(first) {
			first = t
		}
	}
	return first
}
