package query

import (
	"context"
	"hash/maphash"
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
	// answerWait leaves two thirds of Grafana's timeout to run in.
	answerWait = 10 * time.Second
	// A query stops counting after answerTime or answerBytes, since its reader may be what holds it up.
	answerTime, answerBytes = 30 * time.Second, 1 << 20
	// maxTrials is how many of those that wait are tried as small ones at once. The work on the others is lost.
	maxTrials = 2
)

// awaitCores waits until the query may be among those that are being answered. A small one
// may end meanwhile, and its delivery is returned.
func (r *Result) awaitCores() (*delivery, error) {
	if !r.who.IsImpatient {
		return nil, nil
	}
	e, shards := r.engine, allShards*int64(len(r.req.Shards))/int64(r.req.topology.Shards)
	ctx, cancel := context.WithTimeout(r.ctx, answerWait)
	defer cancel()
	share, small, err := awaitOrRun(ctx, e.answering, shards, r.tryAsSmall)
	if err != nil {
		return nil, fault.New(fault.MemoryBudget,
			"this server runs %d queries at once, and more are waiting; retry later, "+
				"and see in `sluice status` whether they wait for a shard, or the cluster needs more machines", maxAnswering)
	}
	release := sync.OnceFunc(share.Release)
	r.place = &place{result: r, release: release, timer: time.AfterFunc(answerTime, release)}
	return small, nil
}

// A place is a query's among those that are being answered. Its methods accept nil, and may be called again.
type place struct {
	result  *Result
	release func()
	timer   *time.Timer
	isAside atomic.Bool
}

func (p *place) free() {
	if p != nil {
		p.timer.Stop()
		p.release()
	}
}

// stepAside frees the place of a query that waits for the archive, and so for no core.
// It keeps its memory. So a crowd of them is refused before it takes what the queries of local days need.
func (p *place) stepAside() {
	if p == nil || p.isAside.Swap(true) {
		return
	}
	p.free()
	r, aside, ledger := p.result, &p.result.engine.aside, p.result.engine.cfg.Ledger
	if aside.Add(1) > maxAnswering && ledger.Free(flow.Large) < ledger.Limit(flow.Large)/2 {
		r.cancel(fault.New(fault.MemoryBudget, "over %d queries are waiting for the archive on this server; retry later", maxAnswering))
	}
	context.AfterFunc(r.ctx, func() { aside.Add(-1) })
}

// tryAsSmall returns the delivery of a waiting query that ends in its trial. Dashboards repeat their queries, so
// an expression has one trial at a time, and after a failure none for a while. That leaves the trials to the others.
func (r *Result) tryAsSmall(ctx context.Context) (small *delivery) {
	e, key := r.engine, trialKey{maphash.String(trialSeed, r.query.PromQL), r.req.End - r.req.Start}
	if _, isTaken := e.onTrial.LoadOrStore(key, nil); isTaken {
		return nil
	}
	var pause time.Duration
	defer func() { time.AfterFunc(pause, func() { e.onTrial.Delete(key) }) }()
	waiting, cancel := context.WithTimeout(ctx, smallTime)
	defer cancel()
	if e.trials.Acquire(waiting, 1) != nil {
		return nil
	}
	defer e.trials.Release(1)
	if small = r.runIfSmall(ctx); small == nil && ctx.Err() == nil {
		pause = answerWait
	}
	return small
}

// A trialKey stands for an expression, and the length of its range.
type trialKey struct {
	expression uint64
	span       int64
}

var trialSeed = maphash.MakeSeed()
