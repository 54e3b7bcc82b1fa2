package leadership

import (
	"cmp"
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

const (
	// handOverTimeout is how long a leader takes no writes while it waits for a peer to take over.
	// After that it leads for handOverPause before it tries again.
	handOverTimeout, handOverPause = time.Second, 2 * time.Second
	// drainTimeout is how much of that it waits for its own writers to get their answers.
	drainTimeout = 250 * time.Millisecond
	// The lead returns to the preferred replica once that has kept up for one to two times returnAfter.
	// The spread keeps a machine's shards from all moving at once.
	returnAfter = 8 * time.Second
	// A replica that has lost the lead is benched, for twice as long as before if it had led for less than
	// shortTenure. So if all are slow, the lead soon stops going round.
	minBench, maxBench = 10 * time.Second, 5 * time.Minute
	shortTenure        = 15 * time.Second
	// A store may keep up as a follower's and not as a leader's, and take a while to show that.
	shortTenureOfAStore = 2 * time.Minute
	// All replicas notice within linkLag that the bucket or an heir has failed or is back.
	linkLag = 25 * time.Second
)

// A motive is why a leader wants to hand over.
type motive int

const (
	noMotive motive = iota
	forBalance
	forMoving
	forSlowness
	forLink
	forCut
	forDamage
	forUnfitness
	forLeaving
)

func (m motive) String() string {
	return [...]string{
		"", "to the replica that should lead", "since its seat goes to another node", "since it is much slower than a follower",
		"since it cannot reach the archive or a spare that copies the shard", "since it is cut off from a replica that its successor reaches",
		"since it has no room to mend its store", "since it cannot take samples", "since it is stopping",
	}[m]
}

// handOver is the state of passing the lead on.
type handOver struct {
	// The latest attempt has this motive, and ends at until.
	motive motive
	until  time.Time
	// returnAt is when the preferred replica gets the lead, if it keeps up until then. returns counts the attempts.
	returnAt time.Time
	returns  int
	// aloneSince is since when a follower could read the archive, and the leader could not. It is zero otherwise.
	aloneSince time.Time
	// ledSince is when the replica began to lead. It is zero once another does.
	ledSince     time.Time
	bench        time.Duration
	benchedUntil time.Time
}

// noteTenure benches a replica that has lost the lead, unless it gave that up only for balance.
func (m *Machine) noteTenure() {
	h := &m.handOver
	switch {
	case m.leads() && h.ledSince.IsZero():
		h.ledSince, h.motive, h.returnAt, h.returns = m.now, noMotive, time.Time{}, 0
		h.aloneSince = time.Time{}
	case m.leads() || m.shard.Leader == raft.None || h.ledSince.IsZero():
	case h.motive == forBalance && m.shard.Leader == m.preferred:
		h.ledSince = time.Time{}
	default:
		short := shortTenure
		if h.motive == forSlowness && m.pace.lostTo == SlowStore {
			short = shortTenureOfAStore
		}
		if m.now.Sub(h.ledSince) >= short {
			h.bench = 0
		}
		h.bench = min(max(2*h.bench, minBench), maxBench)
		h.ledSince, h.benchedUntil = time.Time{}, m.now.Add(h.bench)
	}
}

// passLead makes a leader hand over, if it has a motive and a successor.
func (m *Machine) passLead() {
	h := &m.handOver
	if m.due(h.until) {
		motive := m.findMotive()
		if m.successor(motive) == raft.None || motive != forLeaving && !m.due(h.until.Add(handOverPause)) {
			return
		}
		h.motive, h.until = motive, m.now.Add(handOverTimeout)
		m.actions.Event = "the leader hands over, " + motive.String()
		if motive == forSlowness {
			m.actions.Event += " at " + m.pace.lostTo.String()
		}
		if motive == forBalance {
			h.returnAt, h.returns = time.Time{}, h.returns+1
		}
	}
	// A process that stops could not tell its writers their outcome later.
	drained := !m.shard.Proposing || !m.isLeaving() && m.due(h.until.Add(drainTimeout-handOverTimeout))
	if drained {
		m.actions.HandOver = m.successor(h.motive)
	}
}

func (m *Machine) findMotive() motive {
	switch {
	case m.leaving.fenced:
		return forLeaving
	case m.successor(forUnfitness) != raft.None:
		return forUnfitness
	case m.shard.Unmended && m.successor(forDamage) != raft.None:
		return forDamage
	case m.isCutFromAPeer() && m.successor(forCut) != raft.None:
		return forCut
	case m.lacksLinkAlone():
		return forLink
	case m.pace.lost > m.pace.bearable:
		return forSlowness
	case m.shard.Moving[m.Self]:
		return forMoving
	case m.isTimeToReturn():
		return forBalance
	default:
		return noMotive
	}
}

// lacksLinkAlone reports whether the leader lacks a link, and the fault is not at its other end.
func (m *Machine) lacksLinkAlone() bool {
	h := &m.handOver
	if !m.shard.LacksLink {
		h.aloneSince = time.Time{}
		return false
	}
	for _, peer := range raft.Peers(m.Self) { // an idle shard has no messages
		if m.counts(peer) && m.due(m.peer(peer).Heard.Add(reportLife)) {
			m.actions.Greet[peer] = true
		}
	}
	if m.successor(forLink) == raft.None {
		h.aloneSince = time.Time{}
		return false
	}
	h.aloneSince = cmp.Or(h.aloneSince, m.now)
	return m.due(h.aloneSince.Add(linkLag))
}

// isTimeToReturn reports whether the preferred replica has kept up for long enough to lead again.
func (m *Machine) isTimeToReturn() bool {
	h := &m.handOver
	if m.preferred == raft.None || m.preferred == m.Self || !m.maySucceed(m.preferred, forBalance) ||
		!m.keepsUp(m.preferred) || m.watch.hasComplained { // a link that suits a follower may be too slow for a leader
		h.returnAt = time.Time{}
		return false
	}
	if h.returnAt.IsZero() { // each attempt that has failed has held up the writers
		h.returnAt = m.now.Add(m.jitter(min(returnAfter<<min(h.returns, 8), maxBench)))
	}
	return m.due(h.returnAt) && m.hasLinkHeld()
}

// maySucceed reports whether a peer would be an improvement, given the motive.
func (m *Machine) maySucceed(peer int, motive motive) bool {
	p := m.peer(peer)
	switch {
	case motive == noMotive || !m.counts(peer) || p.Leaving:
		return false
	case motive == forLeaving:
		return true
	case motive == forUnfitness:
		return p.exceeds(m.shard.Fitness)
	case p.Unfit || p.Stuck || p.Damaged && motive != forSlowness:
		return false
	case (p.LacksLink || m.shard.Moving[peer]) && (motive == forLink || motive == forCut || motive == forBalance):
		return false
	case motive == forCut && p.Unanswered:
		return false
	default:
		return motive == forDamage || motive == forMoving || !p.Benched && (motive != forBalance || peer == m.preferred)
	}
}

// successor returns the peer that is best placed to lead, or raft.None.
func (m *Machine) successor(motive motive) int {
	best := raft.None
	for _, peer := range raft.Peers(m.Self) {
		if m.maySucceed(peer, motive) && (best == raft.None || m.isBetter(peer, best)) {
			best = peer
		}
	}
	return best
}

func (m *Machine) isBetter(peer, other int) bool {
	p, o := m.peer(peer), m.peer(other)
	cost, otherCost := m.cost(peer), m.cost(other)
	switch {
	case p.exceeds(o.Fitness) || o.exceeds(p.Fitness):
		return p.exceeds(o.Fitness)
	case p.Unfit && p.Last != o.Last: // one that is behind may have no room to catch up
		return o.Last.Less(p.Last)
	case max(cost, otherCost) > 2*min(cost, otherCost)+slowFloor:
		return cost < otherCost
	case p.Benched != o.Benched:
		return o.Benched
	case peer == m.preferred || other == m.preferred:
		return peer == m.preferred
	default:
		return o.Last.Less(p.Last)
	}
}
