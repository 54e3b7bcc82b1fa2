package bucket

import (
	"context"
	"errors"
	"slices"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/files"
)

// loadManifest returns the manifest, or else why the one that is there cannot be read. A placeholder counts as none.
func (p *Place) loadManifest(ctx context.Context) (Earlier, error) {
	text, _, err := p.config.Store.Get(ctx, p.manifestKey)
	if err != nil || len(text) == 0 {
		return Earlier{}, err
	}
	switch m, err := files.ParseManifest(text); {
	case err == nil:
		return Earlier{Manifest: m}, nil
	case errors.Is(err, files.ErrPlaceholder):
		return Earlier{}, nil
	default:
		return Earlier{Unreadable: err}, nil
	}
}

// setManifest returns once it has read text back, or one of the texts that follow it. The condition of its
// write is an ETag that the run saw while it was the owner, and no ETag returns. So a late write fails.
func (p *Place) setManifest(ctx context.Context, text string, following ...string) error {
	for range contests {
		found, etag, err := p.config.Store.Get(ctx, p.manifestKey)
		if err != nil || string(found) == text || slices.Contains(following, string(found)) {
			return err
		}
		if err := p.owner.confirm(ctx); err != nil {
			return err
		}
		_, err = p.config.Store.Replace(ctx, p.manifestKey, etag, []byte(text))
		if err != nil && !errors.Is(err, s3.ErrChanged) {
			return err
		}
	}
	return restless(p.manifestKey)
}
