package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A query is small if it ends within SmallTime, with a result of SmallBytes at most.
const (
	SmallBytes = 320 << 10
	SmallTime  = time.Second
	// A query of up to FewShards costs little more than a sample of it would.
	FewShards = 8
)

const (
	// queueTime is how long a query waits for memory before it is refused. It keeps its place.
	queueTime = 3 * time.Second

	// One sample or small run at a time is allowed for each bytesPerBriefRun that the Small pool owns.
	bytesPerBriefRun = 3 << 20

	// startsPerMachine is how many streams may be starting at once on the storage nodes of one machine.
	startsPerMachine = 8192
	// startTime frees the slot of a query that waits for something other than cores, such as a dead shard.
	startTime = time.Second

	// A query's selectors skip the queue if the storage nodes' quota could hold cheapSelectors such queries.
	cheapSelectors = 64
)

// A Queue holds the limits for which the queries of one server's clients wait.
type Queue struct {
	ledger    *flow.Ledger
	selectors *flow.Ledger // a quota of the storage nodes' memory
	answering *flow.Ledger // a quota of shards; see awaitCores
	aside     atomic.Int64 // queries that have left it to wait for the archive
	trials    *trials
	briefRuns *semaphore.Weighted
	// A start wakes every node. Where one machine runs hundreds of them, many starts at once would keep
	// writes and small queries from its cores for seconds. With a node to a machine, the slots never run out.
	bulkStarts, interactiveStarts *semaphore.Weighted
}

// NewQueue returns the queue of a server whose memory is on ledger.
// The clients' selectors may take selectorBytes on a storage node, where zero means no limit.
func NewQueue(ledger *flow.Ledger, nodes []*topology.Node, selectorBytes int64) *Queue {
	most, perHost := int64(1), make(map[string]int64)
	for _, node := range nodes {
		if node.Role == topology.Storage {
			perHost[node.Host()]++
			most = max(most, perHost[node.Host()])
		}
	}
	starts := max(1, startsPerMachine/most)
	return &Queue{
		ledger:            ledger,
		selectors:         ledger.NewQuota(selectorBytes, "the storage nodes'"),
		briefRuns:         semaphore.NewWeighted(max(2, ledger.Own(flow.Small)/bytesPerBriefRun)),
		answering:         ledger.NewQuota(maxAnswering*allShards, "the cluster's"),
		trials:            newTrials(),
		bulkStarts:        semaphore.NewWeighted(starts * allShards),
		interactiveStarts: semaphore.NewWeighted(3 * starts * allShards),
	}
}

// A Query is what admission knows of a client's query.
type Query struct {
	// Request has the shards that will be read, of ShardCount in the cluster.
	Request    stream.Request
	ShardCount int
	PromQL     string
	// Sender is held to its token's number of large queries, among which Part says what this one is.
	Sender token.Sender
	Part   token.Part
	// IsImpatient says that the client waits for the whole result, and gives up within a minute or so.
	IsImpatient bool
	// LeafShare is the part of the leaves' Large memory that the query's floors take there.
	LeafShare float64
	// Floor is the Large memory that the query needs.
	Floor int64
	// RunIfSmall runs the query on Small memory, and reports whether it has ended there. The caller keeps that result.
	RunIfSmall func(context.Context) bool
	// Placed is told the query's place among those that are being answered, if it takes one.
	Placed func(*Place)
	// Cancel ends the query, with the reason.
	Cancel context.CancelCauseFunc
}

// PartOf says which part of a token's job a request is. It takes the request as its client has made it.
func PartOf(req stream.Request) token.Part {
	part := token.Part{After: req.After.Key, Through: req.Through}
	if len(req.Shards) == 1 || req.Thin > 1 || req.Tally != nil {
		part.Kind = token.Light
	}
	return part
}

// Admit waits until a query may run, and returns its floor. The floor is nil if the query has meanwhile ended in
// RunIfSmall. Whatever else the query takes is freed when ctx ends, so ctx must last as long as the query.
func (q *Queue) Admit(ctx context.Context, query Query) (floor *flow.Reservation, err error) {
	if ended, err := awaitToken(ctx, query); ended || err != nil {
		return nil, err
	}
	if ended, err := q.awaitCores(ctx, query); ended || err != nil {
		return nil, err
	}
	queueing, cancel := context.WithTimeout(ctx, queueTime)
	defer cancel()
	share, err := q.awaitSelectors(queueing, query.Request.Selectors)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, share.Release)
	return awaitOrRun(queueing, q.ledger, query.Floor, query.RunIfSmall)
}

// awaitToken holds a token to its number of large queries. Nobody knows beforehand whether a query is large, so it takes
// a place if one is free. Otherwise it is tried as a small one, and awaitToken reports whether it has ended so.
func awaitToken(ctx context.Context, query Query) (ended bool, err error) {
	quota, job := query.Sender.Queries(), query.Sender.Job
	if quota == nil {
		return false, nil
	}
	leave := quota.TryEnter(job, query.Part)
	if leave == nil {
		if query.RunIfSmall(ctx) {
			return true, nil
		}
		if leave, err = quota.Enter(ctx, job, query.Part); err != nil {
			return false, err
		}
	}
	context.AfterFunc(ctx, leave)
	return false, nil
}

// awaitOrRun reserves in a ledger's Large pool. If it has to wait, it tries runSmall, and returns no reservation if the
// query ends there. The query queues meanwhile, or later ones would take whatever was freed.
func awaitOrRun(
	ctx context.Context, ledger *flow.Ledger, need int64, runSmall func(context.Context) bool,
) (reserved *flow.Reservation, err error) {
	if reserved, err = ledger.Try(ctx, flow.Large, need); err == nil {
		return reserved, nil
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
	ended := runSmall(trial)
	if ended {
		leave()
	}
	if queued.Wait(); ended {
		reserved.Release()
		return nil, nil
	}
	return reserved, err
}

// RunBriefly calls run with need bytes of Small memory, which run must release, and with a context that ends after
// SmallTime. It does not call run if it gets no turn within that time, or no memory.
func (q *Queue) RunBriefly(ctx context.Context, need int64, run func(context.Context, *flow.Reservation)) {
	ctx, cancel := context.WithTimeout(ctx, SmallTime)
	defer cancel()
	if q.briefRuns.Acquire(ctx, 1) != nil {
		return
	}
	defer q.briefRuns.Release(1)
	if memory, err := q.ledger.Reserve(flow.Small, need); err == nil {
		run(ctx, memory)
	}
}

// AwaitStart takes room for a query of so many shards to start, and returns the function that frees it. A slot has
// room for slotShards. It asks isInteractive only if the query would have to wait.
func (q *Queue) AwaitStart(ctx context.Context, shards, slotShards int, isInteractive func() bool) (started func(), err error) {
	if shards <= FewShards {
		return func() {}, nil
	}
	slots, part := q.bulkStarts, allShards*int64(shards)/int64(slotShards)
	if !slots.TryAcquire(part) {
		if isInteractive() {
			slots = q.interactiveStarts
		}
		if err := slots.Acquire(ctx, part); err != nil {
			return nil, err
		}
	}
	started = sync.OnceFunc(func() { slots.Release(part) })
	time.AfterFunc(startTime, started)
	return started, nil
}

// awaitSelectors makes a query with costly selectors wait until the storage nodes have room to compile them, and returns
// its share of that room. They refuse at once and in no order, so the queue must be here.
func (q *Queue) awaitSelectors(ctx context.Context, selectors []selector.Selector) (*flow.Reservation, error) {
	limit := q.selectors.Limit(flow.Large)
	patterns, cost := selector.Patterns(selectors), selector.Cost(selectors)
	if limit == 0 || len(patterns) == 0 {
		return nil, nil
	}
	if cost < limit {
		measuring, err := q.ledger.Reserve(flow.Small, cost)
		if err != nil {
			measuring, err = q.ledger.Await(ctx, flow.Small, cost)
		}
		if err != nil {
			return nil, err
		}
		grown, err := selector.Expand(patterns)
		measuring.Release()
		if err != nil {
			return nil, err
		}
		cost += grown.Bytes
	}
	if cost <= limit/cheapSelectors {
		return nil, nil
	}
	return q.selectors.Await(ctx, flow.Large, min(cost, limit))
}
