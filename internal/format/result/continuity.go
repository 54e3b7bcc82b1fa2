package result

import (
	"fmt"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// CheckContinues fails unless a cluster has lost nothing since it had an earlier lineage.
// The error is fault.Unavailable if a later try may tell.
func (l Lineage) CheckContinues(earlier Lineage) error {
	switch {
	case l.Began > earlier.Now:
		return fmt.Errorf("the cluster is new, or has had an override or an upgrade since, at %s", FormatTime(l.Began))
	case l.Now == 0 || l.Partial:
		return fault.New(fault.Unavailable, "too few storage nodes answer to tell whether the cluster has lost data since")
	case 0 < len(l.Logs) && len(l.Logs) < len(earlier.Logs):
		return fault.New(fault.Unavailable, "the cluster had %d shards then, and this server knows of %d", len(earlier.Logs), len(l.Logs))
	}
	for shard, log := range l.Logs {
		if log.Diverges(earlier.LogOf(shard)) {
			return fmt.Errorf("shard %d has gone on from an older state since", shard)
		}
	}
	return nil
}
