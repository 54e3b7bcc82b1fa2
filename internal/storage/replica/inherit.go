package replica

import (
	"context"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/split"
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
	return heir.New(s.Ctx, heir.Config{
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
	ctx, stop := context.WithCancel(s.Ctx)
	scrubbing.Go(func() { s.scrubber.Run(ctx) })
	inheritance, err := h.Run()
	stop()
	scrubbing.Wait()
	switch {
	case err != nil:
		s.End(err)
	case inheritance == nil:
		s.End(errRestart)
	default:
		s.cfg.Log.Info("the shard has been split off", "series", s.store.Load().Residue())
		s.node.Inherit(inheritance.Birth, inheritance.From, inheritance.Leaps, inheritance.IsSure)
		s.mapSync.Mark = inheritance.Birth.Roster.Index
		if rank := s.cfg.Nodes.Snapshot().LeadRank(s.cfg.Self); rank == 1 || rank == 0 && *s.cfg.preferred == s.self {
			s.node.Campaign()
		}
		s.heir.Store(nil)
		s.Step(greetEvery, func() { s.step(nil) })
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

// handleHeirs registers a call that heirs make.
func (r *Replica) handleHeirs(method string, answer func(*split.Source, context.Context, *topology.Node, heir.Request) ([]byte, error)) {
	r.cfg.Network.Handle(method, func(ctx context.Context, from *topology.Node, encoded []byte) ([]byte, error) {
		var req heir.Request
		if err := cbor.Unmarshal(encoded, &req); err != nil {
			return nil, errMalformed
		}
		return answer(r.session.Load().splitSource, ctx, from, req)
	})
}

// awaitCut waits briefly for a replica that is about to make a cut of which its reader knows, or to begin after that.
func awaitCut(ctx context.Context, s *session, stated int) {
	if stated == 0 || stated <= s.store.Load().Residue().Modulus && s.heir.Load() == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	_ = s.Await(ctx, func() bool { // the caller's checks say how that ended
		return stated <= s.store.Load().Residue().Modulus && s.view.Load().readable || s.splitSource.LacksCut()
	})
}

// newSplitting returns a session's parts for splitting its own shard.
func newSplitting(s *session) (*split.Source, *split.Cutter) {
	source := &split.Source{
		Loop: s.Loop, Shard: s.cfg.Self.Shard, Nodes: s.cfg.Nodes, Store: s.store, Lender: s.lender, Node: s.node,
		View: func() *split.View {
			v := s.view.Load()
			return &split.View{Status: v.Status, Confirmed: v.confirmed, CaughtUp: v.readable && v.caughtUp, PeerCommit: v.peerCommit, Reseed: v.reseed}
		},
		IsCurrent: func() bool { return s.isCurrent() && s.stubFailure(s.store.Load()) == nil },
		Read: func(first, last uint64) []raft.Entry {
			return s.entries.readUpTo(first, last, max(1, s.entries.batchBytes>>learnerHalvings))
		},
		MayPropose: func() bool { return s.rounds.current && !s.decided.Pause }, Propose: s.proposeFirst,
	}
	return source, &split.Cutter{Source: source, Network: s.cfg.Network, AskMap: s.cfg.Placers.Do, Random: s.cfg.random}
}
