package replica

import (
	"context"
	"sync"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// askWitnesses tells the node of the last entry that the roots, and the servers below them, know to be saved.
// That can only show a loss, which takes two bad disks. So a root that does not answer is done without.
func (s *session) askWitnesses() {
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	roots := s.cfg.Nodes.Snapshot().Tier(s.cfg.Nodes.Snapshot().Height())
	saved := make([]wire.Position, len(roots))
	var calls sync.WaitGroup
	for i, root := range roots {
		calls.Go(func() {
			saved[i], _ = wire.CallJSON[wire.Position](ctx, s.cfg.Network, root, wire.Witness, wire.WitnessRequest{Shard: &s.cfg.Self.Shard})
		})
	}
	calls.Wait()
	// A disk from before version 5 cannot insist on a map, since there may be none. So it takes that as one more witness.
	if s.view.Load().Version < raft.NamesNodes {
		_, _ = receive(ctx, s.loop, s.liaison.tried)
	}
	var last raft.Position
	for _, position := range saved {
		if last.Less(raft.Position(position)) {
			last = raft.Position(position)
		}
	}
	s.tell(func() { s.node.Witnessed(last) })
}
