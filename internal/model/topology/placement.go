package topology

import "kestrelgrid.example/sluice/internal/model/series"

// Placement returns the rule by which written series are put on shards.
func (t *Topology) Placement() series.Placement {
	return series.Placement{Shards: t.Shards, By: t.ShardBy}
}
