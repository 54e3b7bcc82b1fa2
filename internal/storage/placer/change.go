package placer

import (
	"context"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

// Adopt makes a layout from the map the node's own, unless it has a later one.
func (c *Client) Adopt(l topology.Layout) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t := c.Topology.Snapshot(); l.Supersedes(t.Layout()) {
		_ = c.Topology.Replace(t.With(l)) // it has the same settings
	}
}

// Change takes edit through a round of this node's, and returns the map as that has left it.
// edit may be called more than once, each time on a new copy.
func (p *Placer) Change(ctx context.Context, edit func(*clustermap.Map)) (clustermap.Map, error) {
	o, err := p.change(ctx, register.Change{}, edit)
	return o.Map, err
}

// AcceptedRound returns the last round of the map that this node has accepted, or 0. It asks no other node.
func (p *Placer) AcceptedRound() uint64 {
	v, _ := p.member.Accepted()
	return v.Ballot.Number
}

// Accepted returns the last map that this node has accepted, if any. It may never be chosen, so only a Change may act on it.
// All callers share it, and none may change it.
func (p *Placer) Accepted() (_ clustermap.Map, ok bool) {
	v, _ := p.member.Accepted()
	m, err := p.coder.decode(v.Data)
	return m, err == nil
}

// AwaitLead returns true once the node Leads, or false if ctx ends first.
func (p *Placer) AwaitLead(ctx context.Context) bool {
	return p.tender.awaitLead(ctx, p.tender.cameToLead)
}

// Leads reports whether this node is the first placer that answers.
func (p *Placer) Leads() bool { return p.tender.leads.Load() }
