package cluster

import (
	"context"
	"crypto/rand"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// holdTimeout is how long a dead bucket delays the end of `sluice up`. The nodes run by then.
const holdTimeout = 10 * time.Second

// drawArchiveHolder is for a cluster that may be a copy of another, and so have the same id.
// Neither one's backups must remove the files that the other reads.
func drawArchiveHolder(t *topology.Topology) {
	if t.Archive.IsOn() {
		t.Archive.Holder = t.Cluster + "-" + strings.ToLower(rand.Text()[:8])
	}
}

// holdArchive has the backups keep their present files for such a cluster, whose disks may have come with stubs.
// Its nodes cannot see to that, since they only read the bucket.
func holdArchive(ctx context.Context, archive topology.Archive) error {
	if archive.Holder == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	backups, err := repository.Open(ctx, archive.URL, s3.Link{Patience: holdTimeout / 2})
	if err != nil {
		return err
	}
	if head, _, err := backups.Head(ctx); err != nil || len(head.Backups) == 0 || head.Holds(archive.Holder, 0) {
		return err
	}
	_, err = backups.Update(ctx, func(head *catalog.Head) error {
		latest, _ := head.Latest()
		head.Hold(archive.Holder, latest.Run)
		return nil
	})
	return err
}
