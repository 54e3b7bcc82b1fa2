// Package repository is the place that holds a cluster's backups: a prefix in a bucket, or a folder.
// It changes the catalog there, and gets tasks done on the day files.
//
// Only the catalog's head is ever replaced, and a backup counts once the head lists it. For example, if an operator
// puts an older head back, [Repository.CatchUp] finds the later backups by their manifests, so that a restore does not
// pass over them and --keep does not remove them.
package repository

import (
	"context"
	"errors"
	"io"
	"io/fs"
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

// Update changes the head in one step, and returns the result. change is called again if another write
// has come between. That write may be Update's own, whose answer was lost, so change must be idempotent.
// It is given a head that has caught up, and the holders that it adds are recorded.
func (r *Repository) Update(ctx context.Context, change func(*catalog.Head) error) (catalog.Head, error) {
	return r.UpdateAsStored(ctx, func(head *catalog.Head) error {
		if err := r.catchUpIfAllowed(ctx, head); err != nil {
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
