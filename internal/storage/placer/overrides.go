package placer

import (
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// Replicas that an override took for dead may still serve, in another line. The map's refusal halts them, but a refusal
// takes a round, and none passes while the map is forked. So the first placer then tells them from its own copy.

// overrideTimes hold the LostAt of some shards' last overrides, by shard.
type overrideTimes map[int]int64

// tellOfOverrides sends each node of another line the overrides of the shards in which this line gives it no seat.
func (p *Placer) tellOfOverrides(ctx context.Context, heard testimonies) {
	m, ok := p.Accepted()
	if !ok {
		return
	}
	t := p.Topology.Snapshot()
	strangers := slices.DeleteFunc(slices.Clone(t.Nodes), func(n *topology.Node) bool {
		theirs, ok := heard[n.Name]
		return !ok || n.Role != topology.Storage || !m.Layout.Excludes(theirs.stamp())
	})
	p.callEach(strangers, func(n *topology.Node) error { // a failure is made up for the next time
		times := overrideTimes{}
		for shard, row := range m.Rows {
			if at := row.Reseed.History.LostAt; at != 0 && shard != n.Shard {
				times[shard] = at
			}
		}
		if len(times) == 0 {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		_, err := call[struct{}](ctx, p.Network, p.Topology, n.Name, newsCall, news{Overrides: times})
		return err
	})
}

// OverriddenAt returns the LostAt of an override by which a forked map has given a shard to other nodes than this one.
// It is 0 if the node has heard of none since the map last served it.
func (c *Client) OverriddenAt(shard int) int64 {
	if times := c.overrides.Load(); times != nil {
		return (*times)[shard]
	}
	return 0
}
