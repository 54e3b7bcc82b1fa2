package replica

import (
	"context"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
)

// A session in a shard that has yet to be split off begins with an heir. Its log is blank, and its loop does not run,
// until that has the new shard's store. The store stays open, so the new shard can take writes at their full rate.

var errIsHeir = fault.New(fault.Unavailable, "it has yet to hear that its shard has been split off")

// newHeir returns one if the session has to begin with it, and otherwise nil. An empty disk in a shard that has begun
// is refilled from its peers, like any other.
func newHeir(s *session) *heir.Heir {
	cfg, t, status := &s.cfg, s.cfg.Nodes.Snapshot(), s.node.Status()
	if cfg.Self.Shard < t.FirstShards() || status.History.ID != 0 || !t.IsHeir(cfg.Self) && s.store.Load().Applied() == 0 {
		return nil
	}
	return heir.New(s.ctx, heir.Config{
		Nodes: cfg.Nodes, Self: cfg.Self, Network: cfg.Network, AskMap: cfg.Placers.Do, Store: s.store, Incarnation: status.Incarnation,
		Ledger: cfg.Ledger, Log: cfg.Log, BatchBytes: cfg.limits.batchBytes, Fetched: &s.fetchedBytes, Random: cfg.random,
		Prove: func(ctx context.Context) (datadir.Proof, error) { return prove(ctx, s) },
	})
}

// inherit runs the session's heir, if it has one. It then leaves the session ready for its loop, or ends it.
func inherit(s *session) {
	h := s.heir.Load()
	if h == nil {
		return
	}
	var scrubbing sync.WaitGroup
	ctx, stop := context.WithCancel(s.ctx)
	scrubbing.Go(func() { s.scrubber.Run(ctx) })
	inheritance, err := h.Run()
	stop()
	scrubbing.Wait()
	switch {
	case err != nil:
		s.end(err)
	case inheritance == nil:
		s.end(errRestart)
	default:
		s.cfg.Log.Info("the shard has been split off", "series", s.store.Load().Residue())
		s.node.Inherit(inheritance.Birth, inheritance.From, inheritance.Leaps, inheritance.IsSure)
		if s.liaison.mark = inheritance.Birth.Roster.Index; *s.cfg.preferred == s.self {
			s.node.Campaign()
		}
		s.heir.Store(nil)
		s.step(nil)
	}
}

func (r *Replica) answerHold(from *topology.Node, req heir.Hold) (heir.Held, error) {
	h := r.session.Load().heir.Load()
	if h == nil || from.Role != topology.Storage {
		return heir.Held{}, fault.New(fault.Unavailable, "it is no heir of %s", from.Name)
	}
	return h.Hold(req)
}

// mayAbandon is AskToLeave in a shard that has not begun. The parent's leader may not know that the heir was replaced,
// and so its copy stays until the map has the cut. If the shard needs the node in another seat, the parent's word will do.
func mayAbandon(ctx context.Context, s *session, next topology.Seat) error {
	h := s.heir.Load()
	changesSeat := h != nil && next.Shard == s.cfg.Self.Shard && s.cfg.Nodes.Snapshot().IsHeir(s.cfg.Self)
	if s.store.Load().Applied() == 0 || next != topology.NoSeat && h != nil && !changesSeat {
		return nil
	}
	if changesSeat {
		return h.Resign(ctx)
	}
	return fault.New(fault.Unavailable, "it keeps its copy until shard %d has been split off", s.cfg.Self.Shard)
}
