package export

import (
	"context"
	"time"
)

// noteLineage records the cluster's lineage, if the export can serve as a backup.
//
// Silent nodes may delay the answer, so the wait is kept in proportion to the run. An export is
// whole without an answer, which an earlier release does not give either: a restore then judges it by its content.
func (r *run) noteLineage(ctx context.Context) {
	if r.streams() || r.Query.Step != 0 || r.Query.PromQL != "" {
		return
	}
	patience := min(time.Second+time.Since(r.checkpoint.Began)/10, time.Minute)
	if lineage, err := r.Client.Lineage(ctx, patience); err == nil {
		r.checkpoint.Lineage = max(r.checkpoint.Lineage, lineage.Began)
	}
}
