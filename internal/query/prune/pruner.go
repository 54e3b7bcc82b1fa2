package prune

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

const (
	// A busy root begins a round every minPeriod at most, which takes about 1% of a core on each storage node.
	minPeriod = 10 * time.Millisecond
	// After a round, it waits for further queries for up to maxPause times as long as that round took.
	maxPause = 2
	// A round has up to maxTermsBytes of terms. A query that would take over one part in queryShare of a round is not pruned.
	maxTermsBytes, queryShare = 64 << 10, 8
	// With sites, a round adds a trip to another site, which takes longer than reading all shards. So a root
	// reads them all for so many queries a second, which costs each storage node a thousandth of a core.
	unprunedRate, unprunedBurst = 5, 10
)

// Config is what a Pruner needs of its query server.
type Config struct {
	Topology *topology.Holder
	Network  wire.Network
	Ledger   *flow.Ledger
	Health   *hedge.Health
	// Children divides some shards among the children of a server of a tier.
	Children func(t *topology.Topology, tier int, shards []int) iter.Seq[[]int]
	// Route returns the nodes that can answer for a subtree of a tier, or at tier 0 for a shard, the best first.
	Route func(t *topology.Topology, tier, shard int) hedge.Route
	// Confirmed, if set, returns the floors of some shards, as for a query that begins now.
	Confirmed func(p series.Placement, shards []int) stream.Floors
}

// A Pruner runs the rounds of one server's clients, and its part of other servers' rounds. It is safe for concurrent use.
type Pruner struct {
	cfg         Config
	stragglers  stragglers
	selectivity selectivity
	unpruned    *rate.Limiter

	joined chan struct{} // is signalled by each query

	mu        sync.Mutex
	gathering *round // has not begun; nil if no query waits for one
	isPacing  bool
}

// A round asks every shard about the queries that came before it began.
type round struct {
	request wire.MatchRequest
	queries int
	done    chan struct{}
	// These are set when it is done. shards is the count by which findings numbers them.
	shards   int
	findings findings
}

// New returns a pruner, which answers other servers on cfg.Network.
func New(cfg Config) *Pruner {
	p := &Pruner{cfg: cfg, joined: make(chan struct{}, 1), unpruned: rate.NewLimiter(unprunedRate, unprunedBurst)}
	wire.HandleCBOR(cfg.Network, subtreeMethod, p.answer)
	return p
}

// Shards returns those of req.Shards that a query must read, whose selectors read no earlier than req.Start.
// It reports false if it has not asked, because that seemed useless. t is the topology that numbers the shards.
func (p *Pruner) Shards(ctx context.Context, t *topology.Topology, req stream.Request) (shards []int, isPruned bool) {
	terms, kind := termsOf(req.Selectors)
	if terms == nil || !p.selectivity.isWorthAsking(kind) || len(t.Sites) > 0 && p.unpruned.Allow() {
		return nil, false
	}
	r, first := p.join(terms, len(req.Selectors))
	select {
	case <-r.done:
	case <-ctx.Done():
		return nil, false
	}
	if r.shards != t.Shards {
		return nil, false
	}
	shards = r.findings.matching(first, len(req.Selectors))
	p.selectivity.observe(kind, float64(len(shards))/float64(t.Shards))
	shards = append(shards, r.findings.Unknown...)
	if latest := r.findings.Cutoff; latest.Time > max(req.Start, series.MinTime) {
		if _, isWanted := slices.BinarySearch(req.Shards, latest.Shard); !isWanted {
			return nil, false // which of the wanted shards has the latest cutoff is not known
		}
		shards = append(shards, latest.Shard)
	}
	slices.Sort(shards)
	return slices.DeleteFunc(slices.Compact(shards), func(shard int) bool {
		_, isWanted := slices.BinarySearch(req.Shards, shard)
		return !isWanted
	}), true
}

// termsOf returns the terms of all selectors, or nil if some selector has none, or if they are too many.
func termsOf(selectors []selector.Selector) (all selector.Terms, kind queryKind) {
	if len(selectors) > wire.MaxMatchSelectors/queryShare {
		return nil, 0
	}
	for _, s := range selectors {
		terms, names := s.Terms()
		if all = append(all, terms...); terms == nil || len(all) > maxTermsBytes/queryShare {
			return nil, 0
		}
		kind = kind.with(s, names)
	}
	return all, kind
}

// join adds so many selectors to the next round, and returns the position of the first.
func (p *Pruner) join(terms selector.Terms, selectors int) (_ *round, first int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.gathering
	if r != nil && (r.request.Selectors+selectors > wire.MaxMatchSelectors || len(r.request.Terms)+len(terms) > maxTermsBytes) {
		go p.run(r)
		r = nil
	}
	if r == nil {
		r = &round{done: make(chan struct{})}
	}
	p.gathering, first = r, r.request.Selectors
	r.request.Selectors, r.request.Terms = first+selectors, append(r.request.Terms, terms...)
	r.queries++
	flow.Signal(p.joined)
	if !p.isPacing {
		p.isPacing = true
		go p.pace()
	}
	return r, first
}

// pace begins one round after the other, for as long as queries wait. A round that is late does not hold up the next.
func (p *Pruner) pace() {
	for r := p.take(); r != nil; r = p.take() {
		began, t := time.Now(), p.cfg.Topology.Snapshot()
		go p.run(r)
		select {
		case <-r.done:
		case <-time.After(p.stragglers.patience(t.Height() - 1)):
		}
		// A round costs the same however few queries it has, and where nodes share cores, it is slow because of that cost.
		// So the next one waits a while for as many queries as are about. With sites, it is slow because of the distance.
		took, expected := time.Since(began), r.queries+p.waiting()
		if expected > 1 && len(t.Sites) == 0 {
			p.awaitQueries(expected-expected/8, took*maxPause)
		}
		if p.waiting() > 0 {
			time.Sleep(minPeriod - time.Since(began))
		}
	}
}

// take closes the next round to further queries. If it returns nil, the pacing has ended.
func (p *Pruner) take() (r *round) {
	p.mu.Lock()
	defer p.mu.Unlock()
	r, p.gathering = p.gathering, nil
	p.isPacing = r != nil
	return r
}

// waiting counts the queries of the next round.
func (p *Pruner) waiting() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.gathering == nil {
		return 0
	}
	return p.gathering.queries
}

func (p *Pruner) awaitQueries(count int, limit time.Duration) {
	for timeout := time.After(limit); p.waiting() < count; {
		select {
		case <-p.joined:
		case <-timeout:
			return
		}
	}
}

func (p *Pruner) run(r *round) {
	defer close(r.done)
	t := p.cfg.Topology.Snapshot()
	req := subtreeRequest{Match: r.request, Tier: t.Height(), Shards: t.AllShards(), ShardCount: t.Shards}
	if p.cfg.Confirmed != nil {
		req.Match.Confirmed = p.cfg.Confirmed(t.Placement(), req.Shards)
	}
	if found, err := p.search(context.Background(), t, req); err == nil {
		r.shards, r.findings = t.Shards, found
	}
}
