package series

import "github.com/cespare/xxhash/v2"

// A Placement says which shard holds a written series. It is part of the disk format.
type Placement struct {
	Shards int
	// By, if set, is the label whose value alone places the series that have it.
	By string
}

// Shard returns the shard that holds a series.
func (p Placement) Shard(key Key) int {
	if p.By != "" {
		if value := key.Get(p.By); len(value) > 0 {
			return p.ShardOfValue(value)
		}
	}
	return key.Shard(p.Shards)
}

// ShardOfValue returns the shard of every series whose label By has that value, which is not empty.
func (p Placement) ShardOfValue(value []byte) int {
	return int(xxhash.Sum64(value) % uint64(p.Shards))
}
