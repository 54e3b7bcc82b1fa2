package repository

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/catalog"
)

// UnknownHolders stands for the holders and gaps that were lost with a head.
const UnknownHolders = "unknown"

// CatchUp adds to a head the backups that follow its latest, and returns those that it cannot add since their manifests are unusable.
// Without them a restore would pass over the latest backup, and --keep would remove it.
//
// A manifest of a run after the head's proves that the head is an older copy. One of the head's own run proves nothing,
// as that run may have ended just before it could publish. Its backup is whole either way.
func (r *Repository) CatchUp(ctx context.Context, head *catalog.Head) (unusable []catalog.Backup, _ error) {
	if head.Run == 0 {
		return nil, nil
	}
	latest, _ := head.Latest()
	found, err := r.findBackups(ctx, max(head.Run-1, latest.Run), nil)
	if err != nil {
		return nil, err
	}
	var later []catalog.Backup
	lastRun, mayHaveLost := head.Run, false
	for _, b := range slices.Backward(found) {
		if b.Finished.IsZero() {
			if _, err := r.Folder.Size(ctx, b.Manifest); b.Manifest == head.Draft || errors.Is(err, fs.ErrNotExist) { // drafts come and go
				continue
			}
			unusable = append(unusable, b)
		} else if !b.Finished.Before(latest.Finished) && (len(later) == 0 || b.Run < later[0].Run) {
			// Release cbf88cf3 goes on from an older head's number, so a higher one may be of a backup that was superseded.
			later = slices.Insert(later, 0, b)
		}
		lastRun = max(lastRun, b.Run)
		mayHaveLost = mayHaveLost || b.Run > head.Run || b.TookOver || b.Cluster != head.Cluster
	}
	if len(later) > 0 {
		head.Backups, head.Cluster = append(head.Backups, later...), later[len(later)-1].Cluster
		head.Draft, head.Restores = "", nil
	}
	if mayHaveLost {
		head.Run = lastRun
		head.Hold(UnknownHolders, lastRun)
	}
	return unusable, nil
}

// catchUpIfAllowed is CatchUp for restores and holds, which need no right to list.
func (r *Repository) catchUpIfAllowed(ctx context.Context, head *catalog.Head) (unusable []catalog.Backup, err error) {
	unusable, err = r.CatchUp(ctx, head)
	return unusable, unlessDenied(err)
}

func unlessDenied(err error) error {
	if s3.ClassOf(err) == s3.Denied {
		return nil
	}
	return err
}

// AddUnlisted adds the backups that release cbf88cf3 has passed over, as it went on from an older head.
// Their numbers are in use again, so the result must not be stored.
func (r *Repository) AddUnlisted(ctx context.Context, head *catalog.Head) error {
	listed := slices.Clone(head.Backups)
	found, err := r.findBackups(ctx, 0, listed)
	for _, b := range found {
		b.Unlisted = !b.Finished.IsZero() && slices.ContainsFunc(listed, func(later catalog.Backup) bool { return later.PassedOver(b) })
		if b.Unlisted {
			next := slices.IndexFunc(head.Backups, func(later catalog.Backup) bool { return later.Finished.After(b.Finished) })
			head.Backups = slices.Insert(head.Backups, next, b)
		}
	}
	return err
}
