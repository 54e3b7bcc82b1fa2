package replica

import (
	"errors"
	"math"
	"time"

	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/leadership"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A view is the loop's state at one moment, for other goroutines. All that it says is durable.
type view struct {
	raft.Status
	leader, excluded int
	// occupants holds the node that is called for each seat, and this one in its own.
	occupants [raft.Size]raft.NodeID
	// isGuest says that the shard is known to have another node in this replica's seat.
	isGuest         bool
	voters, readSet [raft.Size]raft.NodeID
	// ledFrom is where a leader's log ended when it began to lead.
	ledFrom uint64
	// alone says that the replica leads, and that no follower which could commit takes its calls.
	alone bool
	// peersSuffice says that both peers answer and have recovered, so that the shard can do without this replica.
	peersSuffice bool
	// peerCommit is the highest commit index that a peer has been known to have.
	peerCommit uint64
	// confirmed is the last index that two voters know to be committed.
	confirmed uint64
	// bothCommit is the lower of the commit indexes that the peers last had.
	bothCommit uint64
	// leaderHeard is when a follower last heard from its leader.
	leaderHeard time.Time
	// readable says that Commit covers all that the replica has helped to commit, and caughtUp that it has caught
	// up since its start. behind says that the shard may be going on without it.
	readable, caughtUp, behind bool
	// base is the index after which the log begins, and needed the one that a refill must reach, or 0.
	base, needed uint64
	// lacksSource says that the peers which answer wait for refills too, and have no store that far.
	lacksSource bool
	// These are those of the Raft node.
	isGreeting, isSeeding, salvages bool
	salvaging                       uint64
	// reseed is the last that the map has named.
	reseed raft.Reseed
	// awaitedSeed is a peer whose salvage the replica waits for, or raft.None.
	awaitedSeed int
	// mapFailure is why the map has not answered, if the replica waits for that or is frozen.
	mapFailure error
	// proofFailure is why its notaries cannot speak for a peer that is absent.
	proofFailure error
	// blocked says that obstacle ends only when a peer returns, or by an override.
	obstacle raft.Obstacle
	blocked  bool
	// away holds the error of each peer whose last call failed, and lost says which disks are known to be lost.
	away [raft.Size]error
	lost [raft.Size]bool
	// cannotCall marks the peers to which a writer's request could not be passed on, even if their own calls arrive.
	cannotCall [raft.Size]bool
	// mayStandIn says that a peer has all that the pair has saved, and so could go on with this replica.
	mayStandIn bool
	// neverUsed says that all three disks are blank.
	neverUsed bool
	// sources lists the peers to refill from, the best first, and then raft.None.
	sources [raft.Size - 1]int
	full    bool
	// lacksRoom is a peer that is recovering on a full disk, or raft.None.
	lacksRoom int
	mayStop   bool
	slow      leadership.Slowness
	logBytes  int64
}

// isCutOff reports whether both peers are away.
func (v *view) isCutOff() bool {
	away := 0
	for _, err := range v.away {
		if err != nil {
			away++
		}
	}
	return away == raft.Size-1
}

// publish replaces the view, and logs what has changed.
func (s *session) publish() {
	v := view{
		Status: s.node.Status(), leader: s.node.Leader(), excluded: s.node.Excluded(), readable: s.node.Readable(),
		obstacle: s.node.Obstacle(), sources: [...]int{raft.None, raft.None},
		lacksRoom: raft.None, full: s.room.isFull(), mayStop: s.decided.MayStop, slow: s.leadership.Slow(),
		logBytes: s.log.Bytes(), bothCommit: math.MaxUint64, base: s.node.Base(), needed: s.node.Needed(),
		voters: s.node.Voters(), readSet: s.node.ReadSet(),
		confirmed: s.node.Confirmed(), isSeeding: s.node.IsSeeding(), salvaging: s.node.Salvaging(),
		salvages: s.node.State().Salvages, reseed: s.mapSync.Reseed, isGreeting: s.node.IsGreeting(),
	}
	v.occupants[s.self], v.isGuest = v.Node, s.node.IsGuest()
	old := s.view.Load()
	if old != nil {
		v.peerCommit = old.peerCommit
	}
	v.lost[s.self], v.neverUsed = v.Lost, v.Lost && v.Last.Index == 0 && s.store.Load().Applied() == 0
	sources, answering := v.sources[:0], 0
	v.blocked, v.alone, v.peersSuffice = v.obstacle != raft.NoObstacle, v.leader == s.self, true
	v.lacksSource = v.needed > 0
	for _, peer := range raft.Peers(s.self) {
		status, reachable := s.node.Peer(peer)
		v.occupants[peer] = s.node.Occupant(peer)
		v.cannotCall[peer] = s.contacts[peer].isAway() || s.contacts[peer].ignoresPings
		v.lost[peer] = reachable && (status.Lost || status.Joined[peer] < v.Joined[peer])
		v.neverUsed = v.neverUsed && reachable && status.Lost && status.Last.Index == 0 && status.Ahead == 0
		v.mayStandIn = v.mayStandIn || reachable && status.Vouches == s.self && !status.Roster.IsFixed()
		if reachable && status.Role == raft.Recovering && s.contacts[peer].notes.full {
			v.lacksRoom = peer
		}
		v.peersSuffice = v.peersSuffice && reachable && status.Role != raft.Recovering
		v.lacksSource = v.lacksSource && (!reachable || status.Refills && max(status.Stored, status.Ahead) < v.needed)
		v.peerCommit = max(v.peerCommit, status.Commit.Index)
		v.bothCommit = min(v.bothCommit, status.Commit.Index)
		v.alone = v.alone && (s.contacts[peer].unanswered || peer == v.excluded)
		switch {
		case s.contacts[peer].isAway():
			v.away[peer] = s.contacts[peer].err
		case reachable:
			answering++
			sources = append(sources, peer)
		default:
			v.blocked = false // it has yet to be asked
		}
		if peer == v.leader {
			v.leaderHeard = s.contacts[peer].heard
		}
	}
	v.lacksSource = v.lacksSource && answering > 0
	if v.awaitedSeed = s.salvager.awaitedSeed(&v); v.awaitedSeed != raft.None && v.obstacle == raft.TwoLost {
		v.obstacle, v.blocked = raft.NoObstacle, false
	}
	if v.obstacle == raft.NoObstacle && s.mapSync.Failure != nil && s.node.IsGreeting() && s.mapSync.MayBeRetired(v.Status) {
		v.obstacle = raft.MapAway
	}
	if v.Role == raft.Recovering && errors.Is(s.mapSync.Failure, placer.ErrOtherLine) {
		v.obstacle = raft.MapAway
	}
	if v.Frozen {
		v.mapFailure = s.mapSync.Failure
	}
	switch v.obstacle {
	case raft.PeerAway, raft.PartnerAway:
		v.blocked = v.blocked && answering < 2
		if s.node.NeedsNotaries() && s.notaries.IsAppointed() {
			v.proofFailure = s.proof.Failure
			v.blocked = v.blocked && v.proofFailure != nil
		}
	case raft.MapAway:
		v.mapFailure = s.mapSync.Failure
		v.blocked = v.mapFailure != nil
	case raft.NoObstacle, raft.TwoLost, raft.MapOlder, raft.OtherFounding:
	}
	if v.sources[1] != raft.None && v.sources[1] == v.leader {
		v.sources[0], v.sources[1] = v.sources[1], v.sources[0] // the leader's log is the one that must be kept
	}
	if v.leader == s.self {
		v.ledFrom = v.Last.Index
		if old != nil && old.leader == s.self && old.Term == v.Term && old.History.ID == v.History.ID {
			v.ledFrom = old.ledFrom
		}
	}
	v.blocked = v.blocked && !v.isGuest || v.obstacle == raft.OtherFounding || v.obstacle == raft.MapOlder
	v.caughtUp, v.behind = s.readiness.isCaughtUp(&v), s.readiness.isBehind(&v)

	if old != nil && *old == v {
		return
	}
	if old != nil {
		s.logChanges(old, &v)
		if old.needed > 0 && v.needed == 0 { // the entries after a copy can now be taken
			for peer := range s.contacts {
				s.contacts[peer].endPause()
			}
		}
		s.applier.RefuseReplaced(v.Commit)
	}
	s.view.Store(new(v))
	s.Notify()
}

func (s *session) logChanges(old, v *view) {
	log := s.cfg.Log
	if v.Lost && !old.Lost {
		log.Warn("the disk is older than the peers remember this replica")
	}
	if v.blocked && (!old.blocked || v.obstacle != old.obstacle) {
		log.Info("the replica is blocked", "reason", s.explain(v))
	}
	if v.caughtUp && !old.caughtUp {
		log.Info("caught up", "term", v.Term, "index", v.Commit.Index)
	}
	if v.Version > old.Version && !old.Lost {
		log.Info("all three replicas know a newer version, so there is no way back", "version", v.Version)
	}
	if v.leader != old.leader && v.leader != raft.None {
		log.Info("the shard has a leader", "leader", s.name(v, v.leader), "term", v.Term)
	}
	switch {
	case v.excluded == old.excluded || !v.caughtUp:
	case v.excluded != raft.None:
		log.Warn("a replica is fenced", "replica", s.name(v, v.excluded))
	default:
		log.Info("the fence is lifted", "replica", s.name(v, old.excluded))
	}
	if v.slow != old.slow && v.slow.Cause != leadership.NotSlow && v.leader == s.self {
		log.Warn("a replica is much slower than its peers", "replica", s.name(v, v.slow.Replica), "at", v.slow.Cause.String())
	}
	if v.full && !old.full {
		log.Error("the disk is full")
	}
}
