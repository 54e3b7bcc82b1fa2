package replica

import (
	"context"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

var errLacksConfirmed = fault.New(fault.Unavailable, "its log has gone on without writes that a query server has confirmed; "+
	"bring back the disks that have them, or give them up with `sluice override`")

// holdsConfirmed tells whether the replica has committed an entry that a query server was told is saved.
// A later override counts as that, since an operator has accepted its loss.
//
// So does a stretch whose leaps release cbf88cf3 has forgotten. Servers could not check the shard while it ran that
// release, and its upgrade must not stop what they did until then.
func (v *view) holdsConfirmed(saved raft.Position) continuity.Verdict {
	switch {
	case saved.Index == 0, raft.Era(v.Commit.Term) > raft.Era(saved.Term):
		return continuity.Held
	case saved.Term != v.Commit.Term:
		if verdict := v.HoldsEntries(saved); verdict != continuity.Forgotten {
			return verdict
		}
		return continuity.Held
	case saved.Index <= v.Commit.Index:
		return continuity.Held
	default:
		return continuity.Unknown
	}
}

// isThirdAway reports whether a leader saves entries that one of its peers may not get for long.
func (v *view) isThirdAway() bool { return !v.peersSuffice || v.excluded != raft.None }

// A lostEntry is one that a query server has confirmed, and the log has gone on without. No other server may know of it,
// so the replica refuses them all, for as long as that is so.
type lostEntry struct{ shown atomic.Pointer[raft.Position] }

// check is holdsConfirmed, and remembers an entry that is lost.
func (l *lostEntry) check(v *view, saved raft.Position) continuity.Verdict {
	verdict := v.holdsConfirmed(saved)
	if verdict == continuity.Diverged && l.in(v).Less(saved) {
		l.shown.Store(new(saved))
	}
	return verdict
}

// in returns the entry, or zero if the log lacks none.
func (l *lostEntry) in(v *view) raft.Position {
	if shown := l.shown.Load(); shown != nil && v.holdsConfirmed(*shown) == continuity.Diverged {
		return *shown
	}
	return raft.Position{}
}

func (l *lostEntry) stops(v *view) bool { return l.in(v) != raft.Position{} }

// answerHoldsSaved answers wire.HoldsSaved. It waits briefly, since a new leader may have yet to commit.
func (r *Replica) answerHoldsSaved(_ *topology.Node, req wire.HoldsRequest) (none wire.HoldsReply, _ error) {
	if req.Shard != r.cfg.Self.Shard {
		return none, fault.New(fault.ShardUnavailable, "it holds shard %d now", r.cfg.Self.Shard)
	}
	s := r.session.Load()
	ctx, cancel := context.WithTimeout(s.ctx, fetchTimeout)
	defer cancel()
	var (
		verdict continuity.Verdict
		reply   wire.HoldsReply
	)
	_ = s.await(ctx, func() bool { // the verdict says how that ended
		v := s.view.Load()
		verdict, reply.Leads = s.lostEntry.check(v, raft.Position(req.Saved)), v.leader == s.self
		reply.AllHold = reply.Leads && v.bothCommit >= min(req.Saved.Index, v.Commit.Index)
		return verdict == continuity.Diverged || verdict == continuity.Held && (!req.AwaitsAll || !reply.Leads || reply.AllHold)
	})
	switch verdict {
	case continuity.Held:
		return reply, nil
	case continuity.Diverged:
		return none, refusal(errLacksConfirmed)
	default:
		return none, fault.New(fault.ShardUnavailable, "it has yet to commit writes that this server has confirmed")
	}
}
