package query

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Leaves and mids refuse at once, so their queue is here. After one has refused a query, later large
// queries that need it wait until that query has come back and begun, or has stayed away for returnTime.
const (
	returnTime = 3 * time.Second // outlasts Retry-After
	// yieldTime is how long a later query waits. It is then refused too, and keeps its place.
	yieldTime = 2 * time.Second
)

// precedence holds the places of the queries that a lower tier has lately refused.
type precedence struct {
	mu     sync.Mutex
	places []*place
}

type place struct {
	ticket  *flow.Ticket
	shards  []int // of the query, and below the server that refused it
	refusal error
	ended   chan struct{}
}

func (p *precedence) add(added *place) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.places = append(p.places, added)
	time.AfterFunc(returnTime, func() { p.remove(func(other *place) bool { return other == added }) })
}

func (p *precedence) remove(ends func(*place) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.places = slices.DeleteFunc(p.places, func(other *place) bool {
		if !ends(other) {
			return false
		}
		close(other.ended)
		return true
	})
}

// ahead returns the place of an earlier query that waits for a server of some shards, or nil.
func (p *precedence) ahead(ticket *flow.Ticket, shards []int) *place {
	isNeeded := func(shard int) bool { _, found := slices.BinarySearch(shards, shard); return found }
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, other := range p.places {
		if (ticket.Place() == 0 || other.ticket.Place() < ticket.Place()) && slices.ContainsFunc(other.shards, isNeeded) {
			return other
		}
	}
	return nil
}

// yield waits for the earlier queries that a lower tier has refused. A small query passes them, and its delivery is returned.
func (r *Result) yield(ctx context.Context) (small *delivery, refusal error) {
	ticket, refused := r.engine.cfg.Ledger.TicketOf(ctx), &r.engine.refusedBelow
	earlier := refused.ahead(ticket, r.req.Shards)
	if earlier == nil || r.who.Task {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, yieldTime)
	defer cancel()
	if small = r.runBrieflyBelow(); small != nil {
		return small, nil
	}
	for ; earlier != nil; earlier = refused.ahead(ticket, r.req.Shards) {
		select {
		case <-earlier.ended:
		case <-ctx.Done():
			ticket.KeepPlace()
			return nil, earlier.refusal
		}
	}
	return nil, nil
}

// settlePlace takes the first outcome of a query. One that a leaf or a mid has refused for now keeps its place.
func (r *Result) settlePlace(outcome error) {
	e := r.engine
	ticket := e.cfg.Ledger.TicketOf(r.ctx)
	if shards := r.shardsBelowRefusal(outcome); len(shards) > 0 && ticket.KeepPlace() {
		e.refusedBelow.add(&place{ticket, shards, outcome, make(chan struct{})})
	} else if ticket.Retry {
		e.refusedBelow.remove(func(p *place) bool { return p.ticket.Place() == ticket.Place() })
	}
}

// shardsBelowRefusal returns the query's shards below the leaf or mid whose passing lack of memory err is, if it is that.
func (r *Result) shardsBelowRefusal(err error) []int {
	if !fault.Is(err, fault.MemoryBudget) || fault.From(err).NeverFits() {
		return nil
	}
	// A query that has taken more than its half, and needs still more, may never fit. Nobody waits for it.
	if e := fault.From(err); streamsOf(r.req.plan) > 1 && e.NeededBytes > e.LimitBytes/2 {
		return nil
	}
	t := r.req.topology
	node := t.Node(fault.From(err).Node)
	if node == nil || node.Role == topology.Storage || node.Role == topology.Root {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.req.Shards), func(shard int) bool {
		return !t.Tier(node.Tier)[t.Owner(node.Tier, shard)].Is(node)
	})
}
