package status

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize/english"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// A Site is a data centre, as the server that gathered the status sees it.
type Site struct {
	Name string `json:"name"`
	// State is "up", "degraded" if some of its nodes are not ready, or "unreachable" if none answers.
	State      string `json:"state"`
	Nodes      int    `json:"nodes"`
	ReadyNodes int    `json:"ready_nodes"`
	// ReadyReplicas is the number of shards, while all is well.
	ReadyReplicas int `json:"ready_replicas"`
	// Placers counts its seats in the map, whether they answer or not.
	Placers int `json:"placers"`
	// Spares counts those that are ready and not drained, and SparesNeeded how many more its vacant seats need.
	Spares       int `json:"spares"`
	SparesNeeded int `json:"spares_needed"`
}

const siteUp, siteDegraded = "up", "degraded"

// addSites fills in the sites, in the order in which they should lead, and the shards that lack one.
func (c *Cluster) addSites(t *topology.Topology, view *placer.View) {
	states := map[string]State{}
	for _, n := range c.Nodes {
		states[n.Name] = n.State
	}
	needed := heal.Shortages(t, &view.Map, func(n *topology.Node) bool {
		return states[n.Name] == Ready || !n.IsSpare() && states[n.Name] != Unreachable
	})
	for _, name := range t.Sites {
		site := Site{Name: name, State: string(Unreachable), SparesNeeded: needed[name]}
		for _, n := range topology.InSite(name, t.Nodes) {
			site.count(t, view, n, states[n.Name])
		}
		if site.ReadyNodes == site.Nodes {
			site.State = siteUp
		}
		c.Sites = append(c.Sites, site)
	}
	c.Misplaced = t.Misplaced()
}

func (s *Site) count(t *topology.Topology, view *placer.View, n *topology.Node, state State) {
	s.Nodes++
	if slices.Contains(view.Placers, n.Name) {
		s.Placers++
	}
	if state != Unreachable {
		s.State = siteDegraded
	}
	if state != Ready {
		return
	}
	s.ReadyNodes++
	switch {
	case n.Role != topology.Storage || t.IsHeir(n):
	case !n.IsSpare() && !n.Is(t.Learner(n.Shard)):
		s.ReadyReplicas++
	case n.IsSpare() && !slices.Contains(view.Drained, n.Name):
		s.Spares++
	}
}

func (c *Cluster) siteRows() (rows [][]string) {
	for _, s := range c.Sites {
		rows = append(rows, []string{
			s.Name, fmt.Sprintf("%d/%d", s.ReadyNodes, s.Nodes), fmt.Sprintf("%d/%d", s.ReadyReplicas, c.Shards),
			strconv.Itoa(s.Placers), strconv.Itoa(s.Spares), s.State,
		})
	}
	return rows
}

// siteAdvice has a sentence for each thing about the sites that an operator should act on.
func (c *Cluster) siteAdvice() (lines []string) {
	for _, s := range c.Sites {
		if s.SparesNeeded > 0 {
			lines = append(lines, fmt.Sprintf("Site %s needs %s, or its machines back. Add spares with `sluice machine add`.",
				s.Name, english.Plural(s.SparesNeeded, "more spare", "")))
		}
	}
	if len(c.Misplaced) > 0 {
		lines = append(lines, fmt.Sprintf("Shards without a replica in each site: %s. Until a spare has mended that, one site may hold both "+
			"copies of a write.", clip(fmt.Sprint(c.Misplaced), maxTextRunes)))
	}
	return lines
}
