package replica

import (
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// Operators take readiness as leave to send writes, and to stop or empty the next replica. So a replica is ready
// only while it holds every saved write, as far as it can know. Scans and quorums have rules of their own.

// Ready reports whether the replica is current, could lead at full speed, and knows of no damage. A refill may have
// copied a peer's damage, and then the third replica holds the only sound copy until the mend has ended.
func (r *Replica) Ready() bool { return r.session.Load().isReady() }

func (s *session) isReady() bool {
	return s.isCurrent() && s.store.Load().SealFailure() == nil &&
		s.store.Load().IsWarm() && s.store.Load().Stats().DamagedFiles == 0 && s.stubFailure(s.store.Load()) == nil
}

// isCurrent reports whether the replica has caught up, keeps up, and has a disk that works.
func (s *session) isCurrent() bool {
	v := s.view.Load()
	if !v.caughtUp || v.behind || v.isGuest || s.hasMissedFence(v) || s.Ctx.Err() != nil || s.IsStalled() || s.refiller.Progress() != nil {
		return false
	}
	applied := s.store.Load().Applied()
	return applied >= v.needed && (s.applier.Failure() == nil || applied >= v.Commit.Index)
}

// readiness is what the loop remembers of the way from a start to being ready.
type readiness struct {
	loop  *eventloop.Loop
	self  int
	node  *raft.Node
	store *datadir.Store

	// commit is how far the shard was known to have committed when the replica became readable.
	readable, caughtUp bool
	commit             uint64
	lag                lag
}

// isCaughtUp reports whether the replica has caught up since its start.
// It first waits for a leader, and for the lift of its fence, if those can come.
func (r *readiness) isCaughtUp(v *view) bool {
	known := max(v.Commit.Index, r.commitOfPeers()) // after a refill, the peers are ahead by all that came meanwhile
	if v.readable && !r.readable {
		r.readable, r.commit = true, known
	}
	if !r.caughtUp && r.readable && r.store.Load().Applied() >= min(r.commit, known) {
		peers := raft.Peers(r.self)
		fenced := v.excluded == r.self
		awaitsLeader := v.leader == raft.None && (counts(r.node, peers[0]) || counts(r.node, peers[1]))
		r.caughtUp = v.blocked || !fenced && !awaitsLeader
	}
	return r.caughtUp
}

// isBehind reports whether the shard goes on without this replica, or may do so unnoticed.
func (r *readiness) isBehind(v *view) bool {
	lags := r.lag.update(r.loop.Now, v.Commit.Index, r.commitOfPeers())
	return lags || v.isCutOff() || v.excluded == r.self && !v.blocked
}

// commitOfPeers returns the highest commit index of the peers that answer, from which the replica can get that far.
func (r *readiness) commitOfPeers() (index uint64) {
	for _, peer := range raft.Peers(r.self) {
		if status, reachable := r.node.Peer(peer); reachable {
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
