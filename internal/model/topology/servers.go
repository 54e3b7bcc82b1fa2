package topology

import (
	"fmt"
	"slices"
)

// takesQueries reports whether a query server has a place in the tree.
func (l Layout) takesQueries(n *Node) bool {
	return !slices.Contains(l.Pending, n.Name) && !slices.Contains(l.Removed, n.Name)
}

// Add takes a node in, or back. A query server is Pending.
func (l *Layout) Add(n *Node) {
	if i := slices.Index(l.Removed, n.Name); i >= 0 {
		l.Removed = slices.Delete(l.Removed, i, i+1)
	} else {
		l.Added = append(l.Added, n)
	}
	if n.Role != Storage && !slices.Contains(l.Pending, n.Name) {
		l.Pending = append(slices.Clip(l.Pending), n.Name)
	}
}

// Counts says how many nodes of each role are wanted.
type Counts struct {
	Storage int `json:"nodes"`
	Leaves  int `json:"leaves,omitempty"`
	Mids    int `json:"mids,omitempty"`
	Roots   int `json:"roots,omitempty"`
	Workers int `json:"workers,omitempty"`
}

func (c *Counts) of(role Role) *int {
	return map[Role]*int{Storage: &c.Storage, Leaf: &c.Leaves, Mid: &c.Mids, Root: &c.Roots, Worker: &c.Workers}[role]
}

// AreUpTo reports whether c asks for at least one node, and for no more than so many of any role.
func (c Counts) AreUpTo(most int) bool {
	largest := max(c.Storage, c.Leaves, c.Mids, c.Roots, c.Workers)
	return min(c.Storage, c.Leaves, c.Mids, c.Roots, c.Workers) >= 0 && 0 < largest && largest <= most
}

// Without returns what is still wanted beside some nodes.
func (c Counts) Without(nodes []*Node) Counts {
	for _, n := range nodes {
		*c.of(n.Role)--
	}
	return c
}

// NextNodes returns nodes with the first of the usual names that neither a node has, nor one of some former nodes had.
// Each has the budget and the tier of the lowest node with its role. Storage nodes are spares.
// A cluster's first workers get the budget of a server in its lowest tier.
func (t *Topology) NextNodes(counts Counts, former []string) (nodes []*Node, _ error) {
	for _, role := range []Role{Root, Mid, Leaf, Storage, Worker} {
		more, err := t.nextNodesOf(role, *counts.of(role), former)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, more...)
	}
	return nodes, nil
}

func (t *Topology) nextNodesOf(role Role, count int, former []string) (nodes []*Node, _ error) {
	model, prefix := Node{Role: Storage, Shard: NoShard, Memory: t.File().replicas[0][0].Memory}, "spare"
	if role == Worker {
		like := slices.Concat(t.workers, t.Tier(1))[0]
		model, prefix = Node{Role: Worker, Tier: WorkerTier, Memory: like.Memory}, string(role)
	} else if role != Storage && count > 0 {
		tier := slices.IndexFunc(t.tiers, func(servers []*Node) bool { return servers[0].Role == role })
		if tier < 0 {
			return nil, fmt.Errorf("the cluster has no %s, and a new tier needs a new topology file and a rolling restart", role)
		}
		model, prefix = Node{Role: role, Tier: tier + 1, Memory: t.tiers[tier][0].Memory}, string(role)
	}
	for number := 0; len(nodes) < count; number++ {
		if model.Name = fmt.Sprintf("%s-%d", prefix, number); t.Node(model.Name) == nil && !slices.Contains(former, model.Name) {
			nodes = append(nodes, new(model))
		}
	}
	return nodes, nil
}

// NodesOn returns a machine's nodes.
func (t *Topology) NodesOn(host string) []*Node {
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(n *Node) bool { return n.Host() != host })
}
