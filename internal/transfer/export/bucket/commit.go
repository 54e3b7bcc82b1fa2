package bucket

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/files"
)

// A commit is all that publishes an export. It takes many requests, so it is recorded
// before the first, and whoever owns the record next carries it out to its end:
//
//  1. Warn the readers who would be misled on the way (guard.go).
//  2. Complete each upload, and confirm its object by token and size.
//  3. Replace the manifest, and read it back.
//  4. Delete those of the earlier export's files that the new one has not kept, and then the guard.
//
// Before step 3 nothing of an earlier folder is touched, so a commit whose upload is lost is undone (undo.go).
// A request that arrives late harms nothing:
//   - An upload can be completed only once, and every commit ends before a later one begins.
//   - A name that is deleted belongs to one run, and no later export uses it.
//   - A manifest is never deleted, since many stores take no condition for that. So a write's condition,
//     be it an ETag or that there is no manifest, never holds again once it has ceased to.
type commit struct {
	Complete []s3.Upload `json:"complete"`
	Manifest string      `json:"manifest"`
	Delete   []string    `json:"delete,omitempty"`

	// Guard is set if a folder has earlier files, and Earlier if a single file has an earlier manifest.
	Guard   *s3.Upload   `json:"guard,omitempty"`
	Earlier *earlierFile `json:"earlier,omitempty"`
	// GivenUp says which upload is lost.
	GivenUp string `json:"given_up,omitempty"`
}

// An Aftermath is the part of an error that says what a failed commit has left at the place.
type Aftermath string

func (a Aftermath) Error() string { return string(a) }

func (p *Place) newCommit(ctx context.Context, manifest files.Manifest, uploads []s3.Upload) (*commit, error) {
	text, err := manifest.Text()
	c := &commit{Complete: uploads, Manifest: string(text)}
	if err != nil || !p.config.Folder {
		return c, err
	}
	earlier, err := p.loadManifest(ctx)
	stays := p.ownFiles(record{}, &manifest)
	c.Delete = slices.DeleteFunc(p.ownFiles(p.owner.record, earlier.Manifest), func(key string) bool {
		_, found := slices.BinarySearch(stays, key)
		return found
	})
	return c, err
}

// uploads lists those of c, with its guard's.
func (c *commit) uploads() []s3.Upload {
	if c.Guard == nil {
		return c.Complete
	}
	return append(slices.Clip(c.Complete), *c.Guard)
}

// files lists the keys that c makes or deletes.
func (c *commit) files() []string { return slices.Concat(c.Delete, keys(c.uploads())) }

// carryOut does what is left of c, and takes it out of the record, which the caller then writes.
// If c could only be undone, it fails with errUndone.
func (p *Place) carryOut(ctx context.Context, c *commit) error {
	err := p.advance(ctx, c)
	r := &p.owner.record
	switch {
	case err == nil:
		r.Commit, r.Leftovers, p.owner.unwritten = nil, nil, true
		p.completed = append(p.completed, c.uploads()...)
	case errors.Is(err, errUndone):
		r.Commit, r.Leftovers, p.owner.unwritten = nil, c.files(), true
	case r.Commit == c:
		return fmt.Errorf("%w; %w", err, Aftermath(fmt.Sprintf(
			"the export may be half published, and the next run to %v finishes that first", p.config.At)))
	}
	return err
}

func (p *Place) advance(ctx context.Context, c *commit) error {
	current, _, err := p.config.Store.Get(ctx, p.manifestKey)
	if err != nil {
		return err
	}
	if string(current) != c.Manifest {
		if err := p.makeFiles(ctx, c, string(current)); err != nil {
			return err
		}
		if err := p.setManifest(ctx, c.Manifest); err != nil {
			return err
		}
	}
	return p.deleteGuarded(ctx, c, c.Delete)
}

// makeFiles returns nil once all files of c are confirmed. current is the manifest that the place has.
func (p *Place) makeFiles(ctx context.Context, c *commit, current string) error {
	if c.GivenUp != "" {
		return p.giveUp(ctx, c)
	}
	if err := p.prepareWarning(ctx, c, current); err != nil {
		return err
	}
	if err := p.record(ctx, c); err != nil {
		return err
	}
	err := p.warn(ctx, c)
	if err == nil {
		err = p.eachFile(ctx, c, c.Complete, p.complete)
	}
	if !errors.Is(err, s3.ErrUploadLost) {
		return err
	}
	c.GivenUp = err.Error()
	if err := p.record(ctx, c); err != nil {
		return err
	}
	return p.giveUp(ctx, c)
}

func (p *Place) record(ctx context.Context, c *commit) error {
	p.owner.record.Work, p.owner.record.Commit = Work{}, c
	return p.owner.write(ctx)
}

// A file is an upload, and the size that its object must have.
type file struct {
	s3.Upload
	bytes int64
}

// eachFile makes a request for each of some uploads in c.Complete.
func (p *Place) eachFile(ctx context.Context, c *commit, uploads []s3.Upload, request func(context.Context, file) error) error {
	manifest, err := files.ParseManifest([]byte(c.Manifest))
	if err != nil {
		return fault.New(fault.BadRequest, "%v: %v", p.recordAt, err)
	}
	sizes := make(map[string]int64, len(manifest.Files))
	for _, f := range manifest.Files {
		sizes[f.Name] = f.Bytes
	}
	return forEach(ctx, uploads, func(ctx context.Context, u s3.Upload) error {
		return request(ctx, file{u, sizes[path.Base(u.Key)]})
	})
}

// complete believes the object, and not the answer to its request.
func (p *Place) complete(ctx context.Context, f file) error {
	for range tries {
		if err := p.config.Store.Complete(ctx, f.Upload); err != nil {
			return err
		}
		if made, err := p.isMade(ctx, f); made || err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: the store says that it has completed %s, but shows no object with its token and its %d bytes",
		s3.ErrUploadLost, f.Key, f.bytes)
}

func (p *Place) isMade(ctx context.Context, f file) (bool, error) {
	object, err := p.head(ctx, f.Key)
	return err == nil && object.Token == f.Token && object.Size == f.bytes, err
}

func keys(uploads []s3.Upload) (keys []string) {
	for _, u := range uploads {
		keys = append(keys, u.Key)
	}
	return keys
}
