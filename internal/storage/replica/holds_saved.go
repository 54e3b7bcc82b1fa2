package replica

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

var errLacksConfirmed = fault.New(fault.Unavailable, "its log has gone on without writes that the query server has confirmed; "+
	"bring back a disk that has them, or give them up by restarting that server")

// holdsConfirmed tells whether the replica has committed an entry that a query server was told is saved.
// A later override counts as that, since an operator has accepted its loss.
func (v *view) holdsConfirmed(saved raft.Position) continuity.Verdict {
	switch {
	case saved.Index == 0, raft.Era(v.Commit.Term) > raft.Era(saved.Term):
		return continuity.Held
	case saved.Term != v.Commit.Term:
		return v.HoldsEntries(saved)
	case saved.Index <= v.Commit.Index:
		return continuity.Held
	default:
		return continuity.Unknown
	}
}

// answerHoldsSaved answers wire.HoldsSaved. It waits briefly, since a new leader may have yet to commit.
func (r *Replica) answerHoldsSaved(_ *topology.Node, req wire.HoldsRequest) (none struct{}, _ error) {
	if req.Shard != r.cfg.Self.Shard {
		return none, fault.New(fault.ShardUnavailable, "it holds shard %d now", r.cfg.Self.Shard)
	}
	s := r.session.Load()
	ctx, cancel := context.WithTimeout(s.ctx, fetchTimeout)
	defer cancel()
	var verdict continuity.Verdict
	_ = s.await(ctx, func() bool { // the verdict says how that ended
		verdict = s.view.Load().holdsConfirmed(raft.Position(req.Saved))
		return verdict != continuity.Unknown
	})
	switch {
	case verdict == continuity.Held:
		return none, nil
	case verdict.MayBeLost():
		return none, refusal(errLacksConfirmed)
	default:
		return none, fault.New(fault.ShardUnavailable, "it has yet to commit writes that this server has confirmed")
	}
}
