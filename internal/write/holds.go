package write

import (
	"cmp"
	"context"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/confirmed"
	"kestrelgrid.example/sluice/internal/link/wire"
)

// Floors returns what the server has confirmed.
func (c *Coordinator) Floors() *confirmed.Keeper { return c.floors }

// checkHolds fails unless a replica in some term holds the shard's floor.
func (c *call) checkHolds(ctx context.Context, replica int, term uint64) error {
	err := c.server.floors.Check(ctx, c.replicas()[replica], c.shard.number, term)
	if fault.Is(err, fault.ShardUnavailable) {
		c.shard.mu.Lock()
		defer c.shard.mu.Unlock()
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
