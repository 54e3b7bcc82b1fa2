package prune

import (
	"context"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/quorum"
)

// subtreeMethod has a query server do a tier's part of a round: subtreeRequest → findings.
const subtreeMethod = "query.canmatch"

// A server asks the replicas of up to directShards itself. Waking a leaf costs more than the few calls that it would make.
const directShards = 32

// childBytes covers the goroutines for one child, and shardBytes what a round holds for a shard beside its matches.
const childBytes, shardBytes = 16 << 10, 256

// A subtreeRequest names its tier and its shards as a feed.OpenRequest does.
type subtreeRequest struct {
	_          struct{} `cbor:",toarray"`
	Match      wire.MatchRequest
	Tier       int
	Shards     []int
	ShardCount int
}

// findings are what a round has found out about some shards. One that they do not name can match no selector.
type findings struct {
	_       struct{} `cbor:",toarray"`
	Matches []shardMatches
	Unknown []int
	// Cutoff is the latest of the shards that are not unknown.
	Cutoff shardCutoff
}

type shardMatches struct {
	_         struct{} `cbor:",toarray"`
	Shard     int
	Selectors selector.Matches
}

type shardCutoff struct {
	_     struct{} `cbor:",toarray"`
	Shard int
	Time  int64
}

func unknown(shards []int) findings {
	return findings{Unknown: shards, Cutoff: shardCutoff{Time: series.MinTime}}
}

func (f *findings) add(more findings) {
	f.Matches, f.Unknown = append(f.Matches, more.Matches...), append(f.Unknown, more.Unknown...)
	if more.Cutoff.Time > f.Cutoff.Time {
		f.Cutoff = more.Cutoff
	}
}

// matching returns the shards that may match any of so many selectors. The result is not nil, which would mean all shards.
func (f *findings) matching(first, selectors int) []int {
	shards := []int{}
	for _, m := range f.Matches {
		for i := range selectors {
			if m.Selectors.Has(first + i) {
				shards = append(shards, m.Shard)
				break
			}
		}
	}
	return shards
}

// fits reports whether a child's matches have room for exactly the selectors that it was asked about.
func fits(matches selector.Matches, req wire.MatchRequest) bool {
	return len(matches) == (req.Selectors+7)/8
}

func (p *Pruner) answer(ctx context.Context, parent *topology.Node, req subtreeRequest) (findings, error) {
	t, err := p.cfg.Topology.AsOf(ctx, req.ShardCount, parent)
	if err != nil {
		return findings{}, err
	}
	if req.Tier < 1 || req.Tier > t.Height() || slices.ContainsFunc(req.Shards, func(shard int) bool { return shard < 0 || shard >= t.Shards }) {
		return findings{}, fault.New(fault.Unavailable, "this node's topology lacks tier %d, or some of the shards", req.Tier)
	}
	if err := req.Match.Check(); err != nil {
		return findings{}, err
	}
	return p.search(ctx, t, req)
}

// search asks all children at once. It fails only for want of memory.
func (p *Pruner) search(ctx context.Context, t *topology.Topology, req subtreeRequest) (findings, error) {
	if len(req.Shards) <= directShards {
		req.Tier = 1
	}
	children := slices.Collect(p.cfg.Children(t, req.Tier, req.Shards))
	need := len(children)*(childBytes+maxAsked*len(req.Match.Terms)) + len(req.Shards)*(shardBytes+req.Match.Selectors/4)
	memory, err := p.cfg.Ledger.Reserve(flow.Calls, int64(need))
	if err != nil {
		return findings{}, err
	}
	defer memory.Release()

	found := make([]findings, len(children))
	var asking sync.WaitGroup
	for i, shards := range children {
		part := subtreeRequest{Match: req.Match, Tier: req.Tier - 1, Shards: shards, ShardCount: req.ShardCount}
		part.Match.Confirmed = req.Match.Confirmed.For(t.Placement(), shards)
		asking.Go(func() {
			if part.Tier == 0 {
				found[i] = p.askReplicas(ctx, t, shards[0], part.Match)
			} else {
				found[i] = p.askSubtree(ctx, t, part)
			}
		})
	}
	asking.Wait()
	all := unknown(nil)
	for _, more := range found {
		all.add(more)
	}
	return all, nil
}

// askSubtree returns the findings of the first server that has any.
func (p *Pruner) askSubtree(ctx context.Context, t *topology.Topology, req subtreeRequest) findings {
	route := p.cfg.Route(t, req.Tier, req.Shards[0])
	for _, found := range ask[findings](ctx, p, route, 1, subtreeMethod, req) {
		if !slices.ContainsFunc(found.Matches, func(m shardMatches) bool { return !fits(m.Selectors, req.Match) }) {
			return found
		}
	}
	return unknown(req.Shards)
}

// askReplicas unites the answers of the first two replicas that acknowledge each other.
func (p *Pruner) askReplicas(ctx context.Context, t *topology.Topology, shard int, req wire.MatchRequest) findings {
	seated := p.cfg.Topology.Snapshot()
	if quorum.IsSplit(seated, t.Placement().Residue(shard)) {
		return unknown([]int{shard})
	}
	req.Modulus = t.Modulus(shard)
	route := p.cfg.Route(seated, 0, shard)
	if len(seated.Sites) == 0 { // or the first two machines of three would get all calls
		route = route.Preferring(route.Nodes[shard%len(route.Nodes)])
	}
	type answer struct {
		wire.MatchReply
		node *topology.Node
	}
	var earlier []answer
	for node, reply := range ask[wire.MatchReply](ctx, p, route, quorum.Size, wire.CanMatch, req) {
		standing, _, err := stream.Cut(reply.Standing)
		if err != nil || standing.Kind() != stream.Edit || !fits(reply.Matches, req) {
			continue
		}
		a := answer{reply, node}
		for _, b := range earlier {
			if !quorum.IsPair(shard, a.node, b.node, a.Standing.Standing(), b.Standing.Standing()) {
				continue
			}
			found := findings{Cutoff: shardCutoff{Shard: shard, Time: max(a.Cutoff, b.Cutoff)}}
			if a.Matches.Add(b.Matches); !a.Matches.IsEmpty() {
				found.Matches = []shardMatches{{Shard: shard, Selectors: a.Matches}}
			}
			return found
		}
		earlier = append(earlier, a)
	}
	return unknown([]int{shard})
}
