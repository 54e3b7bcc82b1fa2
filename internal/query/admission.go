package query

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const (
	// queueTime is how long a query waits for memory before it is refused. It keeps its place.
	queueTime = 3 * time.Second

	// When long exports hold all the floors, up to smallQueries at a time may
	// still run, if they end within smallBytes and smallTime.
	smallQueries = 2
	smallBytes   = 256 << 10
	smallTime    = time.Second
	// trialWait is how long a query waits for its try. Large ones end theirs quickly.
	trialWait = 250 * time.Millisecond

	// Selectors are cheap if the storage nodes' ration takes this many of them.
	cheapSelectors = 64
)

// A Client is whoever a query runs for.
type Client struct {
	Address string
	// Purpose says what kind of request this is, for the operator.
	Purpose string
	// Overhead is the memory that the caller holds for the query, which is reserved with it.
	Overhead int64
}

// Open admits and starts a query. It fails with fault.MemoryBudget if the query
// does not fit after a short wait. Ending ctx cancels the query on every tier.
// The caller closes the result.
func (e *Engine) Open(ctx context.Context, req stream.Request, who Client) (*Result, error) {
	t := e.cfg.Topology
	if req.Shards == nil {
		req.Shards = t.AllShards()
	}
	order := feed.OpenRequest{Request: req, Tier: t.Height(), Lineage: []uint64{e.newStreamID()}}
	if err := e.check(order); err != nil {
		return nil, err
	}
	r := &Result{engine: e, id: strings.ToLower(rand.Text()[:10]), order: order, who: who, started: time.Now()}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	if err := e.register(r); err != nil {
		r.cancel(err)
		return nil, err
	}
	if err := e.admit(r); err != nil {
		if r.ctx.Err() != nil {
			err = context.Cause(r.ctx)
		} else if fault.Is(err, fault.MemoryBudget) {
			e.refusals.Add(1)
		}
		r.Close()
		return nil, err
	}
	return r, nil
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

func (e *Engine) admit(r *Result) error {
	queueing, cancel := context.WithTimeout(r.ctx, queueTime)
	defer cancel()
	if err := e.ration(queueing, r); err != nil {
		return err
	}
	ledger := e.cfg.Ledger
	need := e.floor(r.order) + clientFloor + r.who.Overhead
	if floor, ok := ledger.TryAwait(r.ctx, flow.Pinned, need); ok {
		r.start(floor)
		return nil
	}
	return e.queue(queueing, r, need)
}

// queue waits for r's floor, and meanwhile tries r as a small query. If the try
// came first, later queries would take whatever was freed during it.
func (e *Engine) queue(ctx context.Context, r *Result, need int64) error {
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	var (
		waiting sync.WaitGroup
		floor   *flow.Reservation
		refusal error
	)
	waiting.Go(func() { floor, refusal = e.cfg.Ledger.Await(ctx, flow.Pinned, need) })
	if done, err := e.runIfSmall(r, need); done {
		leave()
		if waiting.Wait(); refusal == nil {
			floor.Release()
		}
		return err
	}
	if waiting.Wait(); refusal == nil {
		r.start(floor)
	}
	return refusal
}

// ration makes a query with costly selectors wait until the storage nodes have room
// to compile them. They refuse at once and in no order, so the queue must be here.
func (e *Engine) ration(ctx context.Context, r *Result) error {
	ledger, patterns := e.cfg.Ledger, selector.Patterns(r.order.Selectors)
	limit, cost := e.selectors.Limit(), selector.Cost(r.order.Selectors)
	if limit == 0 || len(patterns) == 0 {
		return nil
	}
	if cost < limit {
		measuring, err := ledger.Reserve(flow.Work, cost)
		if err != nil {
			if measuring, err = ledger.Await(ctx, flow.Work, cost); err != nil {
				return err
			}
		}
		grown, err := selector.Expand(patterns)
		if measuring.Release(); err != nil {
			return err
		}
		cost += grown.Bytes
	}
	if cost <= limit/cheapSelectors {
		return nil
	}
	turn, err := e.selectors.Await(ctx, cost)
	if err == nil {
		context.AfterFunc(r.ctx, turn.Release)
	}
	return err
}

// runIfSmall runs a query to its end on the memory kept for short requests, so
// that exports cannot lock dashboards out. It gives up on one that is not small.
func (e *Engine) runIfSmall(r *Result, need int64) (done bool, err error) {
	select {
	case e.trials <- struct{}{}:
		defer func() { <-e.trials }()
	case <-time.After(trialWait):
		return false, nil
	case <-r.ctx.Done():
		return true, context.Cause(r.ctx)
	}
	floor, err := e.cfg.Ledger.Reserve(flow.Work, need+smallBytes)
	if err != nil {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, smallTime)
	defer cancel()
	d := newDelivery(ctx, e, r.order, floor, r.who.Overhead+smallBytes)
	var frames []*flow.Buffer
	for size := 0; size <= smallBytes-flow.BufferSize(windowFloor); {
		frame, err := d.next(ctx)
		if errors.Is(err, io.EOF) {
			d.replay(frames)
			r.attach(d)
			return true, nil
		}
		if err != nil {
			d.close()
			// Running out of time only shows that the query is not small.
			return ctx.Err() == nil, err
		}
		kept := &flow.Buffer{Bytes: slices.Clone(frame.Bytes)}
		frames, size = append(frames, kept), size+len(kept.Bytes)
		d.done(frame)
	}
	d.close()
	return false, nil
}
