package placer

import (
	"context"
	"errors"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// No node takes a layout of another line from its neighbours, and the map serves no node that has one. Such a node offers
// its layout to the map, which merges it unless a shard is contested (see package clustermap). If one is, the node takes
// the map's layout instead. But a node that holds a contested shard keeps its own, and so stays without the map's
// answer, which its replica needs to start. Its disk is then neither served nor erased.

// ErrOtherLine is the failure of every request from a node that holds a contested shard. The reply then still has the Row.
var ErrOtherLine = fault.New(fault.Unavailable, "this node got its seat in a past that the cluster has left, as by a return to copies, "+
	"and its shard has gone on without it; stop the node, move its folder away, and start it on an empty one")

var errOtherPast = fault.New(fault.Unavailable, "this node knows of shards or placers from a past that the map has left, as by a return to copies; "+
	"if that was meant, stop the node, move its folder away if it is a storage node, and start it again")

// A Refusal says that the map has not served a request, since the asker's layout is of another line.
type Refusal struct {
	// Layout is the map's own. Contested lists the shards that have kept it from merging the asker's Offer.
	Layout    topology.Layout
	Contested []int `json:",omitempty"`
}

// do makes a request, and first settles with the map if the node's layout is of another line.
func (c *Client) do(ctx context.Context, req Request) (Reply, error) {
	for {
		known := c.Topology.Snapshot().Layout()
		reply, err := c.send(ctx, req, known)
		switch {
		case err != nil:
			return reply, err
		case reply.Refusal == nil:
			c.isShutOut.Store(false)
			c.overrides.Store(nil)
			return reply, nil
		case req.Offer == nil || req.Offer.Stamp() != known.Stamp():
			req.Offer = &known
		default:
			if err := c.giveUp(known, *reply.Refusal, reply.Placers); err != nil {
				c.isShutOut.Store(errors.Is(err, ErrOtherLine))
				return reply, err
			}
			req.Offer = nil
		}
	}
}

// giveUp replaces a layout that the map has refused with the map's own, unless the node holds a contested shard.
//
// Nor does a query server follow placers of which it has met none. They may be former ones on old disks, and it would
// then read those disks.
func (c *Client) giveUp(refused topology.Layout, r Refusal, placers []string) error {
	holds := func(shard int) bool {
		seats := refused.Seats[shard]
		return c.Self != nil && slices.Contains(seats[:], c.Self.Name) && !c.isReplacedHeir(shard, refused, r.Layout)
	}
	if slices.ContainsFunc(r.Contested, holds) {
		return ErrOtherLine
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	hasMet := func(name string) bool { return slices.Contains(c.placers, name) }
	isServer := c.Self != nil && c.Self.Role != topology.Storage
	if isServer && len(r.Contested) > 0 && len(c.placers) > 0 && !slices.ContainsFunc(placers, hasMet) {
		return errOtherPast
	}
	if t := c.Topology.Snapshot(); t.Layout().Stamp() == refused.Stamp() && c.Topology.Replace(t.With(r.Layout)) != nil {
		return errOtherPast
	}
	return nil
}

// isReplacedHeir reports whether both lines have a shard as a child, and the map's has seated it on other nodes than this.
// The node then leaves as any former voter does, and sets its disk aside unless the new voters have all that is on it.
func (c *Client) isReplacedHeir(shard int, refused, current topology.Layout) bool {
	seats := current.Seats[shard]
	isChild := shard >= c.Topology.Snapshot().FirstShards()
	return isChild && slices.Contains(refused.MovedApart(current), shard) && !slices.Contains(seats[:], c.Self.Name)
}

// IsShutOut reports whether the map's last answer was ErrOtherLine.
func (c *Client) IsShutOut() bool { return c.isShutOut.Load() }

// Doubt has the node ask the map, since its layout may be wrong, as when a neighbour's is of another line. It does not wait for that.
func (c *Client) Doubt() {
	if local := c.localPlacer(); local != nil {
		flow.Signal(local.doubted)
	}
}

// askWhenInDoubt returns when the Placer is closed.
func (p *Placer) askWhenInDoubt() {
	for {
		select {
		case <-p.doubted:
		case <-p.ctx.Done():
			return
		}
		_, _ = p.do(p.ctx, Request{Shard: topology.NoShard}) // or else after the next doubt
		timing.Sleep(p.ctx, searchPause)
	}
}
