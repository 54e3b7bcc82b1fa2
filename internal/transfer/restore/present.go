package restore

import (
	"context"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// isPresent reports whether the cluster has exactly a day's samples, so that a restore
// which is run again goes on where it was. If the cluster cannot tell, the day is sent.
// With an archive it cannot: a stub keeps its tally though its file is lost.
func (r *restoreRun) isPresent(ctx context.Context, day catalog.Day) bool {
	if r.action() != task.Restore || r.cluster.Shards == 0 || r.hasArchive {
		return false
	}
	q := fetch.AllWritten()
	q.Cluster, q.ShardCount, q.Start, q.End = r.cluster.Cluster, r.cluster.Shards, day.Start, day.Start+calendar.Day-1
	tallies, err := r.Client.ShardTallies(ctx, q)
	now, isConfirmed := stream.SumTallies(tallies)
	return err == nil && isConfirmed && now == day.Tally
}
