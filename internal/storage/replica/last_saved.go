package replica

import (
	"context"
	"sync"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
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

// askWriters tells the node of the last entry that the roots, and the servers below them, know to be saved.
// Their answers can only reveal a loss, which takes two bad disks. So the replica does not wait for a silent root.
func (s *session) askWriters() {
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	roots := s.cfg.Nodes.Snapshot().Tier(s.cfg.Nodes.Snapshot().Height())
	saved := make([]wire.Remembered, len(roots))
	var calls sync.WaitGroup
	for i, root := range roots {
		calls.Go(func() {
			saved[i], _ = wire.CallJSON[wire.Remembered](ctx, s.cfg.Network, root, wire.LastSaved, wire.LastSavedRequest{Shard: s.cfg.Self.Shard})
		})
	}
	calls.Wait()
	// A disk from before version 5 may be a retired node's, which only the map can tell.
	// Where there may be no map yet, it waits for one attempt to read it.
	if s.view.Load().Version < raft.NamesNodes {
		_, _ = receive(ctx, s.loop, s.liaison.tried)
		_, _ = receive(s.ctx, s.loop, s.liaison.cleared)
	}
	var last wire.Position
	for _, remembered := range saved {
		if last.Less(remembered.Last()) {
			last = remembered.Last()
		}
	}
	s.tell(func() { s.node.HeardFromWriters(raft.Position(last)) })
}
