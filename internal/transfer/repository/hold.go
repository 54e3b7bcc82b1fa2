package repository

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// holdTimeout is how long a dead bucket delays the end of `sluice up`. The nodes run by then.
const holdTimeout = 10 * time.Second

// HoldForCopy has the archive keep its present files for a copy of a cluster, whose disks may have come with stubs,
// also since its last start. It does nothing for an original, whose backups see to that.
func HoldForCopy(ctx context.Context, t *topology.Topology) error {
	holder := t.ArchiveHolder()
	if holder == t.Cluster {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	backups, err := Open(ctx, t.Archive.URL, s3.Link{Patience: holdTimeout / 2})
	if err != nil {
		return err
	}
	return backups.Hold(ctx, holder)
}

// Hold keeps the files of all present backups for a holder.
func (r *Repository) Hold(ctx context.Context, holder string) error {
	head, _, err := r.Head(ctx)
	if err == nil {
		err = r.catchUpIfAllowed(ctx, &head)
	}
	if latest, found := head.Latest(); err != nil || !found || head.Holds(holder, latest.Run) {
		return err
	}
	_, err = r.Update(ctx, func(head *catalog.Head) error {
		latest, _ := head.Latest()
		head.Hold(holder, latest.Run)
		return nil
	})
	return err
}
