package restore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/model/series"
)

// record notes in the catalog that the cluster has been given a whole backup, which lets it take over.
// The samples are saved without that, so a failure is only reported.
func (r *restoreRun) record(ctx context.Context) {
	if r.DryRun || r.lacksHead || !r.selectsAll(series.MinTime, series.MaxTime) {
		return
	}
	lineage, err := r.Client.Lineage(ctx)
	if err == nil {
		restore := catalog.Restore{Cluster: r.cluster.Cluster, Run: r.report.Backup.Run, Finished: time.UnixMilli(lineage.Now).UTC()}
		_, err = r.From.Update(ctx, func(head *catalog.Head) error {
			head.Restores = slices.DeleteFunc(head.Restores, func(other catalog.Restore) bool { return other.Cluster == restore.Cluster })
			head.Restores = append(head.Restores[max(len(head.Restores)-maxRestores+1, 0):], restore)
			return nil
		})
	}
	if err != nil {
		r.Notify(fmt.Sprintf("the restore could not be recorded in %v, so this cluster cannot take over those backups: %v", r.From, err))
	}
}

// maxRestores keeps a nightly rehearsal from growing the head for ever.
const maxRestores = 64
