package repository

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/catalog"
)

// An Inventory is all that may be a backup in a repository: what the head lists, and the manifests that it does not.
//
// A run writes its manifest and then publishes it in the head. So a finished manifest that the head lacks has one of two
// pasts. Its run gave way to a newer one, and nobody was told of a backup. Or it was published, and an older copy of the
// head has since been put back. The recorded times often prove the first, and numbers that follow the head's latest make
// it safe to assume the second. Any other manifest is doubtful. Nothing guesses about those: a restore asks
// if the choice depends on one, and --keep spares each until it would be too old as a backup.
type Inventory struct {
	// Head has caught up, and may differ from the stored one.
	catalog.Head
	// Doubtful has the earliest first. Their numbers may be in use for other backups, so no head may list them.
	Doubtful []catalog.Backup
	// Unusable has the manifests after the head's latest that cannot be read. They have only Run and Manifest.
	Unusable []catalog.Backup
}

// All returns the unusable manifests, and then the head's backups with the doubtful ones among them by time.
// The head's latest comes last in any case.
func (in Inventory) All() []catalog.Backup {
	all, doubtful := slices.Clone(in.Unusable), in.Doubtful
	for i, b := range in.Backups {
		for len(doubtful) > 0 && (doubtful[0].Finished.Before(b.Finished) || i == len(in.Backups)-1) {
			all, doubtful = append(all, doubtful[0]), doubtful[1:]
		}
		all = append(all, b)
	}
	return append(all, doubtful...)
}

var (
	// ErrHeadLost comes with an Inventory that is made from the manifests alone.
	ErrHeadLost = errors.New(catalog.HeadName + " is missing or damaged; the backups can still be restored, " +
		"but new ones need a copy of that file, or another place")
	// ErrMayNotList comes with an Inventory that has only the stored head.
	ErrMayNotList = errors.New("without the right to list the bucket, there may be later backups than those in " + catalog.HeadName)
)

// Inventory fails if the repository has no backup.
func (r *Repository) Inventory(ctx context.Context) (Inventory, error) {
	head, tag, headErr := r.Head(ctx)
	if headErr != nil && !catalog.IsUnusable(headErr) {
		return Inventory{}, headErr
	}
	if tag == "" {
		head = catalog.Head{}
	}
	found, err := r.findUnlisted(ctx, head, 0)
	if s3.ClassOf(err) == s3.Denied && len(head.Backups) > 0 {
		return Inventory{Head: head}, fmt.Errorf("%w: %w", ErrMayNotList, err)
	} else if err != nil {
		return Inventory{}, err
	}
	in, settled := Inventory{Head: head}, lastSettledRun(head)
	catchUp(&in.Head, found)
	for _, m := range found {
		switch {
		case m.isUsable() && !lists(in.Head, m.Manifest):
			in.Doubtful = append(in.Doubtful, m.Backup)
		case !m.isUsable() && m.Run > settled: // an earlier run may have been killed while it wrote
			in.Unusable = append(in.Unusable, m.Backup)
		}
	}
	switch {
	case len(in.All()) == 0 && headErr != nil:
		return in, headErr
	case len(in.All()) == 0:
		return in, fault.New(fault.BadRequest, "%v holds no finished backup; exports go in with `sluice import`", r)
	case headErr != nil:
		return in, fmt.Errorf("%w (%w)", ErrHeadLost, headErr)
	case tag == "":
		return in, ErrHeadLost
	}
	return in, nil
}

// Doubtful returns the finished manifests that a head does not list, and whose runs are not known to have given way.
func (r *Repository) Doubtful(ctx context.Context, head catalog.Head) (doubtful []catalog.Backup, _ error) {
	found, err := r.findUnlisted(ctx, head, 0)
	for _, m := range found {
		if m.isUsable() {
			doubtful = append(doubtful, m.Backup)
		}
	}
	return doubtful, err
}

func lists(head catalog.Head, manifest string) bool {
	return slices.ContainsFunc(head.Backups, func(b catalog.Backup) bool { return b.Manifest == manifest })
}

// A foundManifest is one that a head does not list. Its Backup has neither Began nor Written.
type foundManifest struct {
	catalog.Backup
	runBegan int64
	tookOver bool
	origin   *catalog.Origin
}

func (m foundManifest) isUsable() bool { return !m.Finished.IsZero() }

// gaveWayTo reports whether the times prove that another run took the head before m's run could publish.
func (m foundManifest) gaveWayTo(other catalog.Backup) bool {
	if other.Run <= m.Run || other.Finished.IsZero() {
		return false
	}
	if !other.Finished.After(m.Finished) {
		return m.runBegan != 0 && m.runBegan <= other.Finished.UnixMilli()
	}
	// Only a head that the other run has published has its Began. That head would list m if m had been published in time.
	return !other.Began.IsZero() && !other.Began.After(m.Finished)
}

// findUnlisted reads the manifests of the runs after a number that a head does not list, and sorts them by time.
// It leaves out drafts, and the runs that gave way.
func (r *Repository) findUnlisted(ctx context.Context, head catalog.Head, after int) ([]foundManifest, error) {
	entries, err := r.Folder.List(ctx, catalog.ManifestsFolder)
	if err != nil {
		return nil, err
	}
	var found []foundManifest
	all := slices.Clone(head.Backups)
	for _, entry := range entries {
		name := path.Join(catalog.ManifestsFolder, entry)
		run, isManifest := catalog.RunOf(name)
		if !isManifest || run <= after || name == head.Draft || lists(head, name) {
			continue
		}
		switch m, err := r.Manifest(ctx, name); {
		case errors.Is(err, fs.ErrNotExist): // drafts come and go
		case catalog.IsUnusable(err):
			found = append(found, foundManifest{Backup: catalog.Backup{Run: run, Manifest: name}})
		case err != nil:
			return nil, err
		case m.Cluster != "": // a draft names none
			all = append(all, m.Backup(run, name))
			found = append(found, foundManifest{m.Backup(run, name), m.RunBegan, m.TookOver, m.Origin})
		}
	}
	found = slices.DeleteFunc(found, func(m foundManifest) bool { return m.isUsable() && slices.ContainsFunc(all, m.gaveWayTo) })
	slices.SortFunc(found, func(a, b foundManifest) int { return a.Finished.Compare(b.Finished) })
	return found, nil
}
