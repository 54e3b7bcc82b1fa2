package override

import (
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A census says which storage nodes have a disk of which shard, by their own word.
//
// The layout and the shard's logs name nearly all of those, but not a spare that stood in just before the map went back
// and the other voters lost their disks. Such a spare may have the only copy of saved writes.
type census struct {
	done chan struct{}
	// holders has the nodes that have answered, each in the seat that its disk is for.
	holders []*topology.Node
}

// startCensus asks every storage node, in the background.
func (cfg Config) startCensus(ctx context.Context) *census {
	c := &census{done: make(chan struct{})}
	go func() {
		defer close(c.done)
		nodes := slices.DeleteFunc(slices.Clone(cfg.Topology.Nodes), func(n *topology.Node) bool { return n.Role != topology.Storage })
		holders := make([]*topology.Node, len(nodes))
		inParallel(nodes, topology.Replicas*cfg.shardsAtOnce(), func(i int, node *topology.Node) {
			if seat, err := call[topology.Seat](ctx, cfg, node, SeatCall, struct{}{}); err == nil {
				holders[i] = node.In(seat)
			}
		})
		c.holders = slices.DeleteFunc(holders, func(n *topology.Node) bool { return n == nil })
	}()
	return c
}

// holdersOf waits for the census, and returns the nodes that have a disk of a shard.
func (c *census) holdersOf(shard int) []*topology.Node {
	<-c.done
	return slices.DeleteFunc(slices.Clone(c.holders), func(n *topology.Node) bool { return n.Shard != shard })
}
