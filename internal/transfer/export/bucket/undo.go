package bucket

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
)

// errUndone marks a commit that no run can carry out, as when a lifecycle rule has aborted its uploads.
var errUndone = errors.New("the export cannot be published, and must be made again")

// giveUp undoes c, and fails with errUndone. But if all of c's files prove to be there after all, it
// returns nil: an older run may have seen that too, and have the manifest on its way.
func (p *Place) giveUp(ctx context.Context, c *commit) error {
	missing, err := p.unmade(ctx, c, c.Complete)
	if err != nil {
		return err
	}
	// After this, no late request can make a file.
	if err := p.abort(ctx, without(c.uploads(), without(c.Complete, missing))); err != nil {
		return err
	}
	if missing, err = p.unmade(ctx, c, missing); err != nil || len(missing) == 0 {
		return err
	}
	undo := p.undoFile
	if p.config.Folder {
		undo = p.undoFolder
	}
	holds, err := undo(ctx, c)
	if err != nil {
		return err
	}
	return fmt.Errorf("%w; %w; %w",
		fault.New(fault.BadRequest, "%s", c.GivenUp), errUndone, Aftermath(fmt.Sprint(p.config.At, " holds ", holds)))
}

// unmade returns those of some uploads whose objects are not there as c wants them.
func (p *Place) unmade(ctx context.Context, c *commit, uploads []s3.Upload) (missing []s3.Upload, err error) {
	var mu sync.Mutex
	err = p.eachFile(ctx, c, uploads, func(ctx context.Context, f file) error {
		made, err := p.isMade(ctx, f)
		if !made {
			mu.Lock()
			defer mu.Unlock()
			missing = append(missing, f.Upload)
		}
		return err
	})
	return missing, err
}

const holdsEarlier, holdsNoManifest = "the earlier export, as before", "no export with a manifest"

// undoFolder deletes the new files, and says what the place then holds.
func (p *Place) undoFolder(ctx context.Context, c *commit) (holds string, err error) {
	if err := p.deleteGuarded(ctx, c, keys(c.Complete)); err != nil {
		return "", err
	}
	if found, err := p.loadManifest(ctx); found.Manifest == nil {
		return holdsNoManifest, err
	}
	return holdsEarlier, nil
}

// undoFile puts the earlier manifest back if its file is still there, and says what the place then holds.
func (p *Place) undoFile(ctx context.Context, c *commit) (holds string, err error) {
	if c.Earlier == nil {
		return holdsNoManifest, nil
	}
	object, err := p.head(ctx, p.config.At.Key)
	if err != nil || object.ETag != c.Earlier.ETag {
		return holdsNoManifest, err
	}
	// With its old bytes it would have its old ETag, and a late placeholder could replace it.
	return holdsEarlier, p.setManifest(ctx, c.Earlier.Manifest+"\n")
}
