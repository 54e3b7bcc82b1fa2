package backup

import (
	"context"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// A loss looks like a deletion. If a cluster that has lost data went on making backups,
// a restore would take the poorer one, and --keep would in time remove the last good copy.

// lineageOf waits until two replicas of each shard have told their lineage, and that is good enough.
func lineageOf(ctx context.Context, client *fetch.Client, isEnough func(result.Lineage) bool) (result.Lineage, error) {
	lineage, err := client.AwaitLineage(ctx, isEnough)
	if err == nil && lineage.Partial {
		err = fault.New(fault.ShardUnavailable, "fewer than two replicas of some shard answer, and a backup needs every shard; see `sluice status`")
	}
	return lineage, err
}

// earlierLineage returns that of the backup which the run must continue, if there is one.
func (r *backupRun) earlierLineage(ctx context.Context) (_ result.Lineage, found bool) {
	head, _, _ := r.To.Head(ctx) // the claim meets the same errors
	last, found := head.Latest()
	if !found || r.TakeOver || last.Cluster != r.cluster.Cluster {
		return result.Lineage{}, false
	}
	m, err := r.To.Manifest(ctx, last.Manifest)
	return m.Lineage, err == nil
}

// admit fails unless the run's cluster may add to the backups.
func (r *backupRun) admit(ctx context.Context, head catalog.Head) error {
	for _, id := range r.Release {
		if !head.Holds(id, 0) && !slices.ContainsFunc(head.Gaps, func(gap catalog.Gap) bool { return catalog.Date(gap.Start) == id }) {
			r.Notify(fmt.Sprintf("warning: %v has no holder %.64q; --list shows them", r.To, id))
		}
	}
	restore, isRestored := head.RestoreOf(r.cluster.Cluster)
	isRestored = isRestored && restore.Finished.UnixMilli() >= r.began.Began &&
		r.To.CheckLatest(ctx, head, restore.Run) == nil // a head of release cbf88cf3 may record the restore of any backup
	switch isOther := head.Cluster != r.cluster.Cluster; {
	case isOther && !isRestored:
		return fault.New(fault.BadRequest, "%v holds the backups of another cluster, %.64q; choose another place, "+
			"or restore all of the latest backup from there and then add --take-over", r.To, head.Cluster)
	case r.TakeOver:
		return nil
	case isOther:
		return fault.New(fault.BadRequest, "%v holds the backups of another cluster, %.64q, from which this one was restored; "+
			"if it takes that one's place for good, add --take-over once", r.To, head.Cluster)
	case len(head.Backups) == 0:
		return nil
	case head.Copy == repository.UnknownCopy:
		return fault.New(fault.BadRequest, "%v/%s is an older copy from before a take-over, so it is unknown which copy of this cluster makes these backups; "+
			"if it is this one, add --take-over once", r.To, catalog.HeadName)
	case head.Copy != r.cluster.Copy:
		return fault.New(fault.BadRequest, "%v holds the backups of another copy of this cluster, since its folder was copied or moved; "+
			"choose another place, or if this one takes that one's place for good, add --take-over once", r.To)
	case hasMoved(head.Hosts, r.cluster.Hosts):
		return fault.New(fault.BadRequest, "%v holds the backups of this cluster at other addresses, so this may be a copy of its disks; "+
			"choose another place, or if this one takes that one's place for good, add --take-over once", r.To)
	}
	hasEveryLog := len(r.began.Logs) >= len(r.latest.Lineage.Logs) // one that is still too short has been waited for
	if err := r.began.CheckContinues(r.latest.Lineage); fault.Is(err, fault.Unavailable) && !hasEveryLog {
		return err
	} else if err != nil {
		return fault.New(fault.BadRequest, "the last backup in %v may be the better copy: %v; "+
			"restore what the cluster lacks, and then add --take-over once", r.To, err)
	}
	return nil
}

// hasMoved reports whether some storage nodes have kept their names, but none its host.
// Healing and growth bring new names, and a repair moves only some disks.
func hasMoved(was, now map[string]string) (moved bool) {
	for name, host := range now {
		if was[name] == host {
			return false
		}
		moved = moved || was[name] != ""
	}
	return moved
}

// review fails if a finished manifest must not be published.
func (r *backupRun) review(m catalog.Manifest) error {
	if err := m.Lineage.CheckContinues(r.began); err != nil {
		return fmt.Errorf("nothing is published, because of what has happened since the backup began: %w", err)
	}
	if r.TakeOver && len(m.Days) == 0 {
		return fault.New(fault.BadRequest, "the cluster is empty, so it does not take over %v; restore it first", r.To)
	}
	return nil
}
