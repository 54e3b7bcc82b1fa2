package task

import (
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A backup finds its work through these paths. Each takes an export's parameters, and answers in JSON.
const (
	ShapePath    = "/api/v1/backup/shape"    // Shape
	OccupiedPath = "/api/v1/backup/occupied" // Occupied
	TalliesPath  = "/api/v1/backup/tallies"  // Tallies
)

// A Shape says how a cluster's series are placed now.
type Shape struct {
	Cluster     string `json:"cluster"`
	Copy        string `json:"copy,omitempty"`
	Shards      int    `json:"shards"`
	FirstShards int    `json:"first_shards"`
	ShardBy     string `json:"shard_by,omitempty"`
	// Hosts has that of each storage node, by its name.
	Hosts map[string]string `json:"hosts,omitempty"`
}

// Placement returns the rule by which the cluster gives each series a shard.
func (s Shape) Placement() series.Placement {
	return series.Placement{Shards: s.Shards, First: s.FirstShards, By: s.ShardBy}
}

// Occupied says whether an export would have any sample.
type Occupied struct {
	Any bool `json:"any"`
}

// Tallies has each shard's tally, in order. A tally is nil if two replicas did not agree on it.
type Tallies struct {
	Shards []*stream.Tally `json:"shards"`
}
