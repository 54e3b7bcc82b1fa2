package result

const (
	// ShardsPath is where a GET is answered with a ShardCount.
	ShardsPath = "/api/v1/export/shards"
	// ShardCountHeader stands in for an export's parameter shard_count, which a server of fd531f7c would refuse.
	ShardCountHeader = "Sluice-Shard-Count"
)

// A ShardCount says how many shards a cluster has, and how many it began with.
type ShardCount struct {
	Now   int `json:"shard_count"`
	First int `json:"first"`
}

// GrownTo returns Now as a MissingShard states it.
func (c ShardCount) GrownTo() int {
	if c.Now == c.First {
		return 0
	}
	return c.Now
}
