package result

// LineagePath is where a query server answers with a Lineage.
const LineagePath = "/api/v1/lineage"

// A Lineage says since when a cluster has kept all that it saved.
type Lineage struct {
	// Began is the time of the latest `sluice init` or override that a storage node
	// reports, in milliseconds. It is 0 if none knows of one.
	Began int64 `json:"began_ms"`
	// Partial says that fewer than two replicas of some shard have answered, so there may be a later one.
	Partial bool `json:"partial,omitempty"`
}
