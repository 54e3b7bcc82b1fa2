package query

import (
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
)

// A guest is a query that a server runs subtrees of: one for each of its selectors.
type guest struct {
	query uint64
	// standsIn is for those that belong to another server, and will go back there.
	standsIn bool
}

func (e *Engine) guestOf(req job) guest {
	return guest{req.Lineage[0], len(req.Shards) == 0 || !e.route(req.topology, req.Tier, req.Shards[0]).Nodes[0].Is(e.cfg.Self)}
}

// A subtree is one of a guest's streams, once it is admitted.
type subtree struct {
	ctx     context.Context
	account *flow.Account
}

// host notes a subtree, and returns the function that forgets it.
func (e *Engine) host(req job, s *subtree) (leave func()) {
	g := e.guestOf(req)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.guests[g] = append(e.guests[g], s)
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.guests[g] = slices.DeleteFunc(e.guests[g], func(other *subtree) bool { return other == s })
		if len(e.guests[g]) == 0 {
			delete(e.guests, g)
		}
	}
}

// explain returns the refusal of a subtree, with what its query needs for all those that it has here.
// If that is nearly all Large memory, the query is in its own way, and the client must know that no retry will help.
// The last eighth is no query's to count on, since a server in use is never quite free.
func (e *Engine) explain(refusal error, req job) error {
	g, limit := e.guestOf(req), e.cfg.Ledger.Limit(flow.Large)*7/8
	streams, needed := 1, fault.From(refusal).NeededBytes
	e.mu.Lock()
	for _, s := range e.guests[g] {
		if s.ctx.Err() == nil {
			streams, needed = streams+1, needed+s.account.Pinned()
		}
	}
	e.mu.Unlock()
	if g.standsIn || req.Brief || streams == 1 {
		return refusal
	}
	remedy := "other queries hold the rest; retry later"
	if needed > limit {
		remedy = "ask for fewer at once"
	}
	err := fault.New(fault.MemoryBudget, "%d of the query's selectors need %d bytes of memory together, and the limit is %d; "+
		"%s, or raise the server's memory", streams, needed, limit, remedy)
	err.NeededBytes, err.LimitBytes = needed, limit
	return err
}
