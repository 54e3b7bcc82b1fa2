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

func randomName() string { return strings.ToLower(rand.Text()[:8]) }

// drawArchiveHolder is for a cluster that may have been copied under release fd531f7c, which did not record that.
// Neither one's backups must remove the files that the other reads.
func drawArchiveHolder(t *topology.Topology) {
	if t.Archive.IsOn() {
		t.Archive.Holder = t.Cluster + "-" + randomName()
	}
}

// holdArchive has the backups keep their present files for a copy, whose disks may have come with stubs,
// also since its last start.
// Its nodes cannot see to that, since they only read the bucket.
func holdArchive(ctx context.Context, t *topology.Topology) error {
	holder := t.ArchiveHolder()
	if holder == t.Cluster {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	backups, err := repository.Open(ctx, t.Archive.URL, s3.Link{Patience: holdTimeout / 2})
	if err != nil {
		return err
	}
	head, _, err := backups.Head(ctx)
	if latest, found := head.Latest(); err != nil || !found || head.Holds(holder, latest.Run) {
		return err
	}
	_, err = backups.Update(ctx, func(head *catalog.Head) error {
		latest, _ := head.Latest()
		head.Hold(holder, latest.Run)
		return nil
	})
	return err
}
