package files

import (
	"cmp"
	"slices"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A History places a backup among the others of its cluster, without the client's clock.
type History struct {
	// Began is when the export began, in milliseconds by a query server's clock.
	Began int64 `json:"began_ms"`
	// Shards has one for each of the cluster's.
	Shards []ShardHistory `json:"shards"`
	// FirstShards is a result.Lineage's.
	FirstShards int `json:"first_shards,omitempty"`
	// Forked says that some shard's log may have changed its history during the export, which may thus hold lost samples.
	Forked bool `json:"forked,omitempty"`
	// RolledBack says that one is known to have.
	RolledBack bool `json:"rolled_back,omitempty"`
	// ShardBy is the topology's. Generated says that some series are placed by another rule.
	ShardBy   string `json:"shard_by,omitempty"`
	Generated bool   `json:"generated,omitempty"`
}

// A ShardHistory has a shard's log as it was when the export ended.
type ShardHistory struct {
	// From is the index at which it ended when the export began, or 0 if that is unknown.
	From uint64 `json:"from,omitempty"`
	result.Log
}

// Placement returns the cluster's for a ShardCount. It is zero if h does not tell.
func (h *History) Placement(shardCount int) series.Placement {
	if h == nil {
		return series.Placement{}
	}
	first := cmp.Or(h.FirstShards, len(h.Shards))
	if shardCount = cmp.Or(shardCount, first); first < 1 || shardCount < first {
		return series.Placement{}
	}
	return series.Placement{Shards: shardCount, First: first, By: h.ShardBy}
}

// MayBeEdited reports whether a deletion or a replacement may have fallen inside the export.
func (h *History) MayBeEdited() bool {
	return slices.ContainsFunc(h.Shards, func(s ShardHistory) bool { return s.LastEdit > s.From })
}

// MayBeginBefore reports whether a clock or any shard's log says that m began before another export of its cluster.
func (m *Manifest) MayBeginBefore(other *Manifest) bool {
	if m.History == nil || other.History == nil {
		return m.BeganMillis < other.BeganMillis
	}
	for i, shard := range m.History.Shards[:min(len(m.History.Shards), len(other.History.Shards))] {
		if 0 < shard.From && shard.From < other.History.Shards[i].From {
			return true
		}
	}
	return m.History.Began < other.History.Began
}
