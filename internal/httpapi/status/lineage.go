package status

import (
	"cmp"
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
	t, now := s.cfg.Topology.Snapshot(), time.Now().UnixMilli()
	reports := s.gather(ctx, t, t.Tier(t.Height()), question{Limit: lineageLimit})
	lineage := lineageOf(summarise(t, nil, s.cfg.Self, reports))
	if lineage.Partial {
		again := lineageOf(s.gatherNodes(ctx, t))
		lineage.Began, lineage.Partial, lineage.Logs = max(lineage.Began, again.Began), again.Partial, again.Logs
	}
	lineage.Now, lineage.ShardBy, lineage.Generated = now, t.ShardBy, t.Synthetic.Series > 0
	if lineage.Generator = t.Synthetic.Name(); t.GrownTo() > 0 {
		lineage.FirstShards = t.FirstShards()
	}
	return lineage
}

// tellsMore reports whether one replica's log is further than another's, or as far and has more of its leaps.
func tellsMore(a, b result.Log) bool {
	return cmp.Or(cmp.Compare(a.Era, b.Era), cmp.Compare(a.End(), b.End()), cmp.Compare(len(a.Entries), len(b.Entries))) > 0
}

func lineageOf(c *Cluster) (lineage result.Lineage) {
	answers := make([]int, c.Shards)
	lineage.Logs = make([]result.Log, c.Shards)
	for _, n := range c.Nodes {
		if n.Disk != nil && n.Shard != nil && *n.Shard < c.Shards { // or else it is being filled for a split
			lineage.Began = max(lineage.Began, n.Disk.Lineage)
			if n.Disk.Log.IsKnown() {
				answers[*n.Shard]++
			}
			log := &lineage.Logs[*n.Shard]
			lastDeletion := max(log.DeletedThrough(), n.Disk.Log.DeletedThrough())
			lastEdit, overridden := max(log.LastEdit, n.Disk.Log.LastEdit), max(log.Overridden, n.Disk.Log.Overridden)
			if tellsMore(n.Disk.Log, *log) {
				*log = n.Disk.Log
			}
			log.SetEdits(lastEdit, lastDeletion)
			log.Overridden = overridden
		}
	}
	lineage.Partial = slices.Min(answers) < 2
	return lineage
}
