package bucket

import (
	"context"
	"io"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/files"
)

// While a folder holds the files of two exports, a pattern such as *.parquet would count rows twice. So for that
// time the folder also holds a guard: a file that matches the pattern, and that no reader of Parquet can open.
// It is made by an upload, since a plain PUT could arrive late, and spoil a later export.
const guardText = "Sluice is replacing the export in this folder, or was stopped while it did so. " +
	"The files that _manifest.json names are whole. The next export to this place removes the others, and this one.\n"

// An earlierFile is a single file that a commit replaces. It cannot change together with its
// manifest, so a placeholder, which no reader takes for a manifest, stands in for that meanwhile.
type earlierFile struct {
	ETag     string `json:"etag"`
	Manifest string `json:"manifest"`
}

// prepareWarning gives c what warn needs, unless it has that. current is the manifest that the place has.
func (p *Place) prepareWarning(ctx context.Context, c *commit, current string) (err error) {
	switch {
	case c.Guard != nil || c.Earlier != nil:
	case p.config.Folder && (current != "" || len(c.Delete) > 0):
		c.Guard, err = p.uploadGuard(ctx)
	case current != "":
		object, err := p.head(ctx, p.config.At.Key)
		if err != nil {
			return err
		}
		c.Earlier = &earlierFile{object.ETag, current}
	}
	return err
}

func (p *Place) uploadGuard(ctx context.Context) (*s3.Upload, error) {
	upload, err := p.Begin(ctx, p.newGuardKey())
	if err != nil {
		return nil, err
	}
	store := p.config.Store
	parts := s3.NewWriter(ctx, store.Link(), store.Signer(upload), s3.NewBuffers(1, len(guardText)), 1)
	defer parts.Discard()
	if _, err := io.WriteString(parts, guardText); err != nil {
		return nil, err
	}
	if upload.Parts, err = parts.Finish(); err != nil {
		return nil, err
	}
	return &upload, nil
}

func (p *Place) warn(ctx context.Context, c *commit) error {
	switch {
	case c.Guard != nil:
		return p.complete(ctx, file{*c.Guard, int64(len(guardText))})
	case c.Earlier != nil:
		// The token keeps the bytes, and so the ETag, from ever returning. A predecessor's manifest may arrive first.
		return p.setManifest(ctx, string(files.Placeholder(c.Complete[0].Token)), c.Manifest)
	}
	return nil
}

// deleteGuarded deletes some files, and then c's guard.
func (p *Place) deleteGuarded(ctx context.Context, c *commit, keys []string) error {
	if err := forEach(ctx, keys, p.config.Store.Delete); err != nil || c.Guard == nil {
		return err
	}
	return p.config.Store.Delete(ctx, c.Guard.Key)
}
