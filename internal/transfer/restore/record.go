package restore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/model/series"
)

// record notes in the catalog that the cluster has been given all that is left of the latest backup, which lets it take over.
// The samples are saved without that, so a failure is only reported.
func (r *restoreRun) record(ctx context.Context) {
	if r.DryRun || !r.isListed || !r.selectsAll(series.MinTime, series.MaxTime) {
		return
	}
	// A value of the cluster's own may be a later correction, so it bars nothing.
	if !r.asked.IsDoneExcept(catalog.IsLost) || r.report.Refused > r.report.Conflicts {
		return
	}
	if r.cluster.Cluster == "" {
		r.Notify(fmt.Sprintf("this restore does not let a new cluster take over the backups in %v, since its token may not read all series", r.From))
		return
	}
	lineage, err := r.Client.Lineage(ctx)
	if err == nil {
		restore := catalog.Restore{Cluster: r.cluster.Cluster, Run: r.report.Backup.Run, Finished: time.UnixMilli(lineage.Now).UTC()}
		_, err = r.From.Update(ctx, func(head *catalog.Head) error {
			if err := r.From.CheckLatest(ctx, *head, restore.Run); err != nil {
				return err
			}
			earlier, _ := head.RestoreOf(restore.Cluster) // past a lost patch, it may have saved outdated values
			restore.Incomplete = slices.Compact(slices.Sorted(slices.Values(slices.Concat(earlier.Incomplete, r.incomplete))))
			head.Restores = slices.DeleteFunc(head.Restores, func(other catalog.Restore) bool { return other.Cluster == restore.Cluster })
			head.Restores = append(head.Restores[max(len(head.Restores)-maxRestores+1, 0):], restore)
			return nil
		})
	}
	if err != nil {
		r.Notify(fmt.Sprintf("this restore does not let a new cluster take over the backups in %v: %v", r.From, err))
	}
}

// maxRestores keeps a nightly rehearsal from growing the head for ever.
const maxRestores = 64
