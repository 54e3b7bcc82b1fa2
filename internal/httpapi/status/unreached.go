package status

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// askOtherRoots replaces the reports of unreachable nodes that some root does reach. One cut link hides a whole site
// from the servers of another, while its replicas go on working. It asks one root in each rack, this server included.
func (s *Service) askOtherRoots(ctx context.Context, t *topology.Topology, reports []Report) {
	var q question
	missed := make(map[string]int)
	for i, r := range reports {
		if r.Node.State == Unreachable {
			missed[r.Node.Name], q.Nodes = i, append(q.Nodes, r.Node.Name)
		}
	}
	var roots []*topology.Node
	racks := make(map[string]bool)
	for _, root := range t.Tier(t.Height()) {
		rack := cmp.Or(root.Rack, root.Name)
		if _, isMissed := missed[root.Name]; !isMissed && !root.Is(s.cfg.Self) && !racks[rack] {
			roots, racks[rack] = append(roots, root), true
		}
	}
	if len(missed) == 0 || len(roots) == 0 {
		return
	}
	for _, r := range askEach(append(roots, s.cfg.Self), func(root *topology.Node) []Report {
		found, _ := s.ask(ctx, root, q, 2*answerLimit) // a root that fails adds nothing
		for i := range found {
			found[i].Node.Reason = cmp.Or(found[i].Node.Reason, "some servers cannot reach it, but "+root.Name+" can")
		}
		return found
	}) {
		if i, isMissed := missed[r.Node.Name]; isMissed && r.Node.State != Unreachable {
			reports[i] = r
		}
	}
}

// askNamed returns the reports of the named nodes that this server's topology has.
func (s *Service) askNamed(ctx context.Context, names []string) []Report {
	t := s.cfg.Topology.Snapshot()
	var nodes []*topology.Node
	for _, name := range names {
		if n := t.Node(name); n != nil {
			nodes = append(nodes, n)
		}
	}
	return s.askDirectly(ctx, nodes, question{})
}

// mayBeCutOff reports whether most roots are unreachable, and so are two replicas of some shard. The rest of the cluster
// may then be working without the server that has gathered this status.
func (c *Cluster) mayBeCutOff() bool {
	var roots, silentRoots int
	silentReplicas := make([]int, c.Shards)
	for _, n := range c.Nodes {
		if n.Role == topology.Root {
			roots++
		}
		switch {
		case n.State != Unreachable:
		case n.Role == topology.Root:
			silentRoots++
		case n.Shard != nil:
			silentReplicas[*n.Shard]++
		}
	}
	return 2*silentRoots > roots && slices.ContainsFunc(silentReplicas, func(silent int) bool { return silent > 1 })
}

// dropNeedlessAdvice takes `sluice override` out of what is said of the replicas of shards that have a quorum.
// A replica that is cut off from a peer cannot know that its shard works without it.
func dropNeedlessAdvice(t *topology.Topology, nodes map[string]Node, suspects []Suspect) {
	hasQuorum := make(map[string]bool)
	for shard := range t.Shards {
		ready := 0
		for _, n := range t.Replicas(shard) {
			if nodes[n.Name].State == Ready {
				ready++
			}
		}
		for _, n := range t.Replicas(shard) {
			if node := nodes[n.Name]; ready > 1 {
				node.Reason = withoutOverrideAdvice(node.Reason)
				nodes[n.Name], hasQuorum[n.Name] = node, true
			}
		}
	}
	for i, s := range suspects {
		if hasQuorum[s.Node] {
			suspects[i].Reason = withoutOverrideAdvice(s.Reason)
		}
	}
}

// withoutOverrideAdvice returns a replica's reason without its last clause, if that suggests `sluice override`.
func withoutOverrideAdvice(reason string) string {
	if at := strings.LastIndex(reason, "; if "); at >= 0 && strings.Contains(reason[at:], "sluice override") {
		return reason[:at]
	}
	return reason
}
