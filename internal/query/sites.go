package query

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
	"kestrelgrid.example/sluice/internal/query/quorum"
	"kestrelgrid.example/sluice/internal/query/sitewatch"
)

// sortByDistance puts the nodes of this server's own site first, and then those of the nearest other site. A site that
// has not answered yet comes last. Nodes that are equally far keep their order.
func (e *Engine) sortByDistance(own string, nodes []*topology.Node) {
	distance := func(node *topology.Node) time.Duration {
		if node.Rack == own {
			return 0
		}
		site, _ := e.health.Site(node.Rack)
		return cmp.Or(site.RoundTrip, sitewatch.Period)
	}
	slices.SortStableFunc(nodes, func(a, b *topology.Node) int { return cmp.Compare(distance(a), distance(b)) })
}

// IsInSilentSite reports whether a node is in another site, which this server has not heard from in the last second or so.
func (e *Engine) IsInSilentSite(node *topology.Node) bool {
	site, _ := e.health.Site(node.Rack)
	return site.IsSilent
}

// While the link to one site is cut, a server reaches only two replicas of each shard. If one of those fails too, the
// third site still reaches a quorum. The server then takes a detour: it has a leaf of the third site read that one shard.
// Its other shards stay in its own site. The tree's spares would get there too, but only after a wait on each tier.

// errCutLink ends the wait for a replica of a shard that needs a detour.
var errCutLink = errors.New("only another site reaches two replicas")

// detourFor returns the site through which to read one of the query's shards, or "" if there is no need or no way.
func (r *streamRun) detourFor(shard int) (via string) {
	t := r.req.topology
	if len(t.Sites) == 0 || shard >= t.Shards || time.Now().Before(r.noDetourUntil[shard]) {
		return ""
	}
	current, isFromAfar := r.cfg.Topology.Snapshot(), r.req.Parent != nil && t.SiteOf(r.req.Parent) != t.SiteOf(r.cfg.Self)
	if isFromAfar || quorum.IsSplit(current, t.Placement().Residue(shard)) { // the first keeps detours from going round
		return ""
	}
	if r.usableReplicas(current, shard) >= quorum.Size {
		return ""
	}
	for _, node := range current.Replicas(shard) {
		if site, _ := r.health.Site(node.Rack); site.IsSilent {
			via = site.Via
		}
	}
	return via
}

// needsDetour is for an input that waits for a replica. Beside a cut link, a silent replica has no spare whose success
// would make it a suspect, so its silence alone does.
func (in *input) needsDetour() bool {
	r := in.run
	if slices.ContainsFunc(in.hedge.Route.Nodes, r.isBehindCutLink) {
		for _, node := range in.hedge.Silent() {
			if !r.IsInSilentSite(node) {
				r.health.Silent(time.Now(), node)
			}
		}
	}
	return r.detourFor(in.hedge.Route.Shard) != ""
}

func (e *Engine) isBehindCutLink(node *topology.Node) bool {
	site, _ := e.health.Site(node.Rack)
	return site.Via != ""
}

// usableReplicas counts those of a shard that are not known to be silent, failing or stale.
func (r *streamRun) usableReplicas(t *topology.Topology, shard int) (usable int) {
	now := time.Now()
	for _, node := range t.Replicas(shard) {
		if !r.health.IsDown(now, node) && !r.quorums.Excludes(node) {
			usable++
		}
	}
	return usable
}

// openDetour reads the shard through the leaves of another site, or else its roots, for as long as the link is cut.
func (s *residueSource) openDetour(via string, req stream.Request) {
	r, t := s.run, s.run.req.topology
	nodes := routeOf(t.TreeIn(via).Tier(1)[0], t, 1, s.shard).Nodes
	for _, root := range t.TreeIn(via).Tier(t.Height()) {
		if !slices.ContainsFunc(nodes, root.Is) {
			nodes = append(nodes, root)
		}
	}
	s.isDetour = true
	s.openSubtree(req, hedge.Route{Tier: 1, Shard: s.shard, Nodes: topology.InSite(via, nodes)}, func() bool {
		return !slices.ContainsFunc(t.Sites, func(name string) bool {
			site, _ := r.health.Site(name)
			return site.Via == via
		})
	})
}

// leaveDetour goes back to the replicas. If the other site has failed, they get their whole wait before it is asked again.
func (s *residueSource) leaveDetour(cause error) {
	if r := s.run; !errors.Is(cause, quorum.ErrObsolete) {
		if r.noDetourUntil == nil {
			r.noDetourUntil = make(map[int]time.Time)
		}
		r.noDetourUntil[s.shard] = time.Now().Add(2*r.req.ShardWait + maxDetourPause)
	}
	s.isDetour = false
	s.leaveSubtree()
}

// maxDetourPause is longer than a wait for replicas can outlast its patience.
const maxDetourPause = 5 * time.Second
