package query

import (
	"context"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
)

// A Result is a client's query, from its admission to its end.
type Result struct {
	engine  *Engine
	id      string
	order   feed.OpenRequest
	who     Client
	started time.Time
	ctx     context.Context
	cancel  context.CancelCauseFunc

	delivery atomic.Pointer[delivery] // nil while queued
}

func (r *Result) start(floor *flow.Reservation) {
	r.attach(newDelivery(r.ctx, r.engine, r.order, floor, r.who.Overhead))
}

func (r *Result) attach(d *delivery) { r.delivery.Store(d) }

// ID names the query for operators.
func (r *Result) ID() string { return r.id }

// Context ends, with the reason as its cause, when the query is cancelled or closed.
func (r *Result) Context() context.Context { return r.ctx }

// Next returns the next frame: whole records, confirmed and in order. io.EOF means
// that the result is whole. If ctx ends first, Next returns its error and may be
// called again. Calls must not overlap.
func (r *Result) Next(ctx context.Context) (*flow.Buffer, error) {
	if r.ctx.Err() != nil {
		return nil, context.Cause(r.ctx)
	}
	return r.delivery.Load().next(ctx)
}

// Done gives a frame back, from any goroutine and in any order. Until then it
// counts against the result's window.
func (r *Result) Done(frame *flow.Buffer) { r.delivery.Load().done(frame) }

// Close cancels the query if it still runs, and frees its memory.
func (r *Result) Close() {
	r.cancel(context.Canceled)
	if d := r.delivery.Load(); d != nil {
		d.close()
	}
	r.engine.mu.Lock()
	defer r.engine.mu.Unlock()
	delete(r.engine.results, r.id)
}
