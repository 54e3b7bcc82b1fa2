package export

import (
	"context"
	"errors"
	"fmt"

	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// noteLineage records the cluster's lineage, if the export can serve as a backup. The export is whole
// without it, so a failure is only recorded. An earlier release knows of none: a restore then goes by the content.
func (r *run) noteLineage(ctx context.Context) {
	if r.streams() || r.Query.Step != 0 || r.Query.PromQL != "" {
		return
	}
	c := &r.checkpoint
	lineage, err := r.Client.Lineage(ctx)
	if errors.Is(err, fetch.ErrOldServer) {
		return
	}
	c.Lineage, c.LineageUnknown = max(c.Lineage, lineage.Began), err != nil || lineage.Partial
	if err != nil {
		r.Notify(fmt.Sprintf("warning: the cluster's lineage is unknown, so a restore will ask about samples that this export lacks: %v", err))
	}
}
