package export

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
)

// A commit is all that publishes an export in a bucket. It takes many requests, so it is recorded
// before the first, and whoever owns the record next carries it out to its end.
//
// The old manifest leaves first and the new one comes last. In between there is none, so a reader
// that goes by the manifest gets one whole export or an error. A request that arrives late harms nothing:
//   - An upload can be completed only once, and every commit ends before a later one begins.
//   - The files to delete have names that no later export uses.
//   - The manifest changes only on the condition that it is the one which the run saw while it was the owner.
//     If that was none, a late manifest can appear during a later commit, which then replaces it.
type commit struct {
	Complete []s3.Upload `json:"complete"`
	Delete   []string    `json:"delete,omitempty"`
	Manifest string      `json:"manifest"`
}

// errUnfinishable marks a commit that no run can carry out, as when a lifecycle rule has aborted its uploads.
var errUnfinishable = errors.New("the export cannot be published, and must be made again")

// carryOut does what is left of the recorded commit. open lists the uploads that have not ended.
func (b *bucketDestination) carryOut(ctx context.Context, c *commit, open []s3.Upload) error {
	manifest, _, err := b.bucket.Get(ctx, b.manifestKey)
	if err != nil || string(manifest) == c.Manifest {
		return err
	}
	// The earlier export stays whole if this one is lost already.
	err = forEach(ctx, without(c.Complete, open), func(ctx context.Context, u s3.Upload) error {
		completed, err := b.bucket.IsCompleted(ctx, u)
		if err == nil && !completed {
			return fmt.Errorf("%w; %w", fault.New(fault.BadRequest, "the upload of %s is gone", u.Key), errUnfinishable)
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := b.setManifest(ctx, c, false); err != nil {
		return err
	}
	err = forEach(ctx, without(c.Complete, without(c.Complete, open)), b.bucket.Complete)
	if fault.Is(err, fault.BadRequest) {
		return fmt.Errorf("%w; %w", err, errUnfinishable)
	} else if err != nil {
		return err
	}
	err = forEach(ctx, c.Delete, func(ctx context.Context, key string) error { return b.bucket.Delete(ctx, key, "") })
	if err != nil {
		return err
	}
	return b.setManifest(ctx, c, true)
}

// setManifest leaves c's manifest if it is there. Otherwise it writes it, or only removes the other.
func (b *bucketDestination) setManifest(ctx context.Context, c *commit, write bool) error {
	for range contests {
		found, etag, err := b.bucket.Get(ctx, b.manifestKey)
		if err != nil || string(found) == c.Manifest || etag == "" && !write {
			return err
		}
		if err := b.owner.confirm(ctx); err != nil {
			return err
		}
		if write {
			_, err = b.bucket.Replace(ctx, b.manifestKey, etag, []byte(c.Manifest))
		} else {
			err = b.bucket.Delete(ctx, b.manifestKey, etag)
		}
		if !errors.Is(err, s3.ErrChanged) {
			return err
		}
	}
	return fault.New(fault.BadRequest, "another program keeps changing %s", b.manifestKey)
}

// without returns the uploads that are not among others.
func without(uploads, others []s3.Upload) []s3.Upload {
	ids := make(map[string]bool, len(others))
	for _, u := range others {
		ids[u.ID] = true
	}
	return slices.DeleteFunc(slices.Clone(uploads), func(u s3.Upload) bool { return ids[u.ID] })
}

// forEach makes a request for each item, side by side.
func forEach[T any](ctx context.Context, items []T, request func(context.Context, T) error) error {
	const atOnce = 32
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, item := range items {
		group.Go(func() error { return request(ctx, item) })
	}
	return group.Wait()
}
