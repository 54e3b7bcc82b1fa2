package leadership

import (
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A leader cannot tell that its own link is slow, and can do nothing while it waits for its disk. So when writes are
// overdue, each follower pings it, and holds the outcome against its own disk and its link to the other follower.
// It takes both followers to depose a leader. A pair has only one. Its yardstick is the link to the writer that is
// waiting, and it can only complain to the leader, which then hands over.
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
	// After a slow ping a follower goes on pinging by itself for doubtFor, and in all for at most maxDoubt.
	doubtFor, maxDoubt = time.Second, 10 * time.Second
	// Pings are padded once one has taken padAfter.
	padAfter = 10 * time.Millisecond
	// pingLife is how long a ping counts for the next.
	pingLife = 3 * time.Second
	// A new yardstick takes yardstickPings of the other follower. On uneven links a few may all be quick by chance.
	yardstickPings = 16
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
	// refusedUntil is how long it is distrusted for having said that it reaches no follower.
	refusedUntil time.Time
	// unreachedUntil is how long this replica tells it that calls to it are lost.
	unreachedUntil time.Time
	// firstSlow and lastSlow are the times of the latest run of slow pings.
	firstSlow, lastSlow time.Time
	// sluggish is when a ping last took padAfter, or a peer complained. wantsPadded says that it was the latest, and was small.
	sluggish    time.Time
	wantsPadded bool
	wantsProbe  bool
	// complains says that a pair's follower has a complaint now, and hasComplained that it has had one in this pair.
	complains, hasComplained bool
	// A pair's leader, missed, counts as silent or slow until missedUntil, though answers trickle through or it hands over.
	missed      int
	missedUntil time.Time
}

// Pinged reports a peer's answer to a ping. A leader's answer says for how long it has been stalled in one step.
func (m *Machine) Pinged(now time.Time, peer int, roundTrip, stall time.Duration) {
	m.judge(now, peer, roundTrip, stall)
	trips := &m.watch.roundTrips[peer]
	if peer != m.shard.Leader && now.Sub(trips.observed) >= pingLife {
		*trips = gauge{} // a yardstick from when this replica's own link was slow would excuse any leader
	}
	trips.observe(now, roundTrip)
	if peer == m.shard.Leader {
		m.watch.unreachedUntil = time.Time{}
		m.Served()
	}
}

// PingsWanted returns how many pings of the other follower to make in a row, and to report together.
func (m *Machine) PingsWanted(now time.Time, follower int) int {
	if m.needsBoth() || now.Sub(m.watch.roundTrips[follower].observed) < pingLife {
		return 1
	}
	return yardstickPings
}

// Refused reports that the leader has said that it reaches no follower. Its answers to other calls do not change that.
func (m *Machine) Refused(now time.Time) { m.watch.refusedUntil = now.Add(distrustFor) }

// Unreached reports a ping of the leader that has got neither an answer nor a receipt.
//
// A firewall may drop only the connections to a leader's site. Its own calls then keep ending every campaign, while no
// writer from another site reaches it. So both followers complain in their replies, and the leader hands over.
func (m *Machine) Unreached(now time.Time) { m.watch.unreachedUntil = now.Add(distrustFor) }

// Served reports that the leader's own calls arrive again.
func (m *Machine) Served() { m.watch.refusedUntil = time.Time{} }

// HeardComplaint reports that the other follower misses the leader. It may be one that loses only large packets.
func (m *Machine) HeardComplaint(now time.Time) { m.watch.sluggish = now }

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

// SlowAfter returns when to call Outstanding for a ping that has just left. A ping of so long is very slow.
func (m *Machine) SlowAfter(now time.Time, leader int) time.Duration {
	return minPingTimeout + m.crowding(now, leader)
}

// Outstanding reports a ping that the leader has yet to answer. If it will be distrusted for that ping, it is so now:
// its earlier slow answers have earned it a time-out of seconds.
func (m *Machine) Outstanding(now time.Time, leader int, age time.Duration) {
	w := &m.watch
	if leader != m.shard.Leader || m.leads() || w.slowPings == 0 || now.Sub(w.judged) > pingLife {
		return
	}
	third := &w.roundTrips[raft.Third(m.Self, leader)]
	if now.Sub(third.observed) < pingLife && age > m.crowding(now, leader) && m.blamesLeader(age, third.at(now)) {
		w.distrustedUntil, w.cause = now.Add(distrustFor), SlowLink
	}
}

// WasLate reports by how much one of this process's timers was late.
func (m *Machine) WasLate(now time.Time, by time.Duration) { m.watch.lateness.observe(now, by) }

// crowding returns how much of a ping's time the two processes' own machines may explain. In an overload a leader
// answers far later than an idle follower does, and so would its successor. It then waits for its disk and store too.
func (m *Machine) crowding(now time.Time, leader int) (most time.Duration) {
	own, theirs := &m.pace, m.peer(leader)
	// Both sync and apply the same entries, so a wait far beyond the leader's is from a pause, or for entries missed in one.
	near := func(own, theirs Delay) Delay {
		return Delay{min(own.Mean, slowRatio*theirs.Mean), min(own.Peak, slowRatio*theirs.Peak)}
	}
	sync, apply := near(own.sync.at(now), theirs.Sync), near(own.apply.at(now), theirs.Apply)
	for _, d := range [...]Delay{m.watch.lateness.at(now), sync, apply, theirs.Sync, theirs.Apply} {
		most = max(most, slowRatio*d.Mean, d.Peak)
	}
	return most
}

func isFarBeyond(d time.Duration, usual Delay) bool {
	return d > distrustRatio*usual.Mean && d > 2*usual.Peak
}

// blamesLeader reports whether a slow ping is the fault of the leader's link, given this replica's others.
// No second follower checks that in a pair, and there a ping also waits behind the entries on their way here.
// So this replica's link must show no queue at all.
func (m *Machine) blamesLeader(roundTrip time.Duration, usual Delay) bool {
	return isFarBeyond(roundTrip, usual) && (!m.needsBoth() || usual.Peak < slowFloor)
}

func (m *Machine) judgeLink(now time.Time, leader int, roundTrip time.Duration) (isSlow bool) {
	w := &m.watch
	third := &w.roundTrips[raft.Third(m.Self, leader)]
	if now.Sub(w.judged) > pingLife {
		w.slowPings = 0
	}
	isSluggish := roundTrip > padAfter+m.distance()
	if w.judged, w.wantsPadded = now, isSluggish && !m.PadsPing(now); isSluggish {
		w.sluggish = now
	}
	switch isSlow := roundTrip > max(slowFloor, m.crowding(now, leader)); {
	case isSlow && now.Sub(third.observed) >= pingLife:
		w.slowPings = 1 // the next comes with a ping of the other follower
	case !isSlow || !m.blamesLeader(roundTrip, third.at(now)):
		w.slowPings = max(0, w.slowPings-1) // a link that drops packets lets some pings through at once
		return false
	case roundTrip >= minPingTimeout:
		w.slowPings += 2
	default:
		w.slowPings++
	}
	if now.Sub(w.lastSlow) > pingLife {
		w.firstSlow = now
	}
	w.slowPings, w.lastSlow = min(w.slowPings, slowPings), now
	return w.slowPings == slowPings
}

// PadsPing reports whether the next ping of the leader should be large. A small one slips through
// a link that drops the packets of writes, but is enough to show that a link is fine.
func (m *Machine) PadsPing(now time.Time) bool {
	return now.Sub(m.watch.sluggish) < pingLife && !m.needsBoth()
}

// needsBoth reports whether every commit needs the same two replicas, whichever of them leads. No election can
// then do without a link, and on a narrow one large pings would hold up the lift.
func (m *Machine) needsBoth() bool { return m.shard.Excluded != raft.None }

// Doubts reports whether a follower should go on pinging both peers. Writes through a slow link may be overdue only
// now and then, and the two followers must distrust their leader at the same time.
func (m *Machine) Doubts() bool {
	w, leader := &m.watch, m.shard.Leader
	recent := w.wantsPadded || m.now.Sub(w.lastSlow) < doubtFor && m.now.Sub(w.firstSlow) < maxDoubt
	if !recent || leader == raft.None || m.leads() {
		return false
	}
	third := raft.Third(m.Self, leader)
	return third == m.shard.Excluded || !m.needsBoth() && m.peer(third).Reachable
}

// complaint returns what a follower tells its leader that it is slow at, if anything.
// Of three voters, the followers depose a slow leader themselves, and complain only of one that they cannot call.
func (m *Machine) complaint(now time.Time) Slowness {
	w, leader := &m.watch, m.shard.Leader
	if !m.needsBoth() && leader != raft.None && now.Before(w.unreachedUntil) {
		return Slowness{leader, SlowLink}
	}
	if !m.needsBoth() || leader == raft.None || !now.Before(w.distrustedUntil) {
		return Slowness{}
	}
	return Slowness{leader, w.cause}
}

// complaintOfFollowers returns what a leader has lately been told that it is slow at, by every follower that votes.
func (m *Machine) complaintOfFollowers() (cause Cause) {
	for _, peer := range raft.Peers(m.Self) {
		p := m.peer(peer)
		if peer == m.shard.Excluded {
			continue
		}
		if p.Term != m.shard.Term || p.Slow.Replica != m.Self || p.Slow.Cause == NotSlow || m.now.Sub(p.Heard) > reportLife {
			return NotSlow
		}
		cause = p.Slow.Cause
	}
	return cause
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
		w.term, w.slowPings, w.distrustedUntil, w.lastSlow = m.shard.Term, 0, time.Time{}, time.Time{}
		w.unreachedUntil = time.Time{}
		m.Served()
	}
	if m.shard.Excluded == m.Self { // what it has measured across its absence would excuse any leader
		w.lateness, w.roundTrips = gauge{}, [raft.Size]gauge{}
	}
	m.actions.ProbeDisk, w.wantsProbe = w.wantsProbe, false
	complains := m.complaint(m.now).Cause != NotSlow
	if complains && !w.complains {
		m.actions.Greet[m.shard.Leader] = true
	}
	w.complains, w.hasComplained = complains, m.needsBoth() && (complains || w.hasComplained)
}

// missLeader has a pair's follower and its learner do without a leader that they both miss, as two voters would.
func (m *Machine) missLeader() {
	w, leader, learner := &m.watch, m.shard.Leader, m.shard.Excluded
	if !m.needsBoth() {
		w.missedUntil = time.Time{}
		return
	}
	if leader != raft.None && !m.leads() && (m.peer(leader).isAway() || m.now.Before(w.distrustedUntil)) {
		if learner == m.Self && !m.now.Before(w.missedUntil) {
			m.actions.Greet[raft.Third(m.Self, leader)] = true
		}
		w.missed, w.missedUntil = leader, m.now.Add(distrustFor)
	}
	m.actions.StandIn = learner != m.Self && m.now.Before(w.missedUntil) && m.peer(learner).Slow == Slowness{w.missed, SlowLink}
}

func (m *Machine) trustsLeader() bool { return m.Trusts(m.now) && !m.peer(m.shard.Leader).isAway() }

// Trusts reports whether a follower has no reason to depose its leader, in its speed or reach.
func (m *Machine) Trusts(now time.Time) bool {
	return (m.needsBoth() || !now.Before(m.watch.distrustedUntil)) && !now.Before(m.watch.refusedUntil)
}

// PingTimeout returns how long a follower waits for its leader. On an overloaded machine every write is overdue
// and every ping is slow, and elections would only add to the load. So the timeout follows the recent delays.
func (m *Machine) PingTimeout(now time.Time, leader int) time.Duration {
	delay := max(m.watch.roundTrips[leader].at(now).Peak, m.watch.lateness.at(now).Peak)
	return min(minPingTimeout+max(timeoutPerDelay*delay, m.crowding(now, leader)), maxPingTimeout)
}
