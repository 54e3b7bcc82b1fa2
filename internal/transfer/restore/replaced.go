package restore

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// checkReplaced has a cluster with an archive read back the days that were written with Replace. A plain write reads what
// it is compared with. A replacement is only laid over that, and queries go on failing if the file beneath it is lost.
func (r *restoreRun) checkReplaced(ctx context.Context, days []catalog.Day) {
	if r.action() != task.Replace || !r.hasArchive {
		return
	}
	for _, day := range days {
		q := fetch.Query{Match: r.Match, Cluster: r.cluster.Cluster, Start: max(day.Start, r.Start, r.cutoff), End: min(day.Start+calendar.Day-1, r.End)}
		if q.Start > q.End {
			continue
		}
		if _, err := r.Client.Trailer(ctx, q, series.Cursor{}, nil, 0); err != nil && fault.From(err).EarliestStart == nil {
			r.asked.Fail(fault.New(fault.Internal, "the cluster cannot read %s back: %v; "+
				"if its own file of that day is lost, delete the day, and restore it again", catalog.Date(day.Start), err))
		}
	}
}
