package backup

import (
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/model/calendar"
)

// newGaps returns the days that a cluster which takes over may lack, because the backups have lost an object.
func (r *backupRun) newGaps(ctx context.Context) (gaps []catalog.Gap, _ error) {
	if !r.TakeOver {
		return nil, nil
	}
	head, _, err := r.To.Head(ctx)
	if err != nil {
		return nil, err
	}
	last, _ := head.Latest()
	restore, isRestored := head.RestoreOf(r.cluster.Cluster)
	starts := restore.Incomplete
	for start := range r.damaged.Range {
		starts = append(starts, start.(int64))
	}
	if isRestored && restore.Run < last.Run && len(r.latest.Days) == 0 { // the later manifests are lost
		later, err := r.daysWritten(ctx, runs{restore.Run, last.Run})
		if err != nil {
			return nil, err
		}
		starts = append(starts, later...)
	}
	slices.Sort(starts)
	for _, start := range slices.Compact(starts) {
		day := r.latest.Day(start)
		gaps = append(gaps, catalog.Gap{Start: start, Through: last.Run, Tally: day.Tally})
	}
	return gaps, nil
}

// daysWritten returns the starts of the days that have an object of some runs.
func (r *backupRun) daysWritten(ctx context.Context, by runs) (starts []int64, _ error) {
	stored, err := r.storedDays(ctx)
	for _, start := range stored {
		folder := catalog.FolderOf(start)
		entries, err := r.To.Folder.List(ctx, folder)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(entries, func(entry string) bool { return by.wrote(path.Join(folder, entry)) }) {
			starts = append(starts, start)
		}
	}
	return starts, err
}

// storedDays returns the starts of the days that have a folder.
func (r *backupRun) storedDays(ctx context.Context) (starts []int64, _ error) {
	dates, err := r.To.Folder.List(ctx, catalog.DaysFolder)
	for _, date := range dates {
		if day, err := time.Parse(time.DateOnly, date); err == nil {
			starts = append(starts, day.UnixMilli())
		}
	}
	return starts, err
}

// closes reports whether the run's manifest has a gap's day as it was, or the day has expired or is given up.
func (r *backupRun) closes(m catalog.Manifest, gap catalog.Gap) bool {
	return gap.Samples > 0 && m.Day(gap.Start).Tally == gap.Tally ||
		gap.Start+calendar.Day <= r.cluster.cutoff.Load() || slices.Contains(r.Release, catalog.Date(gap.Start))
}

func (r *backupRun) noteGap(gap catalog.Gap) {
	r.Notify(fmt.Sprintf("warning: the cluster may lack samples of %[1]s, which was damaged in backup %[2]d or has other values there, so that day's earlier files stay; "+
		"restore what you can with --day %[1]s and --as-of, and then add --release %[1]s once", catalog.Date(gap.Start), gap.Through))
}
