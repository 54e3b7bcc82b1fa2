package replica

import (
	"context"
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

const (
	// rollCallTimeout is how long a replica that is leaving waits for its peers to answer.
	rollCallTimeout = time.Second
	leaveTimeout    = 4 * time.Second
	// redirectTime is how long a former leader stays to send writers on. A call that its stop cuts off
	// has an unknown outcome, and then fails if there has been an edit.
	redirectTime = 500 * time.Millisecond
	// closeFlushTimeout bounds the flush that spares the next start a replay.
	closeFlushTimeout = 10 * time.Second
)

// leaving is the state of a stop in good order.
type leaving struct {
	since time.Time
	// absent is the peer that must be fenced first, or raft.None.
	absent int
	// fenced says that no fence is needed any more, and done that the replica does not lead either.
	fenced, done bool
}

// Leave prepares the shard for this replica's stop. If a peer is absent, it has that one fenced, so that this
// replica can recover without it. Then it hands over the lead. The replica goes on as a follower until Close.
func (r *Replica) Leave() {
	s := r.session.Load()
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	led := s.view.Load().leader == r.self
	err := s.post(ctx, func() { s.leaving.since = s.now })
	if err == nil {
		err = s.await(ctx, func() bool { return s.view.Load().mayStop })
	}
	if err != nil {
		r.cfg.Log.Warn("stopping without having handed over", "error", err)
	}
	if led {
		sleep(ctx, redirectTime)
	}
}

func (s *session) isLeaving() bool { return !s.leaving.since.IsZero() }

// leave takes the next step of Leave.
func (s *session) leave() {
	l := &s.leaving
	if !s.isLeaving() || l.done {
		return
	}
	l.fenced = l.fenced || s.node.Status().Role == raft.Recovering || s.callRoll() && s.fenceAbsent()
	if l.fenced {
		l.absent = raft.None
		leader := s.node.Leader()
		// A successor may need this replica's vote.
		elected := leader != s.self && (leader != raft.None || !s.isHandingOver())
		l.done = s.applier.pending.Load() == 0 && elected || s.successor() == raft.None
	}
}

// callRoll reports whether each peer has either answered or failed since the replica began to leave.
func (s *session) callRoll() bool {
	complete := true
	for _, peer := range raft.Peers(s.self) {
		c := &s.contacts[peer]
		switch {
		case s.isAway(peer), !c.answered.Before(s.leaving.since):
		case s.due(s.leaving.since.Add(rollCallTimeout)):
			s.miss(peer, s.leaving.since, errors.New("no answer"))
		default:
			s.node.Greet(peer)
			complete = false
		}
	}
	return complete
}

// fenceAbsent works towards a fence on a peer that is away, and reports whether there is nothing more to wait for.
func (s *session) fenceAbsent() bool {
	for _, peer := range raft.Peers(s.self) {
		third := raft.Third(s.self, peer)
		partner, _ := s.node.Peer(third)
		excluded := s.node.Excluded()
		possible := !s.isAway(third) && partner.Role != raft.Recovering && !s.contacts[third].notes.leaving &&
			(excluded == raft.None || excluded == peer)
		if s.isAway(peer) && possible && partner.Vouches != peer {
			s.leaving.absent = peer
			s.node.Greet(third)
			return false
		}
	}
	return true
}

// flushForClose makes the store durable, if the disk allows. It only saves time: the log has every entry.
func (s *session) flushForClose() {
	if s.ctx.Err() != nil || s.isStalled() {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, closeFlushTimeout)
	defer cancel()
	if err := s.store.Load().Flush(ctx); err != nil {
		s.cfg.Log.Warn("the next start will replay the log", "error", err)
	}
	// One more step has the log note how far the store is, so that it can do without those entries.
	_, _ = ask(ctx, s, func() func() bool { return func() bool { return true } })
}
