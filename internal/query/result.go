package query

import (
	"cmp"
	"context"
	"crypto/rand"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query/admission"
)

// A Client is whoever a query runs for.
type Client struct {
	Address string
	// Token names the client's, and Sender holds it to its limits. A task has no Sender, since its root does that.
	Token  string
	Sender token.Sender
	// Scope is the series that exist for the client. Only clients with the same Scope may share a result.
	// Package backend refuses a query whose Scope is not stated, and Open refuses selectors that it has not narrowed.
	Scope selector.Scope
	// Purpose says what kind of request this is, for the operator.
	Purpose string
	// Job, if set, is the id by which operators see and cancel this query and the others that serve one job.
	Job string
	// Overhead is the memory of the caller's buffers. It is reserved with the query, and then stays until the flow.Request ends.
	Overhead int64
	// IsImpatient says that the client waits for the whole result, and gives up within a minute or so, as a dashboard does.
	IsImpatient bool
	// Plan is set if the caller has compiled the request itself, to read the plan's notes later.
	Plan *promql.Plan
	// Resampling, if set, is all of Plan's work, which the caller of a Task does itself. The result is then the stored samples for it.
	Resampling *promql.Resampling
	// Overrides, if set, gathers those that concern the result, each before the first frame that it concerns.
	Overrides *stream.OverrideSet
	// Continues says that the client will join the result to an earlier one, so both need the same retention cutoff.
	Continues bool
	// Task says that the query is a part of a large job, such as a range of an in-cluster export.
	// The server then skips
	// the tiers that it has the memory to do without, and reads far ahead.
	Task bool
	// TaskID, if set, is the random id by which another server can end the query's streams, with AbandonTask.
	TaskID string
	// TaskRoot is that server: the root through which the task has come.
	TaskRoot *topology.Node
	// Ending, if set, is called once most shards have nothing more to send but the frame that is being merged.
	// It is called only if this server reads the storage nodes itself, and computes nothing.
	Ending func()
}

// A Result is a client's query, from its admission to its end.
type Result struct {
	engine        *Engine
	id            string
	query         stream.Query // as the client has asked it
	req           streamJob
	who           Client
	part          token.Part
	started       time.Time
	ctx           context.Context
	cancel        context.CancelCauseFunc
	isInteractive func() bool              // samples the query, the first time
	delivery      atomic.Pointer[delivery] // nil while queued
	replacing     sync.Mutex               // held while Next may replace the delivery
	place         *admission.Place         // among the queries that are being answered
	retried       bool
	gaps          *gapMemory
}

var errOutOfScope = fault.New(fault.Internal, "the query's selectors are not limited to the series that its client may see")

// Open admits and starts a query. It fails with fault.MemoryBudget if the query does not
// fit after a short wait. Ending ctx cancels the query on every tier. The caller closes the result.
func (e *Engine) Open(ctx context.Context, req stream.Query, who Client) (*Result, error) {
	t, err := e.cfg.Topology.AsOf(ctx, cmp.Or(req.ShardCount, e.cfg.Topology.Snapshot().Shards), nil)
	if err != nil {
		return nil, err
	}
	if err := checkShards(t, req.Shards); err != nil {
		return nil, err
	}
	if who.Plan == nil {
		if who.Plan, err = compile(req, who.Scope); err != nil {
			return nil, err
		}
	}
	if who.Plan != nil {
		req.Selectors = who.Plan.Selectors()
	}
	if !req.EveryShard && !who.Scope.Holds(req.Selectors) { // the others ask about shards, and not about series
		return nil, errOutOfScope
	}
	if flow.ReuseBuffers(ctx, who.Overhead) {
		who.Overhead = 0
	}
	r := &Result{engine: e, id: strings.ToLower(rand.Text()[:10]), query: req, who: who, part: admission.PartOf(req.Request), started: time.Now()}
	req.Shards = shardsToRead(t, req)
	var isPruned bool
	req.Shards, isPruned = e.prune(ctx, t, req, who)
	r.req, r.gaps = e.jobFor(t, req, who, isPruned), newGapMemory(e.cfg.Ledger, req.Request)
	if !who.Task {
		r.req.Place = e.cfg.Ledger.TicketOf(ctx).Place()
	}
	r.isInteractive = sync.OnceValue(func() bool { return r.sample(r.req) })
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	if err := e.register(r); err != nil {
		r.cancel(err)
		return nil, err
	}
	d, err := r.admit()
	if err != nil {
		if r.ctx.Err() != nil {
			err = context.Cause(r.ctx)
		} else if fault.Is(err, fault.MemoryBudget) {
			e.refusals.Add(1)
		}
		r.Close()
		return nil, err
	}
	r.delivery.Store(d)
	return r, nil
}

// ID names the query for operators.
func (r *Result) ID() string { return r.id }

// Context ends, with the reason as its cause, when the query is cancelled or closed.
func (r *Result) Context() context.Context { return r.ctx }

// Next returns the next frame: whole records, confirmed and in order. io.EOF means that the
// result is whole. If ctx ends first, Next returns its error and may be called again. Calls must not overlap.
func (r *Result) Next(ctx context.Context) (*flow.Buffer, error) {
	for r.ctx.Err() == nil {
		d := r.delivery.Load()
		frame, err := d.poll()
		if err != nil && r.retryBriefly(d, err) {
			continue
		}
		if frame != nil && r.req.AllowPartial {
			if err := r.gaps.add(frame.Bytes); err != nil {
				d.done(frame)
				r.cancel(err) // or a later call would go on without the frame
				return nil, err
			}
		}
		if frame != nil || err != nil {
			return frame, err
		}
		select {
		case <-d.ready:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, context.Cause(r.ctx)
}

// Done gives a frame back, from any goroutine and in any order. Until then it counts against the result's window.
func (r *Result) Done(frame *flow.Buffer) { r.delivery.Load().done(frame) }

// Close cancels the query if it still runs, and frees its memory but for the Overhead.
func (r *Result) Close() {
	r.cancel(context.Canceled)
	r.replacing.Lock()
	flow.KeepBuffers(r.ctx, r.delivery.Load().closeButOverhead())
	r.replacing.Unlock()
	r.gaps.close()
	r.place.Free()
	r.engine.mu.Lock()
	defer r.engine.mu.Unlock()
	delete(r.engine.results, r.id)
}
