package replica

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/confirmed"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// followWriters asks them at the start, and again for as long as a lost disk may be waiting for an override.
// That must begin an era beyond theirs, and they may have been silent.
func (s *session) followWriters() {
	s.askWriters()
	for timing.Sleep(s.ctx, pollEvery/2) && s.view.Load().Role == raft.Recovering {
		if v := s.view.Load(); v.Lost && v.blocked {
			s.askWriters()
		}
	}
}

// askWriters tells the node of the last entry that the query servers know to be saved.
func (s *session) askWriters() {
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	last := confirmed.LastSaved(s.ctx, s.cfg.Network, s.cfg.Nodes.Snapshot(), s.cfg.Self.Shard)
	// A disk from before version 5 may be a retired node's, which only the map can tell.
	// Where there may be no map yet, it waits for one attempt to read it.
	if s.view.Load().Version < raft.NamesNodes {
		_, _ = receive(ctx, s.loop, s.liaison.tried)
		_, _ = receive(s.ctx, s.loop, s.liaison.cleared)
	}
	s.tell(func() { s.node.HeardFromWriters(raft.Position(last)) })
}
