package status

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
)

// lineageLimit is how long a node is waited for at first. An export waits for the answer before it is published.
const lineageLimit = 100 * time.Millisecond

// Lineage returns the latest lineage that a storage node reports. Two replicas speak for their shard, since an init
// reaches all three and an override at least two. So it waits long only if some shard has fewer that are quick.
func (s *Service) Lineage(ctx context.Context) result.Lineage {
	t := s.cfg.Topology
	reports := s.gather(ctx, t.Tier(t.Height()), question{Limit: lineageLimit})
	lineage := lineageOf(summarise(t, nil, s.cfg.Self, reports))
	if lineage.Partial {
		again := lineageOf(s.Gather(ctx))
		lineage = result.Lineage{Began: max(lineage.Began, again.Began), Partial: again.Partial}
	}
	return lineage
}

func lineageOf(c *Cluster) (lineage result.Lineage) {
	answers := make([]int, c.Shards)
	for _, n := range c.Nodes {
		if n.Disk != nil {
			lineage.Began = max(lineage.Began, n.Disk.Lineage)
			answers[*n.Shard]++
		}
	}
	lineage.Partial = slices.Min(answers) < 2
	return lineage
}
