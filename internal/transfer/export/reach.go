package export

import (
	"slices"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// selectors returns those of the job's query.
func (j Job) selectors() ([]selector.Selector, error) {
	q := j.Query
	if q.PromQL == "" {
		return selector.Parse(q.Match...)
	}
	plan, err := promql.Compile(stream.Query{
		PromQL: q.PromQL, Step: q.Step, Zone: q.Zone, ZoneRules: q.ZoneRules,
		Request: stream.Request{Start: q.Start, End: q.End},
	})
	if err != nil {
		return nil, err
	}
	return plan.Selectors, nil
}

// unreadShards returns those of a lineage's shards on which shard_by leaves the job nothing to read.
func (j Job) unreadShards(l result.Lineage) (unread []int) {
	if l.ShardBy == "" || len(l.Logs) == 0 || l.FirstShards < 0 || l.FirstShards > len(l.Logs) {
		return nil
	}
	selectors, err := j.selectors()
	read, isNarrow := selector.Shards(selectors, series.Placement{Shards: len(l.Logs), First: l.FirstShards, By: l.ShardBy})
	if err != nil || len(selectors) == 0 || !isNarrow {
		return nil
	}
	for shard := range l.Logs {
		if _, isRead := slices.BinarySearch(read, shard); !isRead {
			unread = append(unread, shard)
		}
	}
	return unread
}

// excuseUnread returns a lineage in which the silence of a shard means nothing, if the job reads it neither now nor did at m's time.
func (j Job) excuseUnread(m *files.Manifest, now result.Lineage) result.Lineage {
	earlier, unread := m.LineageAtEnd(), j.unreadShards(now)
	if len(unread) == 0 {
		return now
	}
	unreadThen := j.unreadShards(earlier)
	now.Logs, now.Partial = slices.Clone(now.Logs), false
	for shard, log := range now.Logs {
		switch {
		case !slices.Contains(unread, shard) || shard < len(earlier.Logs) && !slices.Contains(unreadThen, shard):
			now.Partial = now.Partial || !log.IsKnown()
		case now.ShardHolds(shard, earlier) == continuity.Unknown:
			now.Logs[shard] = earlier.LogOf(shard)
		}
	}
	return now
}
