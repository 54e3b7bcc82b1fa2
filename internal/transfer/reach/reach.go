// Package reach tells which shards an export reads, in a cluster that places its series by a label.
//
// An export whose selectors or scope spell out that label's value needs only the shards of that value. So the guards
// that compare a cluster's history with a manifest must not wait for any other shard:
//
//	err := m.CheckContinuity(cluster, reach.ExcuseUnread(m.Query, m, lineage))
package reach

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

// selectorsOf returns the selectors that q reads, within its scope.
func selectorsOf(q files.Query) ([]selector.Selector, error) {
	if q.PromQL == "" {
		return q.Selectors()
	}
	scope, err := selector.ScopeFromString(q.Scope)
	if err != nil {
		return nil, err
	}
	plan, err := promql.Compile(stream.Query{
		PromQL: q.PromQL, Step: q.Step, Zone: q.Zone, ZoneRules: q.ZoneRules,
		Request: stream.Request{Start: q.Start, End: q.End},
	}, scope)
	if err != nil {
		return nil, err
	}
	return plan.Selectors(), nil
}

// Shards returns those of a lineage's shards that can hold a series of q. It returns nil if any of them can.
func Shards(q files.Query, l result.Lineage) []int {
	if l.ShardBy == "" || len(l.Logs) == 0 || l.FirstShards < 0 || l.FirstShards > len(l.Logs) {
		return nil
	}
	selectors, err := selectorsOf(q)
	read, isNarrow := selector.Shards(selectors, series.Placement{Shards: len(l.Logs), First: l.FirstShards, By: l.ShardBy})
	if err != nil || len(selectors) == 0 || !isNarrow {
		return nil
	}
	return read
}

// UnreadShards returns those of a lineage's shards on which q has nothing to read.
func UnreadShards(q files.Query, l result.Lineage) (unread []int) {
	read := Shards(q, l)
	for shard := range l.Logs {
		if _, isRead := slices.BinarySearch(read, shard); read != nil && !isRead {
			unread = append(unread, shard)
		}
	}
	return unread
}

// ExcuseUnread returns a lineage in which the silence of a shard means nothing, if q reads it neither now nor did at m's time.
func ExcuseUnread(q files.Query, m *files.Manifest, now result.Lineage) result.Lineage {
	earlier, unread := m.LineageAtEnd(), UnreadShards(q, now)
	if len(unread) == 0 {
		return now
	}
	unreadThen := UnreadShards(q, earlier)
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
