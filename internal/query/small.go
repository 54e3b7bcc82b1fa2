package query

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/query/admission"
)

// sampleBytes is what one shard of a small query may send.
const sampleBytes = 64 << 10

// admit returns the query's delivery once it has memory, or has ended as a small query while it waited.
func (r *Result) admit() (*delivery, error) {
	var small *delivery
	borrowed := flow.HeldInSmall(r.ctx)
	floor, err := r.engine.queue.Admit(r.ctx, admission.Query{
		Request: r.req.Request, ShardCount: r.req.topology.Shards, PromQL: r.query.PromQL,
		Sender: r.who.Sender, Part: r.part, IsImpatient: r.who.IsImpatient,
		LeafShare: r.engine.leafShare(r.req),
		Floor:     r.engine.floor(r.req) + clientFloor + r.who.Overhead + borrowed,
		RunIfSmall: func(ctx context.Context) bool {
			if !r.who.Task && r.isInteractive() {
				small = r.runBriefly(ctx, r.req, admission.SmallBytes)
			}
			return small != nil
		},
		Placed: func(place *admission.Place) { r.place = place },
		Cancel: r.cancel,
	})
	if floor == nil {
		return small, err
	}
	flow.LeaveSmall(r.ctx, floor.Split(borrowed))
	return r.deliver(r.req, floor, clientFloor), nil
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
	d := r.runBriefly(r.ctx, req, admission.SmallBytes)
	if d == nil || !errors.Is(d.outcome, io.EOF) && !fault.Is(d.outcome, fault.BadRequest) {
		d.close()
		return nil
	}
	return d
}

// sample reports whether one shard's part of the result is small. Any shard will do: under shard_by a large
// result may lie elsewhere, but all that it then gains is an earlier start, and a small run that it soon outgrows.
func (r *Result) sample(req streamJob) bool {
	if len(req.Shards) <= admission.FewShards {
		return true
	}
	req.Shards = req.Shards[rand.N(len(req.Shards)):][:1]
	req.Ancestors, req.Place = []uint64{r.engine.newStreamID()}, 0
	if req.plan != nil {
		req.plan, _ = compile(r.query, r.who.Scope) // of its own, since a plan keeps its scalars; it has compiled before
	}
	d := r.runBriefly(r.ctx, req, sampleBytes)
	d.close()
	return d != nil
}

// runBriefly runs req on Small memory. It returns the delivery if it has ended
// within admission.SmallTime and within a window of the given size, and otherwise nil.
func (r *Result) runBriefly(ctx context.Context, req streamJob, window int) (ended *delivery) {
	req.readAhead = 0
	need := r.engine.floor(req) + int64(window) + r.who.Overhead
	r.engine.queue.RunBriefly(ctx, need, func(ctx context.Context, memory *flow.Reservation) {
		if d := r.deliver(req, memory, window); d.endsUnread(ctx) {
			ended = d
		} else {
			d.close()
		}
	})
	return ended
}
