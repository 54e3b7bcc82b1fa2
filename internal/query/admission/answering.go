package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
)

// Memory admits hundreds of queries. Beyond the cluster's capacity, each then gets so little of the cores that its
// client gives up first, and none is answered. So only a few of the queries that somebody waits for run at once.
const (
	// maxAnswering is for queries of all shards. Others count by their part of the shards.
	maxAnswering = 40
	allShards    = 1 << 20
	// Fewer run if their floors would take more than maxLeafShare of the leaves' memory, and so leave their tables none.
	maxLeafShare = 0.5
	// answerWait leaves two thirds of Grafana's timeout to run in.
	answerWait = 10 * time.Second
	// A query stops counting after answerTime or answerBytes, since its reader may be what holds it up.
	answerTime, answerBytes = 30 * time.Second, 1 << 20
)

// awaitCores waits until the query may be among those that are being answered.
// A small query may end meanwhile, which awaitCores reports.
func (q *Queue) awaitCores(ctx context.Context, query Query) (ended bool, err error) {
	if !query.IsImpatient {
		return false, nil
	}
	places := max(float64(len(query.Request.Shards))/float64(query.ShardCount), min(query.LeafShare/maxLeafShare, 1)*maxAnswering)
	waiting, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	shape := shapeOf(query)
	share, err := awaitOrRun(waiting, q.answering, int64(places*allShards), func(ctx context.Context) bool { return q.trials.try(ctx, query, shape) })
	if err != nil {
		return false, fault.New(fault.MemoryBudget,
			"this server runs up to %d queries at once, and more are waiting; retry later, "+
				"and see in `sluice status` whether they wait for a shard, or the cluster needs more machines", maxAnswering)
	}
	began := time.Now()
	release := sync.OnceFunc(func() {
		share.Release()
		q.trials.note(shape, time.Since(began) < SmallTime)
	})
	query.Placed(&Place{queue: q, ctx: ctx, cancel: query.Cancel, release: release, timer: time.AfterFunc(answerTime, release)})
	return share == nil, nil
}

// A Place is a query's among those that are being answered. Its methods accept nil, and may be called again.
type Place struct {
	queue   *Queue
	ctx     context.Context // the query's
	cancel  context.CancelCauseFunc
	release func()
	timer   *time.Timer
	isAside atomic.Bool
}

// Sent tells the place how many bytes of result the query has made so far.
func (p *Place) Sent(bytes int) {
	if bytes > answerBytes {
		p.Free()
	}
}

// Free gives the place to the next query.
func (p *Place) Free() {
	if p != nil {
		p.timer.Stop()
		p.release()
	}
}

// StepAside frees the place of a query that waits for the archive, and so for no core.
// It keeps its memory. So a crowd of them is refused before it takes what the queries of local days need.
func (p *Place) StepAside() {
	if p == nil || p.isAside.Swap(true) {
		return
	}
	p.Free()
	aside, ledger := &p.queue.aside, p.queue.ledger
	if aside.Add(1) > maxAnswering && ledger.Free(flow.Large) < ledger.Limit(flow.Large)/2 {
		p.cancel(fault.New(fault.MemoryBudget, "over %d queries are waiting for the archive on this server; retry later", maxAnswering))
	}
	context.AfterFunc(p.ctx, func() { aside.Add(-1) })
}
