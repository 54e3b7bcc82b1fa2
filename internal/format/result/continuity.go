package result

import (
	"fmt"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/continuity"
)

// CheckContinues fails unless each shard shows that it holds what it had at an earlier lineage.
// The error is fault.Unavailable if a later try may tell.
func (l Lineage) CheckContinues(earlier Lineage) error {
	if l.Began > earlier.Now {
		return fmt.Errorf("the cluster is new, or has had an override or an upgrade since, at %s", FormatTime(l.Began))
	}
	var unknown error
	for shard, log := range l.Logs {
		switch was := earlier.LogOf(shard); l.ShardHolds(shard, earlier) {
		case continuity.Diverged:
			return fmt.Errorf("shard %d has gone on from an older state since", shard)
		case continuity.Forgotten:
			return fmt.Errorf("shard %d has forgotten the restarts that would show whether it has lost data since", shard)
		case continuity.Unknown:
			if was.IsKnown() && shard < len(earlier.Logs) { // for a new shard, its parent tells
				unknown = fault.New(fault.Unavailable, "shard %d had %d entries then, and shows only %d, as on older disks", shard, was.End(), log.End())
			}
		case continuity.Held:
		}
	}
	switch {
	case !l.IsWhole():
		return fault.New(fault.Unavailable, "too few storage nodes answer to tell whether the cluster has lost data since")
	case len(l.Logs) < len(earlier.Logs):
		return fault.New(fault.Unavailable, "the cluster had %d shards then, and this server knows of %d", len(earlier.Logs), len(l.Logs))
	}
	return unknown
}

// ShardHolds tells whether one of l's shards has the entries that it had at an earlier lineage, or that its parent had.
func (l Lineage) ShardHolds(shard int, earlier Lineage) continuity.Verdict {
	was := earlier.LogOf(shard)
	if shard >= len(earlier.Logs) && was.IsKnown() {
		was.Entries = was.Entries[:len(was.Entries)-1] // the parent may have been past the split, before its server knew of that
	}
	return l.Logs[shard].Holds(was)
}

// IsWhole reports whether two replicas of each shard have answered.
func (l Lineage) IsWhole() bool { return l.Now != 0 && !l.Partial }

// IsSettledBy reports whether a later lineage tells for good if the cluster continues l.
func (l Lineage) IsSettledBy(later Lineage) bool {
	return later.IsWhole() && !fault.Is(later.CheckContinues(l), fault.Unavailable)
}
