package query

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Only the root queues a query. Lower tiers refuse at once, so none waits while another holds memory for it.
// A query needs Large memory for its floor, and then a slot in which to start. If both are free it takes
// them. If it would have to queue, the root first finds out whether it is interactive, and may pass.
//
// Say 200 exports arrive together, and then a dashboard's query. Three exports take the bulk start slots.
// Each of the other queries is sampled on one shard of 800, which wakes 4 nodes and not 2,040. An export
// fills the sample's window within milliseconds, so it is bulk and queues. The dashboard's sample ends, so
// it starts in an interactive slot. If the exports also hold all Large memory, it runs on Small memory,
// provided that it ends within smallBytes and smallTime. If it does not, it waits on in the queue for a floor.
const (
	// queueTime is how long a query waits for memory before it is refused. It keeps its place.
	queueTime = 3 * time.Second

	smallBytes  = 320 << 10
	sampleBytes = 64 << 10
	smallTime   = time.Second
	// A query of up to fewShards costs little more than its sample would.
	fewShards = 8
	// One sample or small run at a time is allowed for each bytesPerBriefRun that the Small pool owns.
	bytesPerBriefRun = 3 << 20

	// startsPerMachine is how many streams may be starting at once on the storage nodes of one machine.
	startsPerMachine = 8192
	// startTime frees the slot of a query that waits for something other than cores, such as a dead shard.
	startTime = time.Second

	// A query's selectors skip the queue if the storage nodes' quota could hold cheapSelectors such queries.
	cheapSelectors = 64
)

// admission holds the limits for which clients' queries queue, beside the ledger.
type admission struct {
	selectors *flow.Ledger // a quota of the storage nodes' memory
	answering *flow.Ledger // a quota of shards; see awaitCores
	aside     atomic.Int64 // queries that have left it to wait for the archive
	trials    *semaphore.Weighted
	onTrial   sync.Map // a set of trialKey
	briefRuns *semaphore.Weighted
	tableTurn *semaphore.Weighted // see takeTurn
	// A start wakes every node. Where one machine runs hundreds of them, many starts at once would keep
	// writes and small queries from its cores for seconds. With a node to a machine, the slots never run out.
	bulkStarts, interactiveStarts *semaphore.Weighted
}

func newAdmission(cfg Config) admission {
	most, nodes := int64(1), make(map[string]int64)
	for _, node := range cfg.Topology.Snapshot().Nodes {
		if node.Role == topology.Storage {
			nodes[node.Host()]++
			most = max(most, nodes[node.Host()])
		}
	}
	starts := max(1, startsPerMachine/most)
	return admission{
		selectors:         cfg.Ledger.NewQuota(cfg.SelectorBytes, "the storage nodes'"),
		briefRuns:         semaphore.NewWeighted(max(2, cfg.Ledger.Own(flow.Small)/bytesPerBriefRun)),
		answering:         cfg.Ledger.NewQuota(maxAnswering*allShards, "the cluster's"),
		trials:            semaphore.NewWeighted(maxTrials),
		tableTurn:         semaphore.NewWeighted(1),
		bulkStarts:        semaphore.NewWeighted(starts),
		interactiveStarts: semaphore.NewWeighted(3 * starts),
	}
}

// admit returns the query's delivery once it has memory.
func (r *Result) admit() (*delivery, error) {
	if small, err := r.awaitPlace(); small != nil || err != nil {
		return small, err
	}
	if small, err := r.awaitCores(); small != nil || err != nil {
		return small, err
	}
	ctx, cancel := context.WithTimeout(r.ctx, queueTime)
	defer cancel()
	if err := r.awaitSelectors(ctx); err != nil {
		return nil, err
	}
	need := r.engine.floor(r.req) + clientFloor + r.who.Overhead
	floor, small, err := awaitOrRun(ctx, r.engine.cfg.Ledger, need, r.runIfSmall)
	if floor == nil {
		return small, err
	}
	return r.deliver(r.req, floor, clientFloor), nil
}

func (r *Result) runIfSmall(ctx context.Context) *delivery {
	if r.who.Task || !r.isInteractive() {
		return nil
	}
	return r.runBriefly(ctx, r.req, smallBytes)
}

// awaitOrRun reserves in a ledger's Large pool. If it has to wait, it tries runSmall, and returns that delivery if
// there is one. The query queues meanwhile, or later ones would take whatever was freed.
func awaitOrRun(
	ctx context.Context, ledger *flow.Ledger, need int64, runSmall func(context.Context) *delivery,
) (reserved *flow.Reservation, small *delivery, err error) {
	if reserved, err = ledger.Try(ctx, flow.Large, need); err == nil {
		return reserved, nil, nil
	}
	trial, endTrial := context.WithCancel(ctx)
	defer endTrial()
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	var queued sync.WaitGroup
	queued.Go(func() {
		if reserved, err = ledger.Await(ctx, flow.Large, need); err == nil {
			endTrial()
		}
	})
	if small = runSmall(trial); small != nil {
		leave()
	}
	if queued.Wait(); small != nil {
		reserved.Release()
		return nil, small, nil
	}
	return reserved, nil, err
}

// retryBriefly gives a query that a lower tier has refused a second run, in which those tiers use Small memory too.
// Slow readers may have filled them, and not the root. It reports whether the query was small, and has its result now.
func (r *Result) retryBriefly(refused *delivery, refusal error) bool {
	if r.retried || r.who.Task || !fault.Is(refusal, fault.MemoryBudget) || fault.From(refusal).Node == "" || refused.sent > 0 {
		return false
	}
	r.replacing.Lock()
	defer r.replacing.Unlock()
	r.retried = true
	d := r.runBrieflyBelow()
	if d == nil {
		r.engine.cfg.Ledger.TicketOf(r.ctx).KeepPlace()
		return false
	}
	r.delivery.Store(d)
	refused.close()
	return true
}

// runBrieflyBelow runs the query on Small memory in every tier. It returns the delivery if the query is small, and has
// ended well or has proved to be wrong in itself.
func (r *Result) runBrieflyBelow() *delivery {
	req := r.req
	req.Brief, req.Ancestors = true, []uint64{r.engine.newStreamID()}
	if !r.sample(req) {
		return nil
	}
	d := r.runBriefly(r.ctx, req, smallBytes)
	if d == nil || !errors.Is(d.outcome, io.EOF) && !fault.Is(d.outcome, fault.BadRequest) {
		d.close()
		return nil
	}
	return d
}

// sample reports whether one shard's part of the result is small. Any shard will do: under shard_by a large
// result may lie elsewhere, but all that it then gains is an earlier start, and a small run that it soon outgrows.
func (r *Result) sample(req streamJob) bool {
	if len(req.Shards) <= fewShards {
		return true
	}
	req.Shards = req.Shards[rand.N(len(req.Shards)):][:1]
	req.Ancestors, req.Place = []uint64{r.engine.newStreamID()}, 0
	req.plan, _ = compile(r.query) // of its own, since a plan keeps its scalars; it has compiled before
	d := r.runBriefly(r.ctx, req, sampleBytes)
	d.close()
	return d != nil
}

// runBriefly runs req on Small memory. It returns the delivery if it has ended
// within smallTime and within a window of the given size, and otherwise nil.
func (r *Result) runBriefly(ctx context.Context, req streamJob, window int) *delivery {
	e := r.engine
	req.readAhead = 0
	ctx, cancel := context.WithTimeout(ctx, smallTime)
	defer cancel()
	if e.briefRuns.Acquire(ctx, 1) != nil {
		return nil
	}
	defer e.briefRuns.Release(1)
	memory, err := e.cfg.Ledger.Reserve(flow.Small, e.floor(req)+int64(window)+r.who.Overhead)
	if err != nil {
		return nil
	}
	d := r.deliver(req, memory, window)
	if !d.endsUnread(ctx) {
		d.close()
		return nil
	}
	return d
}

// awaitStart takes a start slot, and returns the function that frees it.
func (r *Result) awaitStart(ctx context.Context, req streamJob) (started func(), err error) {
	if len(req.Shards) <= fewShards {
		return func() {}, nil
	}
	slots := r.engine.bulkStarts
	if !slots.TryAcquire(1) {
		if r.isInteractive() {
			slots = r.engine.interactiveStarts
		}
		if err := slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
	}
	started = sync.OnceFunc(func() { slots.Release(1) })
	time.AfterFunc(startTime, started)
	return started, nil
}

// awaitSelectors makes a query with costly selectors wait until the storage nodes have room
// to compile them. They refuse at once and in no order, so the queue must be here.
func (r *Result) awaitSelectors(ctx context.Context) error {
	ledger, quota := r.engine.cfg.Ledger, r.engine.selectors
	limit := quota.Limit(flow.Large)
	patterns, cost := selector.Patterns(r.req.Selectors), selector.Cost(r.req.Selectors)
	if limit == 0 || len(patterns) == 0 {
		return nil
	}
	if cost < limit {
		measuring, err := ledger.Reserve(flow.Small, cost)
		if err != nil {
			measuring, err = ledger.Await(ctx, flow.Small, cost)
		}
		if err != nil {
			return err
		}
		grown, err := selector.Expand(patterns)
		measuring.Release()
		if err != nil {
			return err
		}
		cost += grown.Bytes
	}
	if cost <= limit/cheapSelectors {
		return nil
	}
	share, err := quota.Await(ctx, flow.Large, min(cost, limit))
	context.AfterFunc(r.ctx, share.Release)
	return err
}
