package restore

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// readBack has a cluster with an archive read the days that were written. Samples are only laid over what it has,
// and its queries go on failing if a file beneath them is lost.
func (r *restoreRun) readBack(ctx context.Context, days []catalog.Day) {
	if r.DryRun || !r.hasArchive {
		return
	}
	if !r.mayRead {
		r.Notify("warning: the samples are saved, but this token may not read them back; if the cluster has an archive, " +
			"export the restored days to see that it can read them")
		return
	}
	for _, day := range days {
		q := fetch.Query{
			Match: r.Match, Written: true, Cluster: r.cluster.Cluster,
			Start: max(day.Start, r.Start, r.cutoff), End: min(day.Start+calendar.Day-1, r.End),
		}
		if q.Start > q.End {
			continue
		}
		if _, err := r.Client.Trailer(ctx, q, series.Cursor{}, nil, 0); err != nil && fault.From(err).EarliestStart == nil {
			r.asked.Fail(fault.New(fault.Internal, "what was saved of %s stays, but the cluster cannot read that day back: %v; "+
				"only if its own file is missing or damaged, delete the day, and restore it again", catalog.Date(day.Start), err))
		}
	}
}
