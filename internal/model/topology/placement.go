package topology

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Placement returns the rule by which written series are put on shards.
func (t *Topology) Placement() series.Placement {
	return series.Placement{Shards: t.Shards, By: t.ShardBy}
}

// ShardsFor returns, in rising order, the shards that can hold a series which the selectors pick.
// Those are all shards, unless each selector spells out its values of the label ShardBy.
func (t *Topology) ShardsFor(selectors []selector.Selector) []int {
	if t.ShardBy == "" {
		return t.AllShards()
	}
	shards := []int{}
	for _, s := range selectors {
		values := s.Values(t.ShardBy)
		if values == nil {
			return t.AllShards()
		}
		for _, value := range values {
			shards = append(shards, t.Placement().ShardOfValue([]byte(value)))
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// SortAcrossHosts puts one node of each machine first, then a second of each, and so on. Otherwise it keeps their order.
func SortAcrossHosts(nodes []*Node) (hosts int) {
	rank, onHost := make(map[string]int), make(map[string]int)
	for _, node := range nodes {
		rank[node.Name] = onHost[node.Host()]
		onHost[node.Host()]++
	}
	slices.SortStableFunc(nodes, func(a, b *Node) int { return rank[a.Name] - rank[b.Name] })
	return len(onHost)
}
