package query

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
	"kestrelgrid.example/sluice/internal/query/quorum"
)

// The methods in this file make a streamRun the quorum.Run of the shards that it reads.

// Replicas returns a shard's replicas in the order data, witness, spare. The query's random id varies that.
// But a run that reads ahead takes the data from its own machine if it can, and otherwise does as the run before it.
// With sites, the distance alone decides: the data is from this site, and the witness in the nearest other.
func (r *streamRun) Replicas(t *topology.Topology, shard int) hedge.Route {
	route := r.route(t, 0, shard)
	if t.SiteOf(r.cfg.Self) != "" {
		return route
	}
	nodes, turn := slices.Clone(route.Nodes), route.Shard+int(r.req.Ancestors[0]>>48)
	first := route.Nodes
	if r.req.Tally != nil { // which the same two may remember
		turn = route.Shard + int(max(r.req.Start, 0)/calendar.Day)
	} else if r.req.readAhead > 0 {
		turn = route.Shard + r.turn
		isRemote := func(node *topology.Node) bool { return node.Host() != r.cfg.Self.Host() }
		if local := slices.DeleteFunc(slices.Clone(nodes), isRemote); len(local) > 0 {
			first = local
		}
		if turn/len(nodes)%2 == 1 { // so the two others take equal shares from a replica that is lost
			slices.Reverse(nodes)
		}
	}
	route.Nodes = nodes
	return route.Preferring(first[turn%len(first)])
}

// OpenInput implements quorum.Run.
func (r *streamRun) OpenInput(spec quorum.InputSpec) quorum.Input {
	if spec.Role == quorum.Lookup { // a spare may go to that replica too, and all three may be opened again
		r.racedReplica = true
	}
	return r.openInput(spec)
}

// Pause implements quorum.Run.
func (r *streamRun) Pause(length time.Duration) bool {
	r.pump.Flush()
	r.out.Worked()
	select {
	case <-time.After(length):
		return true
	case <-r.ctx.Done():
		return false
	}
}

// NewBuffer implements quorum.Run.
func (r *streamRun) NewBuffer(bytes int) (*flow.Buffer, error) {
	size := flow.BufferSize(bytes)
	if err := r.account.Require(size); err != nil {
		return nil, err
	}
	return flow.NewBuffer(size), nil
}

// Release implements quorum.Run.
func (r *streamRun) Release(b *flow.Buffer) {
	r.account.Return(cap(b.Bytes))
	r.pump.Release(b)
}
