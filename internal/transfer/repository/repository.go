// Package repository is the place that holds a cluster's backups: a prefix in a bucket, or a folder.
// It changes the catalog there, and gets tasks done on the day files.
package repository

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/objects"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/catalog"
)

// contests bounds the tries of a conditional write. Each but the first means that another write has succeeded.
const contests = 100

// A Repository is safe for concurrent use.
type Repository struct {
	catalog.Reader
	Folder objects.Folder

	bucket *s3.Bucket // nil on a disk
	at     s3.Location
}

// Open returns the repository at a path or at s3://BUCKET/PREFIX, which need not exist yet.
func Open(ctx context.Context, place string, link s3.Link) (r *Repository, err error) {
	if r = new(Repository); !s3.IsURL(place) {
		r.Folder, err = objects.OpenDisk(place)
	} else if r.at, err = s3.Parse(place); err == nil {
		r.bucket, err = s3.Open(ctx, r.at.Bucket, link)
		r.Folder = objects.InBucket(r.bucket, r.at)
	}
	r.Objects = folderObjects{r.Folder}
	return r, err
}

func (r *Repository) String() string { return r.Folder.String() }

// IsInBucket reports whether the cluster's servers may be able to reach r.
func (r *Repository) IsInBucket() bool { return r.bucket != nil }

type folderObjects struct{ objects.Folder }

func (f folderObjects) Get(ctx context.Context, name string) ([]byte, string, error) {
	content, tag, err := f.Folder.Get(ctx, name)
	return content, tag, blameFile(err)
}

func (f folderObjects) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	file, err := f.Open(ctx, name)
	if err != nil {
		return blameFile(err)
	}
	defer file.Close()
	_, err = file.ReadAt(p, offset)
	return blameFile(err)
}

// blameFile marks a disk's error, such as a bad sector's, as concerning one file.
func blameFile(err error) error {
	if _, isOnDisk := errors.AsType[*fs.PathError](err); !isOnDisk || catalog.IsLost(err) {
		return err
	}
	return fault.New(fault.Internal, "%v", err).Because(fault.ObjectUnreadable)
}

// ErrHeadLost comes with a head that has only the backups, as their manifests describe them.
// Those whose manifests are unusable come first, and have neither Cluster nor Finished.
var ErrHeadLost = errors.New(catalog.HeadName + " is missing or damaged; the backups can still be restored, " +
	"but new ones need a copy of that file, or another place")

// Backups returns the head, with the backups that it lacks if it is an older copy. It fails if there is no backup.
// Of those that it lacks, the ones with unusable manifests come first, as with ErrHeadLost.
func (r *Repository) Backups(ctx context.Context) (catalog.Head, error) {
	head, tag, err := r.Head(ctx)
	if tag == "" && (err == nil || catalog.IsUnusable(err)) {
		if found, err := r.findBackups(ctx, 0, nil); err != nil || len(found) > 0 {
			return catalog.Head{Backups: found}, cmp.Or(err, ErrHeadLost)
		}
	}
	if err == nil {
		var unusable []catalog.Backup
		if unusable, err = r.catchUpIfAllowed(ctx, &head); err == nil {
			err = unlessDenied(r.AddUnlisted(ctx, &head))
		}
		head.Backups = append(unusable, head.Backups...)
	}
	if err == nil && len(head.Backups) == 0 {
		err = fault.New(fault.BadRequest, "%v holds no finished backup; exports go in with `sluice import`", r)
	}
	return head, err
}

// findBackups lists the backups after a run from their manifests, but for the known ones.
// They have neither Began nor Written. It leaves out a run during which a newer one finished, as it has given way to that.
func (r *Repository) findBackups(ctx context.Context, after int, known []catalog.Backup) (found []catalog.Backup, _ error) {
	began := map[string]int64{}
	entries, err := r.Folder.List(ctx, catalog.ManifestsFolder)
	for _, entry := range entries {
		name := path.Join(catalog.ManifestsFolder, entry)
		run, isManifest := catalog.RunOf(name)
		if !isManifest || run <= after || slices.ContainsFunc(known, func(b catalog.Backup) bool { return b.Manifest == name }) {
			continue
		}
		switch m, err := r.Manifest(ctx, name); {
		case catalog.IsUnusable(err):
			found = append(found, catalog.Backup{Run: run, Manifest: name})
		case err != nil:
			return nil, err
		case m.Cluster != "": // a draft names none
			found = append(found, m.Backup(run, name))
			began[name] = m.RunBegan
		}
	}
	found = slices.DeleteFunc(slices.Clone(found), func(b catalog.Backup) bool {
		return began[b.Manifest] != 0 && slices.ContainsFunc(found, func(newer catalog.Backup) bool {
			return newer.Run > b.Run && newer.Finished.UnixMilli() >= began[b.Manifest] && !newer.Finished.After(b.Finished)
		})
	})
	slices.SortFunc(found, func(a, b catalog.Backup) int { return a.Finished.Compare(b.Finished) })
	return found, err
}

// Update changes the head in one step, and returns the result. change is called again if another write
// has come between. That write may be Update's own, whose answer was lost, so change must be idempotent.
// It is given a head that has caught up, and the holders that it adds are recorded.
func (r *Repository) Update(ctx context.Context, change func(*catalog.Head) error) (catalog.Head, error) {
	return r.UpdateAsStored(ctx, func(head *catalog.Head) error {
		if _, err := r.catchUpIfAllowed(ctx, head); err != nil {
			return err
		}
		before := slices.Clone(head.Holders)
		if err := change(head); err != nil {
			return err
		}
		added := slices.DeleteFunc(slices.Clone(head.Holders), func(h catalog.Holder) bool { return slices.Contains(before, h) })
		return r.RecordHolds(ctx, head, catalog.HoldRecord{Holders: added})
	})
}

// UpdateAsStored is Update for a backup's run, which catches up only as it begins.
func (r *Repository) UpdateAsStored(ctx context.Context, change func(*catalog.Head) error) (catalog.Head, error) {
	for range contests {
		head, tag, err := r.Head(ctx)
		if err == nil {
			err = change(&head)
		}
		if err == nil {
			err = put(ctx, r, catalog.HeadName, tag, head)
		}
		if !errors.Is(err, objects.ErrChanged) {
			return head, err
		}
	}
	return catalog.Head{}, fault.New(fault.Unavailable, "another program keeps changing %v/%s", r, catalog.HeadName)
}

func put[T catalog.Head | catalog.HoldRecord](ctx context.Context, r *Repository, name, tag string, object T) error {
	if r.bucket != nil {
		if err := r.bucket.CheckWritable(); err != nil {
			return err
		}
	}
	text, err := catalog.Encode(object)
	if err != nil {
		return err
	}
	return r.Folder.Put(ctx, name, tag, text)
}

// CheckConditions writes the present head again on two false conditions, and fails if the store takes either.
func (r *Repository) CheckConditions(ctx context.Context, head catalog.Head) error {
	for _, tag := range []string{"", `"00000000000000000000000000000000"`} {
		if err := put(ctx, r, catalog.HeadName, tag, head); err == nil {
			return fault.New(fault.BadRequest, "the store of %v ignores If-Match or If-None-Match, so it cannot keep backups safely", r)
		} else if !errors.Is(err, objects.ErrChanged) {
			return err
		}
	}
	return nil
}

// Add writes a manifest or a list under a name that has never been used.
func Add[T catalog.Manifest | catalog.List](ctx context.Context, r *Repository, name string, object T) error {
	text, err := catalog.Encode(object)
	if err != nil {
		return err
	}
	if r.bucket == nil {
		return r.Folder.Create(ctx, name, func(w io.Writer) error {
			_, err := w.Write(text)
			return err
		})
	}
	if err := r.Folder.Put(ctx, name, "", text); !errors.Is(err, objects.ErrChanged) {
		return err
	}
	_, err = r.Folder.Size(ctx, name) // an earlier try has succeeded
	return err
}
