package export

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
)

// recordsLineage is true of an export that can serve as a backup, or that a refresh or a table will compare with a later one.
func (j Job) recordsLineage() bool {
	return j.IfChanged || j.Derived.Table != "" || !j.streams() && j.Query.Step == 0 && j.Query.PromQL == ""
}

// lineageBefore returns zero if the cluster cannot tell. The manifest then does not rule out a loss during the backup.
func (r *exportRun) lineageBefore(ctx context.Context) (result.Lineage, error) {
	if !r.recordsLineage() {
		return result.Lineage{}, nil
	}
	return r.Client.LineageAtStart(ctx)
}

// noteLineage records the cluster's lineage, if the job does that, and returns it. The export is whole
// without it, so a failure is only recorded.
func (r *exportRun) noteLineage(ctx context.Context) result.Lineage {
	if !r.recordsLineage() {
		return result.Lineage{}
	}
	lineage, err := r.Client.Lineage(ctx)
	c := &r.checkpoint
	c.Lineage, c.LineageUnknown = max(c.Lineage, lineage.Began), err != nil || lineage.Partial
	c.History = c.history(lineage)
	if err != nil {
		r.Notify(fmt.Sprintf("warning: the cluster's lineage is unknown, so a restore will ask about samples that this export lacks: %v", err))
	}
	return lineage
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
		switch {
		case before.End() == 0:
			h.Forked = h.Forked || c.unchecked || log.End() > 0 // anything may have happened since the first sample was read
		case log.MayDiverge(before):
			h.Forked = true
		default:
			shard.From = before.End()
			if log.End() == 0 {
				shard.Log = before
			}
		}
		h.Shards = append(h.Shards, shard)
	}
	return h
}
