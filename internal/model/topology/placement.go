package topology

import (
	"cmp"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Placement returns the rule by which written series are put on shards.
func (t *Topology) Placement() series.Placement {
	return series.Placement{Shards: t.Shards, First: t.FirstShards(), By: t.ShardBy}
}

// FirstShards returns how many shards the cluster began with. Files, disks and links name that count for good.
func (t *Topology) FirstShards() int { return t.File().Shards }

// AsOf returns t with its shards as they were when it had only so many. A query keeps to that numbering,
// and asks Successors where a shard's series are now.
func (t *Topology) AsOf(shards int) *Topology {
	if shards == t.Shards {
		return t
	}
	earlier := *t
	earlier.file, earlier.Shards = t.File(), shards
	return &earlier
}

// Successors returns the shards that have the series of one. That is itself alone, unless t comes from AsOf.
func (t *Topology) Successors(shard int) []int {
	now := t.Placement()
	now.Shards = len(t.replicas)
	return now.ShardsOf(t.Placement().Residue(shard))
}

// GrownTo returns the count of shards, or 0 while that is the first. Messages and files state it so.
func (t *Topology) GrownTo() int {
	if t.Shards == t.FirstShards() {
		return 0
	}
	return t.Shards
}

// Modulus returns what a call or a stream to a shard states of the series that it expects there: the modulus of the
// shard's residue, or 0 while that is the first count of shards.
func (t *Topology) Modulus(shard int) int { return t.ModulusOf(t.Placement().Residue(shard)) }

// ModulusOf is Modulus for a caller that expects this residue.
func (t *Topology) ModulusOf(r series.Residue) int {
	if r.Modulus == t.FirstShards() {
		return 0
	}
	return r.Modulus
}

// CheckModulus returns the refusal that a replica owes a caller, unless that has stated the Modulus of what it holds.
func (t *Topology) CheckModulus(stated int, held series.Residue) error {
	switch stated = cmp.Or(stated, t.FirstShards()); {
	case stated < held.Modulus:
		return fault.New(fault.Unavailable, "shard %d has been split", held.Remainder).Because(fault.Split)
	case stated > held.Modulus:
		return fault.New(fault.Unavailable, "it has not yet caught up with the split of shard %d", held.Remainder)
	}
	return nil
}

// ShardsFor returns, in rising order, the shards that can hold a series which the selectors pick.
// Those are all shards, unless each selector spells out its values of the label ShardBy.
func (t *Topology) ShardsFor(selectors []selector.Selector) []int {
	if shards, isNarrow := selector.Shards(selectors, t.Placement()); isNarrow {
		return shards
	}
	return t.AllShards()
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
