package export

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/transfer/reach"
)

// lineageBefore returns zero if the cluster cannot tell. The manifest then does not rule out a loss during the backup.
func (r *exportRun) lineageBefore(ctx context.Context) (result.Lineage, error) {
	if r.streams() {
		return result.Lineage{}, nil
	}
	return r.Client.LineageAtStart(ctx)
}

// noteLineage records the cluster's lineage in an export to a place, and returns it. The export is whole
// without it, so a failure is only recorded.
func (r *exportRun) noteLineage(ctx context.Context) result.Lineage {
	if r.streams() {
		return result.Lineage{}
	}
	lineage, err := r.Client.AwaitLineage(ctx, r.isEnough)
	c := &r.checkpoint
	c.Lineage, c.LineageUnknown = max(c.Lineage, lineage.Began), err != nil || lineage.Partial
	c.History = c.history(lineage)
	if err != nil {
		r.Notify(fmt.Sprintf("warning: the cluster cannot say when it last lost data, so a restore will ask about samples that this export lacks: %v", err))
		lineage.Partial = true // even a 404 may come from a proxy, before a cluster that has lost writes
	}
	return lineage
}

// isEnough reports whether to wait no longer for the lineage at the run's end. A shard that was just read may be restarting.
func (r *exportRun) isEnough(after result.Lineage) bool {
	switch was := r.replaced(); {
	case !r.readsEveryShard():
		return true
	case was == nil || r.Overwrite || was.Trailer.Totals == r.checkpoint.trailer().Totals:
		if r.Derived.Table != "" {
			return !after.Partial
		}
		return !r.IfChanged || !reach.ExcuseUnread(describe(r.Query), new(files.Manifest), after).Partial
	default:
		return r.canTell(was, after)
	}
}

func (r *exportRun) readsEveryShard() bool {
	return len(r.Query.Shards) == 0 && !r.checkpoint.trailer().Partial()
}

// canTell reports whether a lineage shows for good if the cluster continues the one that made an export.
func (r *exportRun) canTell(m *files.Manifest, now result.Lineage) bool {
	return !fault.Is(m.CheckContinuity("", reach.ExcuseUnread(describe(r.Query), m, now)), fault.Unavailable)
}

// history joins what the cluster said before and after the export. It is nil if neither answer came.
func (c *checkpoint) history(after result.Lineage) *files.History {
	if after.Now == 0 {
		after = c.Before
	}
	if after.Now == 0 {
		return nil
	}
	h := &files.History{
		Began:       cmp.Or(c.Before.Now, after.Now-time.Since(c.Began).Milliseconds()),
		FirstShards: after.FirstShards, ShardBy: after.ShardBy, Generated: after.Generated,
	}
	for i, log := range after.Logs {
		shard, before := files.ShardHistory{Log: log}, c.Before.LogOf(i)
		switch verdict := after.ShardHolds(i, c.Before); {
		case before.End() == 0:
			h.Forked = h.Forked || c.unchecked || log.End() > 0 // anything may have happened since the first sample was read
		case verdict.MayBeLost():
			h.Forked, h.RolledBack = true, true
		default:
			shard.From = before.End()
			if verdict == continuity.Unknown && (i < len(c.Before.Logs) || !log.IsKnown()) {
				shard.Log = before // a successor must hold all that may have been read
			}
		}
		h.Shards = append(h.Shards, shard)
	}
	return h
}
