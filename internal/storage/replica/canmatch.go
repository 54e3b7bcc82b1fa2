package replica

import (
	"context"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/replica/split"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// CanMatch answers wire.CanMatch. It rules a selector out only if a Scan that began with it would have found no series.
func (r *Replica) CanMatch(ctx context.Context, req wire.MatchRequest) (reply wire.MatchReply, _ error) {
	s := r.session.Load()
	v, isBehind, err := s.readableView(req.Confirmed.Of(r.cfg.Self.Shard))
	if err != nil {
		return reply, err
	}
	source, err := s.awaitScannable(ctx, v, 0)
	if err != nil {
		return reply, err
	}
	applied, lastEdit := source.Applied(), source.LastEdit()
	reply.Matches, reply.Cutoff = selector.NewMatches(req.Selectors), source.Cutoff()
	if err := source.Labels.Match(req.Terms, reply.Matches); err != nil {
		return reply, err
	}
	// These come last, since a mend or a cut may have changed the table meanwhile.
	if applied < source.Mended() {
		return reply, unavailable(repair.ErrOutOfStep)
	}
	if err := split.CheckModulus(r.cfg.Nodes.Snapshot(), r.cfg.Self.Shard, req.Modulus, source.Residue()); err != nil {
		return reply, err
	}
	standing := s.standing(v, lastEdit, applied)
	standing.IsBehind = isBehind
	reply.Standing = stream.AppendStanding(nil, standing)
	return reply, nil
}
