package query

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/shed"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/link/inflight"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/admission"
	"kestrelgrid.example/sluice/internal/query/hedge"
	"kestrelgrid.example/sluice/internal/query/prune"
	"kestrelgrid.example/sluice/internal/query/quorum"
	"kestrelgrid.example/sluice/internal/query/sitewatch"
)

// Config is what an Engine needs.
type Config struct {
	Topology *topology.Holder
	Self     *topology.Node
	Network  *transport.Network
	Ledger   *flow.Ledger
	Log      *slog.Logger
	// Guard may be nil.
	Guard *shed.Guard
	// SelectorBytes is the memory that the clients' selectors may take on a storage node. Zero means no limit.
	SelectorBytes int64
	// Confirmed, if set, returns the stream.Request.Confirmed of a query of some shards that begins now.
	Confirmed func(p series.Placement, shards []int) stream.Floors
	// Seed, if not zero, fixes the engine's random choices, for a simulation.
	Seed uint64
}

// An Engine runs whole queries for clients, and subtrees for other query servers.
type Engine struct {
	cfg        Config
	queue      *admission.Queue
	tableTurn  *semaphore.Weighted // see takeTurn
	subtrees   *feed.Server
	health     *hedge.Health
	watch      *watch
	pruner     *prune.Pruner
	spareCores int
	sweeps     *rate.Limiter
	abandoning *semaphore.Weighted // see callOr
	// turn picks the replicas that this server reads far ahead from. It stays, and so do the links to them.
	turn              int
	confirming        quorum.Server
	stopWatchingSites context.CancelFunc
	lastRelay         atomic.Pointer[relay]

	guests      *admission.Guests
	guestTables admission.Tables
	// own maps each delivery that runs to the id of its streams' first ancestor.
	own sync.Map

	waiting  atomic.Int64 // runs that wait for an input
	refusals atomic.Int64

	prunedQueries, prunedShards atomic.Int64

	mu       sync.Mutex
	random   *rand.Rand
	draining bool
	results  map[string]*Result
}

// NewEngine starts serving subtrees on cfg.Network.
func NewEngine(cfg Config) *Engine {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	e := &Engine{cfg: cfg, spareCores: spareCores(cfg), results: make(map[string]*Result)}
	e.health = hedge.NewHealth(func(s hedge.Suspect) {
		cfg.Log.Warn("routing around a node", "suspect", s.Node, "reason", s.Reason)
		e.watch.start()
	})
	e.confirming = quorum.Server{Topology: cfg.Topology, Health: e.health}
	e.abandoning = semaphore.NewWeighted(max(cfg.Self.Memory, topology.MinMemory) / abandonShare / abandonBytes)
	e.sweeps = rate.NewLimiter(1, sweepBurst)
	e.queue = admission.NewQueue(cfg.Ledger, cfg.Topology.Snapshot().Nodes, cfg.SelectorBytes)
	e.guests, e.tableTurn = admission.NewGuests(cfg.Ledger), semaphore.NewWeighted(1)
	e.watch = &watch{health: e.health, network: cfg.Network}
	e.random = rand.New(rand.NewPCG(cmp.Or(cfg.Seed, rand.Uint64()), 0))
	e.turn = slices.IndexFunc(cfg.Topology.Snapshot().Nodes, cfg.Self.Is)
	cfg.Network.OnAnswer(func(a transport.Answer) { e.health.Answered(time.Now(), a.From, a.Delay, a.IsHandshake) })
	e.stopWatchingSites = sitewatch.Watcher{Topology: cfg.Topology, Self: cfg.Self, Network: cfg.Network, Health: e.health, Turn: e.turn}.Start()
	e.pruner = e.newPruner()
	e.subtrees = feed.NewServer(cfg.Network, e.serve)
	cfg.Network.Handle(reachMethod, e.answerReach)
	cfg.Network.Handle(relayMethod, e.answerRelay)
	cfg.Network.Handle(sweepMethod, e.answerSweep)
	return e
}

// serve runs a subtree.
func (e *Engine) serve(ctx context.Context, req feed.OpenRequest, out feed.Outlet) error {
	j, err := e.subtreeJob(ctx, req)
	if err := cmp.Or(err, e.cfg.Guard.AdmitRead(ctx)); err != nil {
		return err
	}
	// Only a parent that reads ahead begins with large frames. Every task of its export comes here too.
	if first, _ := out.Credit().State(); first.Frame >= inflight.LargeFrame {
		j = e.readingAhead(j, e.spareMemory()/int64(max(j.Streams, 1)))
	}
	floorBytes := e.floor(j)
	if j.queuesForTables() {
		if j.tables, err = e.guestTables.Admit(e.cfg.Ledger, j.Place, floorBytes); err != nil {
			e.refusals.Add(1)
			return err
		}
		defer j.tables.End()
	}
	g, floor, err := e.guests.Enter(ctx, j.OpenRequest, floorBytes)
	if err != nil {
		e.refusals.Add(1)
		return err
	}
	account := flow.NewAccount(floor)
	defer account.Close()
	defer e.guests.Leave(g, floor)
	j.guest = g
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer e.cfg.Guard.Register(shed.Work{End: func(err error) { cancel(err) }, Bytes: func() int64 { return floorBytes + account.Growth() }})()
	return e.run(ctx, j, out, account, 0)
}

// subtreeJob returns what this server does for a parent's request.
func (e *Engine) subtreeJob(ctx context.Context, req feed.OpenRequest) (streamJob, error) {
	t, err := e.cfg.Topology.AsOf(ctx, req.ShardCount, req.Parent)
	if err != nil {
		return streamJob{}, err
	}
	if req.Tier < 1 || req.Tier > t.Height() || len(req.Ancestors) == 0 {
		return streamJob{}, fault.New(fault.Unavailable, "there is no tier %d in this node's topology", req.Tier)
	}
	return streamJob{OpenRequest: req, topology: t, tree: t.TreeOf(e.cfg.Self)}, checkShards(t, req.Shards)
}

func checkShards(t *topology.Topology, shards []int) error {
	for i, shard := range shards {
		if shard < 0 || shard >= t.Shards {
			return fault.New(fault.BadRequest, "there is no shard %d: the cluster has shards 0 to %d",
				shard, t.Shards-1)
		}
		if i > 0 && shard <= shards[i-1] {
			return fault.New(fault.BadRequest, "shard %d is repeated or out of order", shard)
		}
	}
	return nil
}

func (e *Engine) newStreamID() uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.random.Uint64()
}

func (e *Engine) register(r *Result) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.draining {
		return feed.ErrDraining
	}
	e.results[r.id] = r
	return nil
}

// Drain refuses new streams, and ends those served to parents, who reopen them
// elsewhere. Clients' queries go on, with those of their subtrees that have come back to this server.
func (e *Engine) Drain() {
	e.mu.Lock()
	e.draining = true
	e.mu.Unlock()
	e.subtrees.DrainOnly(func(ancestors []uint64) bool { return len(ancestors) == 0 || !e.owns(ancestors[0]) })
}

// owns reports whether a query, named by the id of its first stream, runs for a client of this server.
func (e *Engine) owns(query uint64) bool {
	for _, id := range e.own.Range {
		if id == query {
			return true
		}
	}
	return false
}

// Close drains, and ends clients' queries too, with an error that says to resume.
func (e *Engine) Close() {
	e.Drain()
	e.watch.stop()
	e.stopWatchingSites()
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, r := range e.results {
		r.cancel(feed.ErrDraining)
	}
}

// Cancel ends the client's query with that id, or all those of that job, and reports whether there was any.
func (e *Engine) Cancel(id string) (found bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, r := range e.results {
		if cmp.Or(r.who.Job, r.id) == id {
			r.cancel(fault.New(fault.Cancelled, "an operator cancelled the query"))
			found = true
		}
	}
	return found
}

// Streams returns the number of open streams, for clients and for parents.
func (e *Engine) Streams() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.results) + e.subtrees.Streams()
}

// Suspects returns the nodes that this server routes around.
func (e *Engine) Suspects() []hedge.Suspect { return e.health.Suspects(time.Now()) }

// Stats counts events since the engine started.
type Stats struct {
	// Switches counts inputs that moved to another node.
	Switches int64
	// Races counts spares that were opened beside an input that was still there.
	Races int64
	// Fetches counts series read from a witness because two replicas differed.
	Fetches int64
	// Refusals counts streams that did not fit the budget.
	Refusals int64
	// PrunedQueries counts those whose shards the replicas' filters have chosen, and PrunedShards the shards that they read.
	PrunedQueries, PrunedShards int64
}

// Stats returns the engine's counters.
func (e *Engine) Stats() Stats {
	return Stats{
		Switches: e.health.Switches.Load(), Races: e.health.Races.Load(), Fetches: e.confirming.Fetches(), Refusals: e.refusals.Load(),
		PrunedQueries: e.prunedQueries.Load(), PrunedShards: e.prunedShards.Load(),
	}
}
