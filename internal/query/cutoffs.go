package query

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// CutoffProbe returns a query for next to nothing, which some of the shards refuse if their cutoff lies after start.
func CutoffProbe(shards []int, start int64) stream.Query {
	probe := selector.Selector{{Type: labels.MatchEqual, Name: "__name__", Value: "sluice_retention_probe"}}
	return stream.Query{
		EveryShard: true,
		Request:    stream.Request{Selectors: []selector.Selector{probe}, Shards: shards, Start: start, End: series.MaxTime, ShardWait: stream.DefaultShardWait},
	}
}

// CutoffProbes returns the probes that meet the same cutoffs as reads would. Each shard is in one at most.
func CutoffProbes(t *topology.Topology, reads []stream.Request) (probes []stream.Query) {
	asked := make([]bool, t.Shards)
	byStart := func(a, b stream.Request) int { return cmp.Compare(a.Start, b.Start) }
	for _, read := range slices.SortedFunc(slices.Values(reads), byStart) {
		for _, shard := range ShardsOf(t, read) {
			if asked[shard] {
				continue
			}
			if len(probes) == 0 || probes[len(probes)-1].Start < read.Start {
				probes = append(probes, CutoffProbe(nil, read.Start))
			}
			probe := &probes[len(probes)-1]
			probe.ShardCount, probe.ShardWait = t.Shards, read.ShardWait
			probe.AllowPartial, probe.AllowUnconfirmed = read.AllowPartial, read.AllowUnconfirmed
			probe.Shards, asked[shard] = append(probe.Shards, shard), true
		}
	}
	for _, probe := range probes {
		slices.Sort(probe.Shards)
	}
	return probes
}

// CheckCutoff fails if reading req from one shard's retention cutoff leaves out samples that another shard keeps.
// A shard may be a day behind, as around midnight. Its last day then counts as expired, so that all series have the same.
// first returns the first series that answers a request, or nil.
func CheckCutoff(t *topology.Topology, req stream.Request, cutoff int64, first func(stream.Query) (series.Key, error)) error {
	// Each shard lists series from its own cutoff, so there is usually none.
	skipped := stream.Query{Request: stream.Request{
		Content: stream.Keys, Selectors: selector.Written(req.Selectors), Start: req.Start, End: min(req.End, cutoff-1),
		Shards: ShardsOf(t, req), ShardCount: t.Shards, After: req.After, Through: req.Through,
		AllowPartial: req.AllowPartial, AllowUnconfirmed: req.AllowUnconfirmed, ShardWait: req.ShardWait,
	}}
	beforeLag := cutoff - calendar.Day - 1
	for skipped.Start <= skipped.End && len(skipped.Shards) > 0 {
		key, err := first(skipped)
		if key == nil {
			return err
		}
		shard := t.Placement().Shard(key)
		probe := CutoffProbe([]int{shard}, beforeLag)
		probe.ShardCount = t.Shards
		if req.AllowUnconfirmed {
			probe.AllowUnconfirmed, probe.ShardWait = true, req.ShardWait
		}
		_, err = first(probe)
		if _, isRefused := probe.PastCutoff(err); !isRefused {
			return cmp.Or[error](err, fault.New(fault.BadRequest, "one shard's retention cutoff is %s, but others keep samples "+
				"from before it, as shard %d does, which the result would lack; give all storage nodes the same retention "+
				"(sluice status shows their cutoffs), or ask for a later range", result.FormatTime(cutoff), shard))
		}
		// At midnight hundreds of shards may have that last day.
		skipped.End = min(skipped.End, beforeLag)
		skipped.DropShard(shard)
	}
	return nil
}
