package files

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

// CheckContinuity fails unless a cluster continues the one that made m, with no loss since.
// cluster is its id, if that is known yet. The error is fault.Unavailable if a later try may tell.
func (m *Manifest) CheckContinuity(cluster string, now result.Lineage) error {
	// m.Lineage will not do: each disk has its own time of init, and the latest may have been away.
	earlier := m.LineageAtEnd()
	if earlier.Now = cmp.Or(m.BeganMillis, m.Began.UnixMilli()); m.History != nil {
		earlier.Now = m.History.Began // which is by a server's clock
	}
	if cluster != "" && m.Cluster != "" && cluster != m.Cluster {
		return fmt.Errorf("it is of another cluster, %.64q", m.Cluster)
	}
	if m.History != nil && m.History.RolledBack {
		return errors.New("a shard went on from an older state while it was made")
	}
	return now.CheckContinues(earlier)
}

// CheckRecordsLogs fails if m has no log for a shard that it has read, as release cbf88cf3 left exports with steps.
// CheckContinuity then passes after a loss too, since it has nothing to compare.
//
// now is the cluster's lineage. A source that answers and keeps no logs has no history to lose, so any m passes.
// unread lists further shards on which m's selectors match nothing.
func (m *Manifest) CheckRecordsLogs(now result.Lineage, unread ...int) error {
	if len(now.Logs) == 0 && !now.Partial {
		return nil
	}
	if m.History == nil || len(m.History.Shards) == 0 {
		return errors.New("it records no history of the cluster, so a loss cannot be told from a correction")
	}
	for shard, history := range m.History.Shards {
		if !history.IsKnown() && m.hasRead(shard) && !slices.Contains(unread, shard) {
			return fmt.Errorf("it records no history of shard %d, so a loss cannot be told from a correction", shard)
		}
	}
	return nil
}

// hasRead reports whether m's query asked for one of the shards of its History, and got it.
func (m *Manifest) hasRead(shard int) bool {
	if asked := m.History.Placement(m.Query.ShardCount); asked.Shards > 0 && len(m.Query.Shards) > 0 {
		// The cluster may have more or fewer shards than the query counts.
		own := m.History.Placement(len(m.History.Shards)).Residue(shard)
		if !slices.ContainsFunc(m.Query.Shards, func(s int) bool { return asked.Residue(s).Overlaps(own) }) {
			return false
		}
	}
	return !slices.ContainsFunc(m.Trailer.Missing, func(missing result.MissingShard) bool { return missing.Shard == shard })
}

// LineageAtEnd returns what CheckContinuity needs to know of the cluster, as it was when m was finished.
func (m *Manifest) LineageAtEnd() result.Lineage {
	lineage := result.Lineage{Began: m.Lineage, Partial: m.LineageUnknown, Now: m.Finished.UnixMilli()}
	if m.History != nil {
		lineage.FirstShards, lineage.ShardBy = m.History.FirstShards, m.History.ShardBy
		for _, shard := range m.History.Shards {
			lineage.Logs = append(lineage.Logs, shard.Log)
		}
	}
	return lineage
}

// LooksBackBeyond reports whether m's steps may have read samples that an export with this Cutoff lacks.
func (m *Manifest) LooksBackBeyond(cutoff *int64) bool {
	hasMoved := cutoff != nil && *cutoff > series.MinTime && (m.Cutoff == nil || *cutoff > *m.Cutoff)
	return m.Query.Start > 0 && hasMoved && m.DailyInput.MayReadBefore(*cutoff)
}
