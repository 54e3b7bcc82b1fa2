package placer

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

// A node may not need the map for hours, in which all the placers that it knows can leave. So the first placer tells
// each node that it canvasses where the map is, and a node that misses the map searches for it.
// Either gives the node only hints, which it asks after the placers that it has met itself.
// See journal/finding-the-map.md.

// newsCall takes news, and returns nothing.
const newsCall = "map.news"

const (
	// A node that misses the map asks searchedAtOnce storage nodes, at most every searchPause.
	searchedAtOnce = 3
	searchPause    = 2 * time.Second
)

// news is what a node lacks to find the map.
type news struct {
	Placers []string
	Layout  *topology.Layout `json:",omitzero"`
	// IsOfOtherLine says that the node's layout is, so that it should ask the map.
	IsOfOtherLine bool `json:",omitzero"`
	// Overrides come alone, from a map that is forked.
	Overrides overrideTimes `json:",omitempty"`
}

// Hint tells the client who keeps the map, by another node's word.
func (c *Client) Hint(placers []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hints = placers
}

// heardOf returns the placers that the node has met, and those of its hints.
func (c *Client) heardOf() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Concat(c.placers, c.hints)
}

// miss starts a search, without waiting for it.
func (c *Client) miss() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.local != nil {
		flow.Signal(c.local.missed)
	}
}

func (p *Placer) takeNews(_ *topology.Node, n news) (struct{}, error) {
	if n.Overrides != nil {
		p.overrides.Store(&n.Overrides)
		return struct{}{}, nil
	}
	if layout, ok := n.Layout.CompletedBy(p.Topology.Snapshot().Layout()); ok {
		p.Adopt(layout)
	}
	if p.Hint(n.Placers); n.IsOfOtherLine {
		p.Doubt()
	}
	return struct{}{}, nil
}

// followOwnCopy brings the first placer itself up to date, since other nodes run rounds too.
// A layout that it has only accepted may never be chosen, so that takes a round.
func (p *Placer) followOwnCopy(placers []string) {
	p.Hint(placers)
	if m, ok := p.Accepted(); ok && m.Layout.Supersedes(p.Topology.Snapshot().Layout()) {
		_, _ = p.change(p.ctx, register.Change{}, nil) // or else the next time
	}
}

// inform sends news to the nodes whose testimony is out of date. It reports whether any of those had missed a placer
// or an added node.
func (p *Placer) inform(ctx context.Context, heard testimonies, placers []string) (hadMissedNodes bool) {
	t := p.Topology.Snapshot()
	layout := t.Layout()
	missesNodes := func(n *topology.Node) bool {
		theirs := heard[n.Name]
		return !containsAll(theirs.Placers, placers) || theirs.Revision < layout.Revision && theirs.AddedSum != layout.AddedSum
	}
	isOfOtherLine := func(n *topology.Node) bool { return layout.Excludes(heard[n.Name].stamp()) }
	var behind []*topology.Node
	for _, n := range t.Nodes {
		if theirs, ok := heard[n.Name]; ok && (missesNodes(n) || theirs.Revision < layout.Revision || isOfOtherLine(n)) {
			behind = append(behind, n)
		}
	}
	failures := p.callEach(behind, func(n *topology.Node) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		told := news{Placers: placers, IsOfOtherLine: isOfOtherLine(n)}
		if theirs := heard[n.Name]; theirs.Revision < layout.Revision {
			told.Layout = layout.Abridged(theirs.AddedSum)
		}
		_, err := call[struct{}](ctx, p.Network, p.Topology, n.Name, newsCall, told)
		return err
	})
	return slices.ContainsFunc(behind, func(n *topology.Node) bool { return failures[n.Name] == nil && missesNodes(n) })
}

// searchWhenMissed asks a few storage nodes each time that the node has missed the map, until it is closed.
func (p *Placer) searchWhenMissed() {
	for turn := p.cfg.Self.ID(); ; { // nodes begin at different places, since all miss a map that has no quorum
		select {
		case <-p.missed:
		case <-p.ctx.Done():
			return
		}
		var some []string
		asked := p.order()
		others := slices.DeleteFunc(namesOf(p.Topology.Snapshot(), topology.Storage), func(name string) bool { return slices.Contains(asked, name) })
		for range min(searchedAtOnce, len(others)) {
			some, turn = append(some, others[turn%uint64(len(others))]), turn+1
		}
		p.follow(p.canvass(p.ctx, some, asked).copies())
		timing.Sleep(p.ctx, searchPause)
	}
}

// follow returns the latest of some copies, and takes its placers as hints if any is new to the node.
// A former placer's copy is passed over, since it may be from long before the hints that the node has.
func (p *Placer) follow(found copies) register.Value {
	var latest register.Value
	for name, v := range found {
		if slices.Contains(v.Everyone(), name) && v.Ballot.Compare(latest.Ballot) > 0 {
			latest = v
		}
	}
	if !containsAll(p.order(), latest.Members) {
		p.Hint(latest.Members)
	}
	return latest
}

func containsAll(names, wanted []string) bool {
	return !slices.ContainsFunc(wanted, func(name string) bool { return !slices.Contains(names, name) })
}
