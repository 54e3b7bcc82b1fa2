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

import "time"

const (
	// The delay may exceed its baseline by a share of that, plus some slack.
	allowedShare = 0.3
	allowedSlack = 500 * time.Microsecond
	// gain is how much one review changes the rate, if the delay is off by the whole allowance.
	gain = 0.06
)

const (
	// period is the time between two reviews of the rate.
	period = 150 * time.Millisecond
	// Results stop for the first pausePeriods of each cycle. Queues drain in the first, and the last gives
	// the baseline. Cycles follow the wall clock, so that all servers pause together. A pause is shorter
	// than the time after which a storage node parks an idle scan.
	cyclePeriods, pausePeriods = 32, 2

	// Rates are in bytes a second. leastRate lets an export end, whatever is wrong with the cluster.
	leastRate, firstRate = 2 << 20, 16 << 20
	// One review changes the rate by a factor within these bounds.
	deepestCut, steepestRise = 0.6, 1.6
	// burst is how much unused time a result may make up for, since timers fire late.
	burst = 20 * time.Millisecond

	// Results yield until nothing else has been served for quietTime. What was learned is kept for memoryTime.
	quietTime, memoryTime = 2 * time.Second, 30 * time.Second
)

// An Observation is what the panel showed during one period.
type Observation struct {
	// Delay is the usual time of a call, or zero if no node answers.
	Delay time.Duration
	// Busy says that some node has served a write or a small query.
	Busy bool
}

// A Machine sets the rate of one server's large results. It has no clock, and does no I/O.
//
// It compares the delay with a baseline: what the delay is while large results pause. A delay that they don't
// cause, such as that of distance, of overload or of sick machines, is in the baseline too, and so costs them nothing.
type Machine struct {
	busyAt time.Time // when the panel was last busy
	rate   float64
	// baseline is zero until the first observation. smoothed is a short average of the delay.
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
	if now.Sub(m.busyAt) >= quietTime {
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

// Review ends a period.
func (m *Machine) Review(now time.Time, seen Observation) {
	began, wasYielding := m.reviewed, m.Rate(now) > 0
	achieved := float64(m.taken) / now.Sub(began).Seconds()
	m.reviewed, m.taken = now, 0
	if seen.Busy {
		if now.Sub(m.busyAt) > memoryTime {
			*m = Machine{rate: firstRate, reviewed: now, calm: 4}
		}
		m.busyAt = now
	}
	paused := m.resumeAt.Sub(began) > period/2
	switch {
	case !wasYielding || seen.Delay == 0:
		return
	case paused && m.resumeAt.Sub(now) > period/2: // queues are draining
	case paused:
		m.learnBaseline(seen.Delay)
	default:
		m.achieved = max(achieved, 0.85*m.achieved)
		m.adjust(seen.Delay)
	}
	if intoCycle := now.Sub(now.Truncate(cyclePeriods * period)); m.isBinding() && intoCycle < period {
		m.resumeAt = now.Add(pausePeriods*period - intoCycle)
	}
}

// isBinding reports whether the rate, and nothing else, has lately held the results back.
// Only then are all windows full, so that a pause stops the whole tree.
func (m *Machine) isBinding() bool { return m.achieved > 0.7*m.rate }

func (m *Machine) learnBaseline(delay time.Duration) { m.baseline += (delay - m.baseline) / 3 }

// adjust moves the rate in proportion to the room that is left below the allowed delay.
func (m *Machine) adjust(delay time.Duration) {
	if m.baseline == 0 {
		m.baseline, m.smoothed = delay, delay
	}
	m.smoothed += (delay - m.smoothed) / 2
	// At the least rate, the results are not what others wait for.
	if m.smoothed < m.baseline || m.rate <= leastRate {
		m.learnBaseline(m.smoothed)
	}
	allowance := allowedShare*float64(m.baseline) + float64(allowedSlack)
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
