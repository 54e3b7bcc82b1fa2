package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrelgrid.example/sluice/internal/format/catalog"
)

// pollEvery is how often a node reads the head of the catalog. A fleet of 2,400 then makes 160 requests a second.
// Package leadership allows for the sum of the two.
const pollEvery, pollTimeout = 15 * time.Second, 7 * time.Second

var errNotHeld = errors.New("its catalog keeps no files for this cluster; " +
	"check the URL, put back a copy of " + catalog.HeadName + " if that is lost, and make a backup to it")

// A sighting is the outcome of reading the head.
type sighting struct {
	manifest string // from latestManifest
	failure  error
}

// watch reads the head until ctx ends. So a failure is known before any query meets it, also during a long review.
func (a *Archiver) watch(ctx context.Context) {
	for ticks := time.Tick(pollEvery); ; {
		sources := a.Replica.Archived().Sources // first, so that the head is newer than these stubs
		seen := a.look(ctx, sources)
		if errors.Is(seen.failure, errNotHeld) && a.Hold != nil && a.Hold(ctx) == nil { // otherwise the failure says what to do
			seen = a.look(ctx, sources)
		}
		a.seen.Store(&seen)
		a.Replica.SetLacksArchive(seen.failure != nil)
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func readHead(ctx context.Context, backups catalog.Reader) (catalog.Head, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, pollTimeout, fmt.Errorf("it has not answered within %v", pollTimeout))
	defer cancel()
	head, _, err := backups.Head(ctx)
	return head, err
}

func (a *Archiver) look(ctx context.Context, sources map[string]int64) sighting {
	head, err := readHead(ctx, a.Catalog)
	for source := range sources {
		if run, _ := catalog.RunOf(source); err == nil && !head.Holds(a.Topology.ArchiveHolder(), run) { // a list names no later file
			err = errNotHeld
		}
	}
	return sighting{a.latestManifest(head), err}
}

// latestManifest names the latest backup's manifest. It is empty unless that backup's files are kept for this cluster.
func (a *Archiver) latestManifest(head catalog.Head) string {
	if latest, found := head.Latest(); found && head.Holds(a.Topology.ArchiveHolder(), latest.Run) {
		return latest.Manifest
	}
	return ""
}

// Failure says why the node cannot rely on the archive, if so.
func (a *Archiver) Failure() error {
	failure := a.seen.Load().failure
	if bad := a.badBackup.Load(); failure == nil && bad != nil {
		return bad
	}
	return failure
}
