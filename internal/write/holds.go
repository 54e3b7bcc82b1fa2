package write

import (
	"cmp"
	"context"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A server may be the last to know of a write: two disks can go back while it is silent, and a partition can end in
// favour of a history that an override has given up. So it uses a shard only if that holds what it has confirmed.

// Confirmed returns the last entry that this server was told is saved, for each of the shards that has one.
func (c *Coordinator) Confirmed(shards []int) map[int]stream.Entry {
	saved, known := make(map[int]stream.Entry), c.table.Load().shards
	for _, shard := range shards {
		if shard >= len(known) {
			continue
		}
		if last := known[shard].shard.lastSaved(); last != (wire.Position{}) {
			saved[shard] = stream.Entry(last)
		}
	}
	return saved
}

// answerConfirmed answers wire.Confirmed.
func (c *Coordinator) answerConfirmed(*topology.Node, struct{}) (map[int]stream.Entry, error) {
	return c.Confirmed(c.cfg.Topology.Snapshot().AllShards()), nil
}

// A succession says that the log of one term holds what was saved in another.
type succession struct{ from, to uint64 }

// checkHolds fails unless a replica in some term holds the shard's last saved entry. That takes one call after each election.
func (c *call) checkHolds(ctx context.Context, replica int, term uint64) error {
	s := c.shard
	s.mu.Lock()
	saved, checked := s.saved, s.checked
	s.mu.Unlock()
	step := succession{saved.Term, term}
	if saved.Index == 0 || step.from == step.to || step == checked {
		return nil
	}
	_, err := wire.CallJSON[struct{}](ctx, c.server.cfg.Network, c.replicas()[replica], wire.HoldsSaved, wire.HoldsRequest{Shard: s.number, Saved: saved})
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil || fault.ReasonOf(err) == fault.Unserved { // release cbf88cf3 cannot tell, and must take writes during an upgrade
		s.checked = step
		return nil
	}
	if fault.Is(err, fault.ShardUnavailable) {
		c.refusals[replica] = fault.From(err).Message
	}
	return err
}

// termOf returns that of a reply's entry, if it has one. Its sender may have gone on to a later term since.
func termOf(reply wire.WriteReply) uint64 { return cmp.Or(reply.Position.Term, reply.Term) }

// askIfHolds is ask, with a checkHolds before. If the answer comes from another term than expected, it counts only after another.
func (c *call) askIfHolds(ctx context.Context, to route, request []byte) (wire.WriteReply, error) {
	if err := c.checkHolds(ctx, to.replica, to.term); err != nil {
		return wire.WriteReply{}, fault.New(fault.ShardUnavailable, "%v", err) // nothing was appended
	}
	reply, err := c.ask(ctx, to.replica, request)
	term := termOf(reply)
	if err != nil || term == to.term || reply.Outcome != wire.Saved && reply.Outcome != wire.KeysNeeded {
		return reply, err
	}
	if err := c.checkHolds(ctx, to.replica, term); err != nil {
		return wire.WriteReply{}, fault.New(fault.Unavailable, "%v", err)
	}
	return reply, nil
}
