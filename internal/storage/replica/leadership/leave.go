package leadership

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A replica that stops has an absent peer fenced first, so that it can recover without it. But the lift of that fence
// needs the one that stops. So a peer counts as absent only if it answers neither of the other two, asked in turn.
const (
	// rollCallTimeout is how long each waits for the answer.
	rollCallTimeout = time.Second
	// fencePatience is how long a replica that is leaving waits for the other to agree. It allows for a slow disk
	// there, since a stop without the fence may need an operator.
	fencePatience = 7 * time.Second
	// liftPatience is how long it waits for a lift.
	liftPatience = 2500 * time.Millisecond
)

// leaving is the state of a stop in good order.
type leaving struct {
	roll rollCall
	// fenced says that no fence is needed any more, and done that the replica does not lead either.
	fenced, done bool
}

// A rollCall asks anew whether peers are there, since the last call to one may be old.
type rollCall struct {
	// since is when it began, or zero, and absent is the peer that it has found missing, or raft.None.
	since  time.Time
	absent int
	begun  bool
	// silent marks the peers whose answers did not come in time. They may only be slow.
	silent [raft.Size]bool
}

func noRollCall() rollCall { return rollCall{absent: raft.None} }

// Leave prepares the shard for this replica's stop. If a peer is absent, it has that one fenced, so that this
// replica can recover without it. Then it hands over the lead. Actions.MayStop says when that is done.
func (m *Machine) Leave(now time.Time) { m.leaving.roll.since = now }

func (m *Machine) isLeaving() bool { return !m.leaving.roll.since.IsZero() }

// absent returns the peer that this replica wants fenced for a stop, its own or the third's, or raft.None.
func (m *Machine) absent() int {
	if m.isLeaving() {
		return m.leaving.roll.absent
	}
	return m.seconding.absent
}

// leave takes the next step of Leave.
func (m *Machine) leave() {
	l, peers := &m.leaving, raft.Peers(m.Self)
	if !m.isLeaving() || l.done {
		return
	}
	l.fenced = l.fenced || m.shard.Role == raft.Recovering || m.callRoll(&l.roll, peers[:]...) && m.fenceAbsent()
	if !l.fenced {
		return
	}
	l.roll.absent = raft.None
	needsVote := m.shard.Leader == raft.None && !m.due(m.handOver.until) // a successor may
	l.done = !m.leads() && !needsVote && !m.shard.Applying || m.successor(forLeaving) == raft.None
}

// callRoll reports whether each of the peers has either answered or failed since the roll call began.
func (m *Machine) callRoll(roll *rollCall, peers ...int) bool {
	m.actions.Hurry, roll.begun = m.actions.Hurry || !roll.begun, true
	complete := true
	for _, peer := range peers {
		switch p := m.peer(peer); {
		case !p.Answered.Before(roll.since), p.isAway() && (peer == m.shard.Excluded || !p.Failed.Before(roll.since)):
		case m.due(roll.since.Add(rollCallTimeout)):
			m.actions.Miss[peer], p.Failures, p.Reachable, roll.silent[peer] = true, 1, false, true
		default:
			m.actions.Greet[peer], complete = true, false
		}
	}
	return complete
}

// fenceAbsent works towards a fence on a peer that is away, and waits for the lift of one that is not.
// It reports whether there is nothing more to wait for.
func (m *Machine) fenceAbsent() bool {
	roll, excluded, peers := &m.leaving.roll, m.shard.Excluded, raft.Peers(m.Self)
	// If both are away, the one that was heard last may only be slow. Naming it would make it take back its consent.
	slices.SortFunc(peers[:], func(a, b int) int { return m.peer(a).Heard.Compare(m.peer(b).Heard) })
	for _, peer := range peers {
		third := raft.Third(m.Self, peer)
		p, partner := m.peer(peer), m.peer(third)
		isPatient := func() bool { return !m.due(roll.since.Add(fencePatience)) }
		mayBeSlow := roll.silent[third] && p.isAway() && isPatient()
		recovers := partner.Role == raft.Recovering && !partner.isAway() // followers seldom talk, so its last word may be old
		switch {
		case partner.isAway() && !mayBeSlow, recovers, partner.Leaving, excluded != raft.None && excluded != peer:
		case !p.isAway() && excluded == peer && !p.Leaving && !m.due(roll.since.Add(liftPatience)):
			roll.absent = raft.None
			return false
		case p.isAway() && partner.Vouches != peer && (excluded == peer || partner.Absent == peer || isPatient()):
			roll.absent, m.actions.Greet[third] = peer, true
			return false
		}
	}
	return true
}

// second checks on a peer that a replica which is leaving has found absent, and tells that one if it is.
func (m *Machine) second() {
	for _, third := range raft.Peers(m.Self) {
		leaver, peer := m.peer(third), raft.Third(m.Self, third)
		if !leaver.Reachable || !leaver.Leaving || leaver.Absent != peer {
			continue
		}
		if m.seconding.since.IsZero() {
			m.seconding.since = m.now
		}
		m.seconding.absent = raft.None
		if m.callRoll(&m.seconding, peer) && m.peer(peer).isAway() {
			m.seconding.absent, m.actions.Greet[third] = peer, m.shard.Excluded == raft.None
		}
		return
	}
	m.seconding = noRollCall()
}
