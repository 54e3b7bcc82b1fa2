package topology

import "kestrelgrid.example/sluice/internal/model/series"

// FirstResidue returns the series with which a shard begins, if the cluster has grown to it or ever does.
func (t *Topology) FirstResidue(child int) series.Residue {
	return series.Placement{Shards: child + 1, First: t.FirstShards()}.Residue(child)
}

// Parent returns the shard that a new shard is split off.
func (t *Topology) Parent(child int) int { return child - t.FirstResidue(child).Modulus/2 }

// NextChild returns the shard that comes of a shard's next split.
func (t *Topology) NextChild(shard int) int { return shard + t.Placement().Residue(shard).Modulus }

// IsHeir reports whether a node has a seat in a shard that is yet to be split off.
func (t *Topology) IsHeir(n *Node) bool { return n.Role == Storage && n.Shard >= t.Shards }

// Heirs returns the nodes that are to begin a shard, by seat. There are none until it is that shard's turn to be
// copied, and none once it has begun.
func (t *Topology) Heirs(child int) (heirs []*Node) {
	for seat, name := range t.layout.Heirs[child] {
		if n := t.Node(name); n != nil && n.Seat() == (Seat{child, seat}) {
			heirs = append(heirs, n)
		}
	}
	return heirs
}
