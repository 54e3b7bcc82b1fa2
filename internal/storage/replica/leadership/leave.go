package leadership

import (
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// rollCallTimeout is how long a replica that is leaving waits for its peers to answer.
const rollCallTimeout = time.Second

// leaving is the state of a stop in good order.
type leaving struct {
	since time.Time
	// absent is the peer that must be fenced first, or raft.None.
	absent int
	// fenced says that no fence is needed any more, and done that the replica does not lead either.
	fenced, done bool
}

// Leave prepares the shard for this replica's stop. If a peer is absent, it has that one fenced, so that this
// replica can recover without it. Then it hands over the lead. Actions.MayStop says when that is done.
func (m *Machine) Leave(now time.Time) { m.leaving.since = now }

func (m *Machine) isLeaving() bool { return !m.leaving.since.IsZero() }

// leave takes the next step of Leave.
func (m *Machine) leave() {
	l := &m.leaving
	if !m.isLeaving() || l.done {
		return
	}
	l.fenced = l.fenced || m.shard.Role == raft.Recovering || m.callRoll() && m.fenceAbsent()
	if !l.fenced {
		return
	}
	l.absent = raft.None
	needsVote := m.shard.Leader == raft.None && !m.due(m.handOver.until) // a successor may
	l.done = !m.leads() && !needsVote && !m.shard.Applying || m.successor(forLeaving) == raft.None
}

// callRoll reports whether each peer has either answered or failed since the replica began to leave.
func (m *Machine) callRoll() bool {
	complete := true
	for _, peer := range raft.Peers(m.Self) {
		switch p := m.peer(peer); {
		case p.isAway(), !p.Answered.Before(m.leaving.since):
		case m.due(m.leaving.since.Add(rollCallTimeout)):
			m.actions.Miss[peer], p.Failures, p.Reachable = true, 1, false
		default:
			m.actions.Greet[peer], complete = true, false
		}
	}
	return complete
}

// fenceAbsent works towards a fence on a peer that is away, and reports whether there is nothing more to wait for.
func (m *Machine) fenceAbsent() bool {
	for _, peer := range raft.Peers(m.Self) {
		third := raft.Third(m.Self, peer)
		partner, excluded := m.peer(third), m.shard.Excluded
		possible := !partner.isAway() && partner.Role != raft.Recovering && !partner.Leaving &&
			(excluded == raft.None || excluded == peer)
		if m.peer(peer).isAway() && possible && partner.Vouches != peer {
			m.leaving.absent, m.actions.Greet[third] = peer, true
			return false
		}
	}
	return true
}
