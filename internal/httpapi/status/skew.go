package status

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
)

// Skew compares the shard that has the most written series with the others. Under shard_by,
// one value with very many series makes them differ.
type Skew struct {
	LargestShard  int   `json:"largest_shard"`
	LargestSeries int64 `json:"largest_series"`
	MeanSeries    int64 `json:"mean_series"`
	// Ratio is the largest shard's series divided by the mean.
	Ratio float64 `json:"ratio"`
}

// seriesByShard returns the written series of each shard that has reported its disk.
func (c *Cluster) seriesByShard() map[int]int64 {
	byShard := make(map[int]int64)
	for _, n := range c.Nodes {
		if n.Disk != nil && n.Shard != nil {
			byShard[*n.Shard] = max(byShard[*n.Shard], n.Disk.Series)
		}
	}
	return byShard
}

func skewOf(byShard map[int]int64) *Skew {
	var s Skew
	var total int64
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		total += byShard[shard]
		if byShard[shard] > s.LargestSeries {
			s.LargestShard, s.LargestSeries = shard, byShard[shard]
		}
	}
	if total == 0 {
		return nil
	}
	mean := float64(total) / float64(len(byShard))
	s.MeanSeries, s.Ratio = int64(mean+0.5), float64(s.LargestSeries)/mean
	return &s
}

// placement describes the skew of a cluster that is sharded by a label, as a line. For any other it is empty.
func (c *Cluster) placement() string {
	switch s := c.Skew; {
	case c.ShardBy == "":
		return ""
	case s == nil:
		return fmt.Sprintf("Sharded by %s.\n", printable(c.ShardBy))
	default:
		return fmt.Sprintf("Sharded by %s. Skew: shard %d has %s series, %.1f times the mean of %s.\n", printable(c.ShardBy),
			s.LargestShard, humanize.Comma(s.LargestSeries), s.Ratio, humanize.Comma(s.MeanSeries))
	}
}
