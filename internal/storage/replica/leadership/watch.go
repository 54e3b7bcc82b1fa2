package leadership

import (
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A leader cannot tell that its own link is slow, and can do nothing while it waits for its disk. So when writes are
// overdue, each follower pings it, and holds the outcome against its own disk and its link to the other follower.
// It takes both followers to depose a leader.
const (
	// A ping gets minPingTimeout, and timeoutPerDelay times the worst recent delay.
	minPingTimeout, maxPingTimeout = 250 * time.Millisecond, 2 * time.Second
	timeoutPerDelay                = 4
	// A leader is distrusted for distrustFor if it takes distrustRatio times as long as is usual for a follower, and
	// twice the worst: for slowPings pings, of which a very slow one counts twice, or for one step of longStall.
	distrustFor   = 2 * time.Second
	distrustRatio = 8
	slowPings     = 3
	longStall     = 750 * time.Millisecond
	// A follower tries its own disk once the leader has stalled for shortStall, since the two may share one.
	shortStall = 200 * time.Millisecond
	// pingLife is how long a ping counts for the next.
	pingLife = 3 * time.Second
)

// watch is what a follower has seen of its leader.
type watch struct {
	roundTrips [raft.Size]gauge
	// lateness is that of this process's own timers.
	lateness gauge
	// slowPings counts the recent ones of the leader of term. It is distrusted until distrustedUntil.
	term                    uint64
	slowPings               int
	judged, distrustedUntil time.Time
	cause                   Cause
	wantsProbe              bool
}

// Pinged reports a peer's answer to a ping. A leader's answer says for how long it has been stalled in one step.
func (m *Machine) Pinged(now time.Time, peer int, roundTrip, stall time.Duration) {
	m.judge(now, peer, roundTrip, stall)
	m.watch.roundTrips[peer].observe(now, roundTrip)
}

// TimedOut reports a ping that the leader has not answered. That earns it no more patience.
func (m *Machine) TimedOut(now time.Time, leader int, after time.Duration) {
	m.judge(now, leader, after, 0)
}

func (m *Machine) judge(now time.Time, peer int, roundTrip, stall time.Duration) {
	w := &m.watch
	if peer == m.shard.Leader && !m.leads() {
		linkIsSlow, diskIsSlow := m.judgeLink(now, peer, roundTrip), m.judgeStall(now, now.Add(-roundTrip), stall)
		if linkIsSlow || diskIsSlow {
			w.distrustedUntil, w.cause = now.Add(distrustFor), SlowDisk
			if linkIsSlow {
				w.cause = SlowLink
			}
		}
	}
}

// WasLate reports by how much one of this process's timers was late.
func (m *Machine) WasLate(now time.Time, by time.Duration) { m.watch.lateness.observe(now, by) }

// crowding returns the longest that this process or its leader has lately been held up on its own machine.
// In an overload a leader answers far later than an idle follower does. So would its successor.
func (m *Machine) crowding(now time.Time, leader int) time.Duration {
	own, theirs := &m.pace, m.peer(leader)
	return max(m.watch.lateness.at(now).Peak,
		own.sync.at(now).Peak, own.apply.at(now).Peak, theirs.Sync.Peak, theirs.Apply.Peak)
}

func isFarBeyond(d time.Duration, usual Delay) bool {
	return d > distrustRatio*usual.Mean && d > 2*usual.Peak
}

func (m *Machine) judgeLink(now time.Time, leader int, roundTrip time.Duration) (isSlow bool) {
	w := &m.watch
	third := &w.roundTrips[raft.Third(m.Self, leader)]
	if now.Sub(w.judged) > pingLife {
		w.slowPings = 0
	}
	w.judged = now
	switch isSlow := roundTrip > max(slowFloor, timeoutPerDelay*m.crowding(now, leader)); {
	case isSlow && now.Sub(third.observed) >= pingLife:
		w.slowPings = 1 // the next comes with a ping of the other follower
	case !isSlow || !isFarBeyond(roundTrip, third.at(now)):
		w.slowPings = max(0, w.slowPings-1) // a link that drops packets lets some pings through at once
		return false
	case roundTrip >= minPingTimeout:
		w.slowPings += 2
	default:
		w.slowPings++
	}
	w.slowPings = min(w.slowPings, slowPings)
	return w.slowPings == slowPings
}

// Doubts reports whether a follower needs to ping both peers to judge its leader.
func (m *Machine) Doubts() bool {
	leader := m.shard.Leader
	return m.watch.slowPings > 0 && m.watch.slowPings < slowPings && leader != raft.None && !m.leads() &&
		m.peer(raft.Third(m.Self, leader)).Reachable
}

// judgeStall takes the stall that a ping, sent at the given time, has found.
func (m *Machine) judgeStall(now, sent time.Time, stall time.Duration) (isSlow bool) {
	if stall < shortStall {
		return false
	}
	ended := m.pace.sync.observed
	if began := ended.Add(-m.pace.lastSync); began.Before(now.Add(-stall)) {
		m.watch.wantsProbe = true
		return false
	}
	// This disk has done a whole sync in the middle of the leader's stall.
	return stall >= longStall && !ended.After(sent) && isFarBeyond(stall, m.pace.sync.at(now))
}

// watchLeader acts on what the pings have shown.
func (m *Machine) watchLeader() {
	w := &m.watch
	if w.term != m.shard.Term {
		w.term, w.slowPings, w.distrustedUntil = m.shard.Term, 0, time.Time{}
	}
	m.actions.ProbeDisk, w.wantsProbe = w.wantsProbe, false
}

func (m *Machine) trustsLeader() bool { return m.Trusts(m.now) && !m.peer(m.shard.Leader).isAway() }

// Trusts reports whether a follower has no complaint about its leader's speed.
func (m *Machine) Trusts(now time.Time) bool { return !now.Before(m.watch.distrustedUntil) }

// PingTimeout returns how long a follower waits for its leader. On an overloaded machine every write is overdue
// and every ping is slow, and elections would only add to the load. So the timeout follows the recent delays.
func (m *Machine) PingTimeout(now time.Time, leader int) time.Duration {
	delay := max(m.watch.roundTrips[leader].at(now).Peak, m.crowding(now, leader))
	return min(minPingTimeout+timeoutPerDelay*delay, maxPingTimeout)
}
