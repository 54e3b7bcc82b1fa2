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

// CheckShrinkage stands in for CheckContinuity where m lacks a shard's log, as release cbf88cf3 left exports with steps.
// It fails if the export that would replace m is smaller. It needs no log of the unread shards.
func (m *Manifest) CheckShrinkage(now series.Totals, unread ...int) error {
	hasLogs := m.History != nil
	for shard, log := range m.LineageAtEnd().Logs {
		hasLogs = hasLogs && (log.IsKnown() || slices.Contains(unread, shard))
	}
	if hasLogs || now.Series >= m.Trailer.Series && now.Samples >= m.Trailer.Samples {
		return nil
	}
	return errors.New("the new export is smaller, and the old one records no logs that would tell a loss from a deletion")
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
