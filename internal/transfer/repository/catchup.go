package repository

import (
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/catalog"
)

const (
	// UnknownHolders stands for the holders and gaps that were lost with a head.
	UnknownHolders = "unknown"
	// UnknownCopy is the head's Copy if a take-over was lost with a head, and its manifest does not say which copy made it.
	// No cluster has that name, so the next backup must take over again.
	UnknownCopy = "\x00unknown"
)

// CatchUp adds to a head the backups that follow its latest, as when an older copy of the head has been put back.
// Without them a restore would pass over the latest backup, and --keep would remove it.
func (r *Repository) CatchUp(ctx context.Context, head *catalog.Head) error {
	if head.Run == 0 {
		return nil
	}
	found, err := r.findUnlisted(ctx, *head, lastSettledRun(*head))
	if err == nil {
		catchUp(head, found)
	}
	return err
}

// catchUpIfAllowed is CatchUp for holds and records of restores, whose writers may lack the right to list.
// If they miss later backups, the next backup's run catches up, keeps all files for UnknownHolders, and drops those records.
func (r *Repository) catchUpIfAllowed(ctx context.Context, head *catalog.Head) error {
	if err := r.CatchUp(ctx, head); s3.ClassOf(err) != s3.Denied {
		return err
	}
	return nil
}

// lastSettledRun returns the run up to which a head knows what has become of each.
func lastSettledRun(head catalog.Head) int {
	latest, _ := head.Latest()
	return max(head.Run-1, latest.Run)
}

// catchUp adds to a head those of the found manifests that follow its latest backup by both number and time.
// Holders, gaps and --keep rely on numbers that rise with time, so the head can list no others.
//
// A manifest of a run after the head's proves that the head is an older copy. One of the head's own run proves nothing,
// as that run may have ended just before it could publish. Its backup is whole either way.
func catchUp(head *catalog.Head, found []foundManifest) {
	latest, _ := head.Latest()
	var later []foundManifest
	settled, lastRun, mayHaveLost := lastSettledRun(*head), head.Run, false
	for _, m := range slices.Backward(found) {
		if m.Run <= settled {
			continue
		}
		if m.isUsable() && !m.Finished.Before(latest.Finished) && (len(later) == 0 || m.Run < later[0].Run) {
			later = slices.Insert(later, 0, m)
		}
		lastRun = max(lastRun, m.Run)
		mayHaveLost = mayHaveLost || m.Run > head.Run || m.tookOver || m.Cluster != head.Cluster
	}
	for _, m := range later {
		if m.origin != nil {
			head.Copy, head.Hosts = m.origin.Copy, m.origin.Hosts
		} else if m.tookOver || m.Cluster != head.Cluster {
			head.Copy, head.Hosts = UnknownCopy, nil
		}
		head.Backups, head.Cluster = append(head.Backups, m.Backup), m.Cluster
		head.Draft, head.Restores = "", nil
	}
	if mayHaveLost {
		head.Run = lastRun
		head.Hold(UnknownHolders, lastRun)
	}
}
