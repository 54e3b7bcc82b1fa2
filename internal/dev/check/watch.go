package check

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// A look is what a reader finds in a folder while runs write to it.
type look struct {
	manifest []byte // nil if there is none
	names    []string
}

// watch looks at a folder of the bucket until stop is called.
func (p *exportFolder) watch(ctx context.Context, folder string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for last := (look{}); ctx.Err() == nil; lab.Sleep(ctx, 20*time.Millisecond) {
			var now look
			var listed, read error
			now.names, listed = p.bucket.list(ctx, folder)
			now.manifest, read = p.bucket.read(ctx, folder, manifestName)
			if errors.Join(listed, read) == nil {
				p.judgeLook(last, now)
				last = now
			}
		}
	})
	return func() { cancel(); watching.Wait() }
}

// judgeLook requires that a manifest stays, and that *.parquet is its files or includes a guard.
// A listing is no snapshot, so it counts only if the one before was the same, and so were the manifests around it.
func (p *exportFolder) judgeLook(last, now look) {
	if last.manifest == nil {
		return
	}
	var manifest wire.Manifest
	err := json.Unmarshal(now.manifest, &manifest)
	p.tally.Require(record.Readable, err == nil, "%s had a manifest, and at %v it has %q: %v", p.out, time.Now(), now.manifest, err)
	switch matched := parquetNames(now.names); {
	case err != nil || !bytes.Equal(last.manifest, now.manifest) || !slices.Equal(last.names, now.names):
	case slices.ContainsFunc(matched, isGuard):
		p.tally.Count("looks at a bucket that met a guard", 1)
	default:
		p.tally.Require(record.Readable, slices.Equal(matched, manifest.Names()),
			"%s at %v: *.parquet is %q, but the manifest names %q", p.out, time.Now(), matched, manifest.Names())
	}
}
