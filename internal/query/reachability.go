package query

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/quorum"
)

// A server that hears nothing from a shard cannot tell whose fault that is. Its parent would believe it, and the
// client would be told that a sound shard is missing. So it first asks the servers that could stand in for it.
// A root also asks the other roots: see relay.go. If it reaches none, it leaves the last word to its client, which may reach them.
const (
	reachMethod = "query.reach" // a shard and a query; the number of its replicas that answer
	// pingWait is how long a replica may take to answer, and reportWait a server that counts them.
	pingWait, reportWait = 300 * time.Millisecond, 700 * time.Millisecond
)

// A reachReport says how many of a shard's replicas a server reaches.
type reachReport struct {
	server   *topology.Node
	answered bool
	replicas int
}

func (o reachReport) isBetterThan(own int) bool { return o.replicas > own && o.replicas >= quorum.Size }

// verifyMissing returns missing, the error of a shard without a quorum, unless the fault is this server's own.
// It then returns one that sends the parent to a spare. That goes only to a server which reaches
// more replicas, so the one that reaches most has the last word.
func (r *streamRun) verifyMissing(shard int, missing error) error {
	ctx, cancel := context.WithTimeout(r.ctx, reportWait)
	defer cancel()
	servers := r.standIns(r.req.topology.Placement().ShardOfHash(uint64(shard))) // the query may count it as part of another
	relays := r.relays()
	reports, offers := r.askAll(ctx, servers, reachMethod, shard), r.askAll(ctx, relays, relayMethod, shard)
	own, answered := r.countReplicas(ctx, r.cfg.Topology.Snapshot(), shard), false
	if own == topology.Replicas {
		return missing
	}
	for range servers {
		other := <-reports
		if answered = answered || other.answered; other.isBetterThan(own) {
			return fault.New(fault.Unavailable, "it reaches %d replicas of shard %d, and %s reaches %d",
				own, shard, other.server.Name, other.replicas)
		}
	}
	if own == 0 && !answered && r.hasOtherParent() {
		return fault.New(fault.Unavailable, "it reaches no replica of shard %d, and no other server", shard)
	}
	for range relays {
		if offer := <-offers; offer.isBetterThan(own) {
			return relayError{missing, offer.server}
		}
	}
	return missing
}

func (r *streamRun) hasOtherParent() bool {
	return r.req.Parent != nil && r.req.Parent.Name != r.cfg.Self.Name
}

// standIns returns the other servers that may be asked for a shard: its leaves, those above them, and the run's parent.
// Only the query's own root can be asked, and a server below a mid does not know which that is. So all roots are among them.
func (r *streamRun) standIns(shard int) []*topology.Node {
	t := r.req.topology
	servers := r.route(t, 1, shard).Nodes
	for tier := 2; tier < t.Height(); tier++ {
		servers = append(servers, r.req.tree.Tier(tier)[r.req.tree.Owner(tier, shard)])
	}
	if t.Height() > 1 && r.req.Parent != nil {
		servers = append(servers, t.Tier(t.Height())...)
	}
	if parent := r.req.Parent; parent != nil && t.Node(parent.Name) != nil && !slices.ContainsFunc(servers, parent.Is) {
		servers = append(servers, parent)
	}
	return slices.DeleteFunc(servers, r.cfg.Self.Is)
}

// askAll returns where each server's report will arrive.
func (r *streamRun) askAll(ctx context.Context, servers []*topology.Node, method string, shard int) <-chan reachReport {
	reports := make(chan reachReport, len(servers))
	for _, server := range servers {
		go func() { reports <- r.ask(ctx, server, method, shard) }()
	}
	return reports
}

// ask takes a refusal for an answer, with no replicas: the server may be busy.
func (r *streamRun) ask(ctx context.Context, server *topology.Node, method string, shard int) reachReport {
	if r.IsInSilentSite(server) {
		return reachReport{server: server}
	}
	request := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(shard)), r.req.Ancestors[0])
	reply, err := r.cfg.Network.Call(ctx, server, method, request)
	replicas, _ := binary.Uvarint(reply)
	return reachReport{server, err == nil || ctx.Err() == nil && !transport.IsUnsent(err), int(replicas)}
}

func (e *Engine) answerReach(ctx context.Context, _ *topology.Node, request []byte) ([]byte, error) {
	mayStandIn := func(query uint64) bool { return e.cfg.Self.Role != topology.Root || e.owns(query) } // no route has another root
	return e.answerCount(ctx, request, mayStandIn)
}

// answerCount answers with a report. It has no replicas if this server is of no use to the query.
func (e *Engine) answerCount(ctx context.Context, request []byte, isOfUse func(query uint64) bool) ([]byte, error) {
	shard, n := binary.Uvarint(request)
	query, _ := binary.Uvarint(request[max(n, 0):])
	t := e.cfg.Topology.Snapshot()
	if err := checkShards(t, []int{int(shard)}); err != nil {
		return nil, err
	}
	if !isOfUse(query) {
		return binary.AppendUvarint(nil, 0), nil
	}
	return binary.AppendUvarint(nil, uint64(e.countReplicas(ctx, t, int(shard)))), nil
}

// countReplicas returns how many of a shard's replicas answer a ping.
func (e *Engine) countReplicas(ctx context.Context, t *topology.Topology, shard int) int {
	ctx, cancel := context.WithTimeout(ctx, pingWait)
	defer cancel()
	var (
		pings   sync.WaitGroup
		reached atomic.Int64
	)
	for _, node := range t.Replicas(shard) {
		if e.IsInSilentSite(node) { // each of hundreds of shards would wait for it
			continue
		}
		pings.Go(func() {
			if e.cfg.Network.Reaches(ctx, node) {
				reached.Add(1)
			}
		})
	}
	pings.Wait()
	return int(reached.Load())
}
