package replica

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/confirmed"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/recovery"
)

// followWriters asks them at the start, and again for as long as a lost disk may be waiting for an override.
// That must begin an era beyond theirs, and they may have been silent.
func (s *session) followWriters() {
	s.askWriters()
	for timing.Sleep(s.Ctx, recovery.PollEvery/2) && s.view.Load().Role == raft.Recovering {
		if v := s.view.Load(); v.Lost && v.blocked {
			s.askWriters()
		}
	}
}

// askWriters tells the node of the last entry that the query servers know to be saved.
func (s *session) askWriters() {
	ctx, cancel := context.WithTimeout(s.Ctx, callTimeout)
	defer cancel()
	last := confirmed.LastSaved(s.Ctx, s.cfg.Network, s.cfg.Nodes.Snapshot(), s.cfg.Self.Shard)
	if s.view.Load().Version < raft.NamesNodes {
		s.mapSync.AwaitClearance(ctx)
	}
	s.Tell(func() { s.node.HeardFromWriters(raft.Position(last)) })
}
