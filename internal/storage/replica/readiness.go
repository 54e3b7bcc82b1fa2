package replica

import (
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// Operators take readiness as leave to send writes, and to stop or empty the next replica. So a replica is ready
// only while it holds every saved write, as far as it can know. Scans and quorums have rules of their own.

// Ready reports whether the replica is current, could lead at full speed, and knows of no damage. A refill may have
// copied a peer's damage, and then the third replica holds the only sound copy until the mend has ended.
func (r *Replica) Ready() bool { return r.session.Load().isReady() }

func (s *session) isReady() bool {
	return s.isCurrent() && s.store.Load().IsWarm() && s.store.Load().Stats().DamagedFiles == 0
}

// isCurrent reports whether the replica has caught up, keeps up, and has a disk that works.
func (s *session) isCurrent() bool {
	v := s.view.Load()
	if !v.caughtUp || v.behind || v.isGuest || s.hasMissedFence(v) || s.ctx.Err() != nil || s.isStalled() || s.refiller.Progress() != nil {
		return false
	}
	applied := s.store.Load().Applied()
	return applied >= v.needed && (s.applier.Failure() == nil || applied >= v.Commit.Index)
}

// readiness is what the loop remembers of the way from a start to being ready.
type readiness struct {
	// commit is how far the shard was known to have committed when the replica became readable.
	readable, caughtUp bool
	commit             uint64
	lag                lag
	// probed is when the disk was last tried, and synced when the log last synced entries.
	probed, synced time.Time
}

// isCaughtUp reports whether the replica has caught up since its start.
// It first waits for a leader, and for the lift of its fence, if those can come.
func (s *session) isCaughtUp(v *view) bool {
	r := &s.readiness
	known := max(v.Commit.Index, s.commitOfPeers()) // after a refill, the peers are ahead by all that came meanwhile
	if v.readable && !r.readable {
		r.readable, r.commit = true, known
	}
	if !r.caughtUp && r.readable && s.store.Load().Applied() >= min(r.commit, known) {
		peers := raft.Peers(s.self)
		fenced := v.excluded == s.self
		awaitsLeader := v.leader == raft.None && (counts(s.node, peers[0]) || counts(s.node, peers[1]))
		r.caughtUp = v.blocked || !fenced && !awaitsLeader
	}
	return r.caughtUp
}

// isBehind reports whether the shard goes on without this replica, or may do so unnoticed.
func (s *session) isBehind(v *view) bool {
	lags := s.readiness.lag.update(s.now, v.Commit.Index, s.commitOfPeers())
	return lags || v.isCutOff() || v.excluded == s.self && !v.blocked
}

// commitOfPeers returns the highest commit index of the peers that answer, from which the replica can get that far.
func (s *session) commitOfPeers() (index uint64) {
	for _, peer := range raft.Peers(s.self) {
		if status, reachable := s.node.Peer(peer); reachable {
			index = max(index, status.Commit.Index)
		}
	}
	return index
}

// maxLag is how long a replica that is ready may lack an entry which it knows to be saved.
const maxLag = greetEvery

// A lag times how long the log takes to get where a peer's was.
type lag struct {
	goal  uint64
	since time.Time
	// stillLate says that the goal before took too long. The peer has then gone far ahead again.
	stillLate bool
}

// update takes the commit indexes of the replica and of its best peer, and reports whether the replica lags.
func (l *lag) update(now time.Time, own, peer uint64) bool {
	late := now.Sub(l.since) > maxLag
	switch {
	case own >= peer:
		*l = lag{}
		return false
	case l.goal == 0:
		*l = lag{goal: peer, since: now}
		return false
	case own >= l.goal:
		*l = lag{goal: peer, since: now, stillLate: late}
	}
	return late || l.stillLate
}
