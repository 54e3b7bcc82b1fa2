package query

import (
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// cancelWait is how long a child may take to acknowledge a cancellation. Two
	// frozen tiers must fit into the second within which everything is freed.
	cancelWait = 250 * time.Millisecond
	// releaseWait is that second. A child that answers, and takes longer, has a hung disk or a long queue on its link.
	releaseWait = time.Second

	sweepMethod = "query.sweep" // a feed.OpenRequest with a tier, its shards, and the id to end
	// Overload makes every worker look frozen, and each sweep calls every node. So a server begins one a second, after a burst.
	sweepBurst = 32
	// Each call that is late leads to several more on the tier below. On an overloaded server all are late, and one sweep
	// would make 160,000. So such calls, of abandonBytes each, may take only an abandonShare-th of the server's memory.
	abandonBytes, abandonShare = 8 << 10, 16
)

// abandon ends the descendants of a stream whose server, of the given tier, does not answer.
func (e *Engine) abandon(t *topology.Topology, server *topology.Node, id uint64, tier int, shards []int) {
	if tier == 0 {
		return
	}
	for group := range groups(t.TreeOf(server), tier, shards) {
		nodes := routeOf(server, t, tier-1, group[0]).Nodes
		if tier > 1 && !slices.ContainsFunc(nodes, e.cfg.Self.Is) {
			nodes = append(nodes, e.cfg.Self)
		}
		for _, node := range nodes {
			e.callOr(
				func(ctx context.Context) error { return feed.Abandon(ctx, e.cfg.Network, node, id) },
				func() { e.abandon(t, node, id, tier-1, group) })
		}
	}
}

// AbandonTask ends the streams of a task that has been cancelled, unless its worker answers and so does that itself.
func (e *Engine) AbandonTask(worker *topology.Node, task string) {
	ctx, cancel := context.WithTimeout(context.Background(), cancelWait)
	defer cancel()
	if t := e.cfg.Topology.Snapshot(); !e.cfg.Network.Reaches(ctx, worker) && e.sweeps.Allow() {
		e.sweep(t, worker, streamOfTask(task), t.Height(), t.AllShards())
	}
}

// isSweptByRoot reports whether AbandonTask is enough to end a frozen server's streams. Otherwise each node below it must
// watch it, by a timer and pings on every link, and ends its streams if it is only slow. A worker has thousands of links,
// and is often slow. But one that shares a fleet's machine with its task's root may freeze together with that root.
func isSweptByRoot(t *topology.Topology, self, root *topology.Node) bool {
	return self.Role == topology.Worker && root != nil && (t.IsLocal() || root.Host() != self.Host())
}

// streamOfTask returns the id of the first ancestor of a task's streams.
func streamOfTask(task string) uint64 { return xxhash.Sum64String(task) }

// sweep is abandon for streams that may be on any tier, since a worker skips those that it can.
// Each child sweeps its own part, as it has the links for that.
func (e *Engine) sweep(t *topology.Topology, server *topology.Node, id uint64, tier int, shards []int) {
	e.abandon(t, server, id, tier, shards)
	if tier == 1 {
		return
	}
	for group := range groups(t.TreeOf(server), tier, shards) {
		part := feed.OpenRequest{Tier: tier - 1, Ancestors: []uint64{id}}
		part.Shards, part.ShardCount = group, t.GrownTo()
		owner := routeOf(server, t, tier-1, group[0]).Nodes[0]
		e.callOr(func(ctx context.Context) error {
			_, err := e.cfg.Network.Call(ctx, owner, sweepMethod, part.Encode())
			return err
		}, func() { e.sweep(t, owner, id, tier-1, group) })
	}
}

func (e *Engine) answerSweep(ctx context.Context, from *topology.Node, request []byte) ([]byte, error) {
	part, err := feed.Decode(request)
	if err != nil {
		return nil, err
	}
	part.Parent = from
	j, err := e.subtreeJob(ctx, part)
	if err != nil {
		return nil, err
	}
	e.sweep(j.topology, e.cfg.Self, j.Ancestors[0], j.Tier, j.Shards)
	return nil, nil
}

// callOr begins a call, and runs otherwise unless that has succeeded within cancelWait. It does neither if too many are
// under way. Nodes that only seem frozen then end their streams themselves, and a frozen one's end with its links.
func (e *Engine) callOr(call func(context.Context) error, otherwise func()) {
	if !e.abandoning.TryAcquire(1) {
		return
	}
	go func() {
		defer e.abandoning.Release(1)
		ctx, cancel := context.WithTimeout(context.Background(), releaseWait)
		defer cancel()
		if timer := time.AfterFunc(cancelWait, otherwise); call(ctx) == nil {
			timer.Stop()
		}
	}()
}
