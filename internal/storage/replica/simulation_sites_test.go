package replica

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

var siteSchedules = flag.Uint64("site-schedules", long.Count[uint64](60, 3), "how many seeded schedules each simulation in three sites runs")

// TestHealingInSites is TestHealing in three sites, each with one spare, so that a site often has none while another
// does. Whole sites lose power, unsynced writes included, or are cut off.
//
// After every move, each roster and each layout must have its nodes in different sites. A write is saved on two voters
// of a roster, so that keeps every saved write on disks in two sites. At the end one site loses all its disks, and the
// other two must show every saved write.
func TestHealingInSites(t *testing.T) {
	long.Only(t)
	runSchedules(t, *siteSchedules, 60, func(t *testing.T, seed uint64, verbose bool) map[string]int {
		return simulateFleet(t, rand.New(rand.NewPCG(seed, 3)), options{seed: seed, verbose: verbose, hasSites: true})
	}, []string{"saved", "death", "drain", "a spare votes", "a site loses power", "a site is cut off", "a site is destroyed"})
}

// TestGrowingInSites is the same for TestGrowing.
func TestGrowingInSites(t *testing.T) {
	long.Only(t)
	runSchedules(t, *siteSchedules, 60, func(t *testing.T, seed uint64, verbose bool) map[string]int {
		random := rand.New(rand.NewPCG(seed, 4))
		o := options{seed: seed, verbose: verbose, hasSites: true, growth: pick(random, growth{1, 2}, growth{2, 3}, growth{1, 3})}
		return simulateFleet(t, random, o)
	}, []string{"saved", "an heir dies", "an heir is drained", "at the cut", "a site loses power", "a site is destroyed"})
}

func (h *healing) siteLosesPower() {
	site := pick(h.random, h.topology.Sites...)
	h.note("a site loses power", site)
	for _, i := range h.machinesIn(site) {
		h.crashOne(i)
	}
}

// cutOffSite cuts a site's links to both others or to one, perhaps in one direction only.
func (h *healing) cutOffSite() {
	site, other, oneWay := pick(h.random, h.topology.Sites...), pick(h.random, h.topology.Sites...), h.random.IntN(4) == 0
	h.note("a site is cut off", site, "from", other, "one way", oneWay)
	isBeyond := func(n *topology.Node) bool { return n.Rack != site && (other == site || n.Rack == other) }
	h.disturb(raft.None, false, func(r route) bool {
		return r.from.Rack == site && isBeyond(r.to) || !oneWay && r.to.Rack == site && isBeyond(r.from)
	})
}

// canSpare reports whether a machine's site would have enough left for all its seats.
func (h *healing) canSpare(machine int) bool {
	return !h.hasSites || !slices.ContainsFunc(h.machinesIn(h.machines[machine].node.Rack), func(i int) bool { return h.machines[i].isGone })
}

// mayHaveBadNotary reports whether another disk of a machine's site is bad. Either may be the other's notary.
func (h *healing) mayHaveBadNotary(machine int) bool {
	return h.topology.Notaries && slices.ContainsFunc(h.machinesIn(h.machines[machine].node.Rack), func(i int) bool {
		return i != machine && h.spoiled[i] != nil && !h.machines[i].isGone
	})
}

// checkSites requires that no roster, and no layout that a root knows, has two nodes of a shard in one site.
func (h *healing) checkSites() {
	for i := range h.machines {
		if r := h.live(i); r != nil {
			var nodes []*topology.Node
			for _, id := range r.session.Load().view.Load().LastRoster.Nodes {
				nodes = append(nodes, h.topology.NodeByID(uint64(id)))
			}
			h.requireApart("the roster of "+letter(i), nodes)
		}
	}
	for _, holder := range h.layouts {
		t := holder.Snapshot()
		for shard := range t.Shards {
			replicas := t.Replicas(shard)
			if learner := t.Learner(shard); learner != nil {
				replicas[t.Layout().Learners[shard].Seat] = learner
			}
			h.requireApart("a layout", replicas[:])
			h.requireApart("the heirs in a layout", t.Heirs(t.NextChild(shard)))
		}
	}
}

func (h *healing) requireApart(what string, nodes []*topology.Node) {
	inSite := map[string]string{}
	for _, n := range nodes {
		if n == nil {
			continue
		}
		if other := inSite[n.Rack]; other != "" {
			h.t.Errorf("broken promise: %s has %s and %s in site %s", what, other, n.Name, n.Rack)
		}
		inSite[n.Rack] = n.Name
	}
}

// destroySite ends a site for good, and then reads and writes every shard through the other two.
func (h *healing) destroySite() {
	site := pick(h.random, h.topology.Sites...)
	h.note("a site is destroyed", site)
	for _, i := range h.machinesIn(site) {
		h.kill(i)
	}
	for _, name := range seriesNames {
		h.insistOn("written to without site "+site, 0, point{name, daysAgo(0) + timesPerDay + int64(h.newValue())})
	}
	h.clients.Wait()
	h.check()
}
