package placer

import (
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

// A batcher lets requests share a round. Thousands of replicas ask at once when a cluster starts.
type batcher struct {
	// turn is held during run.
	turn chan struct{}
	run  func([]Request) (outcome, error)

	mu sync.Mutex
	// gathering is the next batch, if any request waits.
	gathering *batch
}

type batch struct {
	requests []Request
	done     chan struct{}
	outcome  outcome
	err      error
}

// do runs requests together with all others that have come when their turn does.
func (q *batcher) do(requests ...Request) (outcome, error) {
	q.mu.Lock()
	b, isFirst := q.gathering, q.gathering == nil
	if isFirst {
		b = &batch{done: make(chan struct{})}
		q.gathering = b
	}
	b.requests = append(b.requests, requests...)
	q.mu.Unlock()
	if isFirst {
		q.runInTurn(b)
	}
	<-b.done
	return b.outcome, b.err
}

func (q *batcher) runInTurn(b *batch) {
	defer close(b.done)
	q.turn <- struct{}{}
	defer func() { <-q.turn }()
	q.mu.Lock()
	q.gathering = nil
	q.mu.Unlock()
	b.outcome, b.err = q.run(b.requests)
}

// An outcome is the map as a round has left it.
type outcome struct {
	clustermap.Map
	// data is the same map, encoded.
	data            []byte
	placers, former []string
	round           register.Ballot
	tokenDigest     uint64
}

// runRound takes requests through a round of this node's, whose turn the caller has.
func (p *Placer) runRound(requests []Request) (outcome, error) {
	o, err := p.changeInTurn(p.ctx, register.Change{}, func(m *clustermap.Map) {
		for _, req := range requests { // first, so that the outcome shows which requests were refused
			if req.Offer != nil {
				m.Merge(*req.Offer, p.Topology.Snapshot())
			}
		}
		for _, req := range requests {
			if !req.isOfOtherLine(m) {
				req.applyTo(m)
			}
		}
	})
	switch {
	case err == nil:
		return o, nil
	case p.findsNoMap(p.ctx):
		return o, fault.New(fault.Unavailable, "%v", err).Because(fault.NoMap)
	default:
		return o, fault.New(fault.Unavailable, "%v", err).Because(fault.MapWaits)
	}
}

func (p *Placer) serve(req Request) (Reply, error) {
	run := p.rounds.do
	switch {
	case req.MayForward && p.Leads():
		run = p.lead
	case req.MayForward:
		run = p.forwarding.do
	}
	o, err := run(req)
	if err != nil {
		return Reply{}, err
	}
	reply := Reply{Origin: o.Origin, Row: o.Rows[req.Shard], Placers: o.placers}
	reply.Former, reply.Round, reply.MayUpgrade = o.former, o.round, req.Upgrades
	reply.Tokens = req.Tokens.answer(o.Tokens, o.tokenDigest)
	switch {
	case req.isOfOtherLine(&o.Map):
		if reply.Refusal = (&Refusal{Layout: o.Layout}); req.Offer != nil {
			reply.Refusal.Contested = o.Contested(*req.Offer, p.Topology.Snapshot())
		}
	case o.Layout.Revision > req.Layout:
		reply.Layout = o.Layout.Abridged(req.AddedSum)
	}
	return reply, nil
}
