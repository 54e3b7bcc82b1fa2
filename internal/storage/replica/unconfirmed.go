package replica

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// scanUnconfirmed is Scan for a replica that may lack saved writes, as one does that waits for a dead peer after a
// blackout. The reader has asked for that. It gets what the replica's own disk shows to be committed, and a Standing that
// says IsBehind. A store that is empty, or is being copied, would only mislead, and so is not read.
func (r *Replica) scanUnconfirmed(ctx context.Context, s *session, req stream.Scan, filter selector.Filter) (stream.Source, error) {
	v := s.view.Load()
	switch {
	case s.Ctx.Err() != nil, v.isGuest, s.heir.Load() != nil, s.refiller.Progress() != nil:
		return nil, s.notReady()
	case v.Commit.Index == 0:
		return nil, fault.New(fault.Unavailable, "its disk has nothing that is known to be committed")
	}
	source, err := s.awaitApplied(ctx, v.Commit.Index)
	if err != nil {
		return nil, err
	}
	return r.openScan(s, v, source, req, filter, true)
}
