package lake

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
)

// checkIsNotOlder keeps a slow job from taking a table's night back, after a job with another folder has passed it.
//
// When two exports began does not settle that. A reading may come and be deleted again, and then the earlier export is
// the right one. So the cluster decides, and their order only if it agrees with neither.
func (n Night) checkIsNotOlder(ctx context.Context, at folder, was, now *files.Manifest) error {
	if describeJob(was) != describeJob(now) || was.Cluster != now.Cluster { // which takes Overwrite
		return nil
	}
	if isFresh, err := n.IsFresh(ctx, now); err != nil || isFresh {
		return err
	}
	if !now.MayBeginBefore(was) {
		if isFresh, err := n.IsFresh(ctx, was); err != nil || !isFresh {
			return err
		}
	}
	return fault.New(fault.Cancelled, "%v keeps its %s, which another job has brought further", at, n.Date)
}
