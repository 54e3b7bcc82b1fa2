package replica

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/store"
)

const editedTimeout = 3 * time.Second

// answerEdited answers wire.EditedSince. A follower can do so too, since it applies the same edits.
func (r *Replica) answerEdited(_ *topology.Node, req wire.EditedRequest) (mayBeEdited bool, _ error) {
	s := r.session.Load()
	if history := s.view.Load().edit(0).History; req.Shard != r.cfg.Self.Shard || req.After.History != history || req.Through.History != history || req.Cut != 0 {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(s.Ctx, editedTimeout)
	defer cancel()
	if err := s.Await(ctx, func() bool { return s.store.Load().Applied() >= max(req.After.Index, req.Through.Index) }); err != nil {
		return true, err
	}
	memory, err := s.cfg.Ledger.Await(ctx, flow.Small, store.ScanBytes)
	if err != nil {
		return true, err
	}
	defer memory.Release()
	scope := req.Scope
	return s.store.Load().MayHaveEdited(ctx, req.After.Index, scope.Selectors, scope.Keys, scope.Start, scope.End)
}

// answerCutoff answers wire.ConfirmCutoff. A later leader may have taken the cutoff back.
func (r *Replica) answerCutoff(_ *topology.Node, shard int) (cutoff int64, _ error) {
	s := r.session.Load()
	ctx, cancel := context.WithTimeout(s.Ctx, editedTimeout)
	defer cancel()
	var v *view
	err := s.Await(ctx, func() bool { v = s.view.Load(); return v.leader != s.self || s.commitsIn(v) })
	if err != nil || shard != r.cfg.Self.Shard || !s.stillLeads(v) {
		return 0, fault.New(fault.ShardUnavailable, "it is not known to lead shard %d", shard)
	}
	err = s.Await(ctx, func() bool { return s.store.Load().Applied() >= v.Commit.Index })
	return s.store.Load().Cutoff(), err
}
