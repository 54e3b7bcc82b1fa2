package export

import (
	"cmp"
	"fmt"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
)

// checkContinuity fails unless a cluster continues the one that made m, with no loss since.
// cluster is its id, if that is known yet. The error is fault.Unavailable if a later try may tell.
func checkContinuity(m *files.Manifest, cluster string, now result.Lineage) error {
	// m.Lineage will not do: each disk has its own time of init, and the latest may have been away.
	began := cmp.Or(m.BeganMillis, m.Began.UnixMilli())
	if m.History != nil {
		began = m.History.Began // which is by a server's clock
	}
	switch {
	case cluster != "" && m.Cluster != "" && cluster != m.Cluster:
		return fmt.Errorf("it is of another cluster, %.64q", m.Cluster)
	case now.Began > began:
		return fmt.Errorf("the cluster is new or has had an override since, at %s", result.FormatTime(now.Began))
	case now.Now == 0 || now.Partial:
		return fault.New(fault.Unavailable, "too few storage nodes answer to tell whether the cluster has lost data since")
	case m.History == nil || len(m.History.Shards) != len(now.Logs):
		return nil
	}
	for shard, log := range now.Logs {
		if log.Diverges(m.History.Shards[shard].Log) {
			return fmt.Errorf("shard %d has gone on from an older state since", shard)
		}
	}
	return nil
}
