package query

import (
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
)

// A guest is a query that a server runs subtrees of: one for each of its selectors.
type guest struct {
	query uint64
	// standsIn is for those that belong to another server, and will go back there.
	standsIn bool
}

func (e *Engine) guestOf(req feed.OpenRequest) guest {
	return guest{req.Lineage[0], len(req.Shards) == 0 || e.route(req.Tier, req.Shards[0]).Nodes[0] != e.cfg.Self}
}

// host notes a subtree's context, and returns the function that forgets it.
func (e *Engine) host(ctx context.Context, req feed.OpenRequest) (leave func()) {
	g := e.guestOf(req)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.guests[g] = append(e.guests[g], ctx)
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.guests[g] = slices.DeleteFunc(e.guests[g], func(other context.Context) bool { return other == ctx })
		if len(e.guests[g]) == 0 {
			delete(e.guests, g)
		}
	}
}

// explain returns the refusal of a subtree. If only its own query is in the way, no retry can help, and the client must know that.
func (e *Engine) explain(refusal error, req feed.OpenRequest) error {
	g, ledger := e.guestOf(req), e.cfg.Ledger
	e.mu.Lock()
	streams, isAlone := len(e.guests[g]), len(e.guests) == 1 && len(e.results) == 0
	someEnd := slices.ContainsFunc(e.guests[g], func(ctx context.Context) bool { return ctx.Err() != nil })
	needed, limit := ledger.Held(flow.Pinned)+fault.From(refusal).NeededBytes, ledger.Limit(flow.Pinned)
	e.mu.Unlock()
	if !isAlone || someEnd || g.standsIn || streams == 1 || needed <= limit {
		return refusal
	}
	err := fault.New(fault.MemoryBudget, "%d of the query's selectors need %d bytes of memory together, and the limit is %d; "+
		"ask for fewer at once, or raise the server's memory", streams, needed, limit)
	err.NeededBytes, err.LimitBytes = needed, limit
	return err
}
