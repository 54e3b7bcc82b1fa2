package placer

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

// The most and the fewest placers with which a site makes any two sites a quorum after a power cut.
const fullSeats, fewestSeats = 3, 2

// A siteChoice chooses the placers of a cluster that has sites.
//
// The goal is that any two sites are a quorum, even when all their placers have restarted, so that the register
// believes one disk less than have answered. These numbers of placers in the three sites achieve that:
//
//	3, 3, 3   The usual case. A running map also outlasts a site and one more machine.
//	3, 3, 2   A site has only two machines that work. Dropping the third keeps the goal; counting on it would not.
//	2, 2, 2   Two or three sites have only two. Seven placers would not do: their two small sites are no quorum.
//
// A placer is replaced only by a node of its own site. A site in which fewer than two placers answer keeps its seats,
// however long it is silent. Were the map to move into the other two sites, the loss of one of those would stop it,
// even after the first had returned.
//
// A site with a single machine cannot have two placers, since the register assumes one bad disk at a time. Each site
// then has one, and the map behaves as on three machines.
type siteChoice struct {
	t       *topology.Topology
	current []string
	// recorded are the sites in the map. Their order counts, and not that of the node's file, or placers whose files differ
	// would hand the lead back and forth.
	recorded topology.Sites
	// isUsable is false for a node that has been silent for too long, or isBarred by an operator.
	isUsable, isBarred func(name string) bool
	// answers says whether a current placer has answered its last call.
	answers func(name string) bool
}

// choose returns who should keep the map, in order. It returns nil if some site can have no seat, or there are no
// sites. The map then goes wherever it can, as in a cluster without sites.
func (c siteChoice) choose() []string {
	if len(c.t.Sites) == 0 {
		return nil
	}
	seats := map[string]int{}
	for _, site := range c.t.Sites {
		seats[site] = c.seatsOf(site)
	}
	chosen := c.fill(func(site string) int { return seats[site] })
	switch fewest := c.fewestInASite(chosen); {
	case fewest < fewestSeats:
		if chosen = c.fillWithUsable(1); c.fewestInASite(chosen) == 0 {
			return nil
		}
	case len(chosen) == 2*fewestSeats+fullSeats:
		chosen = c.fill(func(string) int { return fewestSeats })
	}
	return c.inOrder(chosen)
}

// seatsOf returns how many placers a site should have, if it has the machines. A site gives up its third seat only
// while two placers answer there. So it keeps all three when it goes dark, though they do not time out at one moment.
func (c siteChoice) seatsOf(site string) int {
	s, machines, answering := newSpread(c.t, nil), map[string]bool{}, 0
	for _, n := range topology.InSite(site, c.t.Nodes) {
		if c.isUsableDisk(n) {
			machines[s.machine(n)] = true
			if slices.Contains(c.current, n.Name) && c.answers(n.Name) {
				answering++
			}
		}
	}
	if len(machines) < fullSeats && answering >= fewestSeats {
		return fewestSeats
	}
	return fullSeats
}

func (c siteChoice) isUsableDisk(n *topology.Node) bool {
	return n.Role == topology.Storage && c.isUsable(n.Name)
}

// fill gives each site's seats to its usable nodes, and leaves the rest to the silent placers that have them.
func (c siteChoice) fill(seats func(site string) int) []*topology.Node {
	s := newSpread(c.t, c.current)
	c.add(s, seats, c.isUsableDisk)
	c.add(s, seats, func(n *topology.Node) bool {
		return n.Role == topology.Storage && slices.Contains(c.current, n.Name) && !c.isBarred(n.Name)
	})
	return s.chosen
}

func (c siteChoice) fillWithUsable(seats int) []*topology.Node {
	s := newSpread(c.t, c.current)
	c.add(s, func(string) int { return seats }, c.isUsableDisk)
	return s.chosen
}

func (c siteChoice) add(s *spread, seats func(site string) int, isEligible func(*topology.Node) bool) {
	s.add(fullSeats*len(c.t.Sites), func(n *topology.Node) bool {
		return c.t.Sites.Of(n) != "" && len(topology.InSite(n.Rack, s.chosen)) < seats(n.Rack) && isEligible(n)
	})
}

func (c siteChoice) fewestInASite(chosen []*topology.Node) int {
	fewest := len(chosen)
	for _, site := range c.t.Sites {
		fewest = min(fewest, len(topology.InSite(site, chosen)))
	}
	return fewest
}

// inOrder returns the names in the order in which clients ask them. Silent placers come last, or every request would
// wait for one while its site is dark. The others take turns by site, so that a site that has just failed costs one wait.
func (c siteChoice) inOrder(chosen []*topology.Node) (names []string) {
	order := c.recorded
	if !containsAll(order, c.t.Sites) { // the map has yet to record them
		order = c.t.Sites
	}
	turns, taken := map[string]int{}, map[string]int{}
	for _, n := range c.t.Nodes {
		if slices.ContainsFunc(chosen, n.Is) {
			turns[n.Name] = taken[n.Rack]*len(c.t.Sites) + slices.Index(order, n.Rack)
			taken[n.Rack]++
		}
	}
	return slices.SortedFunc(maps.Keys(turns), func(a, b string) int {
		return cmp.Or(compareTrue(c.isUsable(a), c.isUsable(b)), cmp.Compare(turns[a], turns[b]))
	})
}

// darkSites returns the sites that have placers, of which none answers.
func (c siteChoice) darkSites() topology.Sites {
	var seated, answering []*topology.Node
	for _, n := range c.t.Nodes {
		if slices.Contains(c.current, n.Name) {
			if seated = append(seated, n); c.answers(n.Name) {
				answering = append(answering, n)
			}
		}
	}
	return slices.DeleteFunc(c.t.Sites.Without(answering), func(site string) bool { return len(topology.InSite(site, seated)) == 0 })
}

// recordSites copies the sites from the first placer's topology file into the map's layout, from which all nodes learn
// them. Otherwise a node whose file is stale would heal across sites once it came to lead. For the same reason the
// map changes its sites only when no placer that answers has other ones in its file, and forgets them only when all answer.
func (p *Placer) recordSites(ctx context.Context, placers []string) {
	filed := p.Topology.Snapshot().File().Sites
	if m, ok := p.Accepted(); !ok || slices.Equal(m.Layout.Sites, filed) || len(m.Layout.Sites) > 0 && p.mayHaveOtherSites(ctx, placers, filed) {
		return
	}
	_, err := p.change(ctx, register.Change{}, func(m *clustermap.Map) {
		m.Relayout(func(l *topology.Layout) { l.Sites = filed })
	})
	if err == nil { // or else in the next round of calls
		p.cfg.Log.Info("the map has recorded the sites of the topology file", "sites", filed)
	}
}

// mayHaveOtherSites reports whether one of some nodes names other sites than these in its topology file, or in another order.
// If these are none, a silent node counts too.
func (p *Placer) mayHaveOtherSites(ctx context.Context, names []string, sites topology.Sites) bool {
	heard := p.questionAll(ctx, names)
	return slices.ContainsFunc(names, func(name string) bool {
		t, ok := heard[name]
		return !ok && len(sites) == 0 || len(t.Sites) > 0 && !slices.Equal(t.Sites, sites)
	})
}
