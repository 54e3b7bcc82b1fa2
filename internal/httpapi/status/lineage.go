package status

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// lineageLimit is how long a node is waited for at first. An export waits for the answer before it is published.
const lineageLimit = 100 * time.Millisecond

// directLimit is how long it is waited for the second time, if its shard needs it. That covers a handshake with another site.
const directLimit = 700 * time.Millisecond

// Lineage returns the latest lineage that a storage node reports. Two replicas speak for their shard, since an init
// reaches all three and an override at least two. So it waits long only if some shard has fewer that are quick.
func (s *Service) Lineage(ctx context.Context) result.Lineage {
	t, now := s.cfg.Topology.Snapshot(), time.Now().UnixMilli()
	reports := s.gather(ctx, t, t.Tier(t.Height()), question{Limit: lineageLimit})
	lineage := lineageOf(summarise(t, nil, s.cfg.Self, reports))
	late := slices.DeleteFunc(unheardReplicas(t, reports), s.cfg.IsInSilentSite)
	if len(late) > 0 { // the tree would wait for a lost site once on each tier
		answered := s.askDirectly(ctx, late, question{Limit: directLimit})
		answered = slices.DeleteFunc(answered, func(r Report) bool { return r.Node.State == Unreachable })
		lineage = lineageOf(summarise(t, nil, s.cfg.Self, append(reports, answered...)))
	}
	if lineage.Partial && (len(late) > 0 || !slices.ContainsFunc(t.Nodes, s.cfg.IsInSilentSite)) {
		again := lineageOf(s.gatherNodes(ctx, t))
		lineage.Began, lineage.Partial, lineage.Logs = max(lineage.Began, again.Began), again.Partial, again.Logs
	}
	lineage.Now, lineage.ShardBy, lineage.Generated = now, t.ShardBy, t.Synthetic.Series > 0
	if lineage.Generator = t.Synthetic.Name(); t.GrownTo() > 0 {
		lineage.FirstShards = t.FirstShards()
	}
	return lineage
}

// unheardReplicas returns those that have not answered, of the shards that have fewer than two answers.
func unheardReplicas(t *topology.Topology, reports []Report) (unheard []*topology.Node) {
	hasAnswered := make(map[string]bool, len(reports))
	for _, r := range reports {
		hasAnswered[r.Node.Name] = r.Node.State != Unreachable
	}
	for shard := range t.Shards {
		replicas := t.Replicas(shard)
		if missed := slices.DeleteFunc(replicas[:], func(n *topology.Node) bool { return hasAnswered[n.Name] }); len(missed) > 1 {
			unheard = append(unheard, missed...)
		}
	}
	return unheard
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
