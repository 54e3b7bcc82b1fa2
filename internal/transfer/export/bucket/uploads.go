package bucket

import (
	"context"
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/parquet"
)

const guardPrefix = "incomplete-"

// uploadName matches what PartKey and newGuardKey name.
var uploadName = regexp.MustCompile(`^(part-\d{2,}(-\d{5,}){1,2}-|` + guardPrefix + `)[a-z2-7]{10}\.parquet$`)

// NewID returns an id for a run or a file.
func NewID() string { return strings.ToLower(rand.Text()[:10]) }

// PartKey names a file of a folder. No two runs share a name.
func (p *Place) PartKey(lane, number int) string {
	return p.KeyAfter(fmt.Sprintf("part-%04d", lane), number)
}

// KeyAfter is PartKey for a name that begins with stem.
func (p *Place) KeyAfter(stem string, number int) string {
	return p.config.At.Child(fmt.Sprintf("%s-%05d-%s%s", stem, number, p.config.Run, parquet.Extension))
}

// newGuardKey returns a key that is never used again. It sorts before the parts,
// so that a reader which looks only at the first file meets it too.
func (p *Place) newGuardKey() string {
	return p.config.At.Child(guardPrefix + NewID() + parquet.Extension)
}

// Begin starts an upload, which is aborted in the end unless it is published or saved as work.
func (p *Place) Begin(ctx context.Context, key string) (s3.Upload, error) {
	upload, err := p.config.Store.Begin(ctx, key)
	if err == nil {
		p.remember(upload)
	}
	return upload, err
}

// CheckUploads fails unless the store has all parts of the uploads. Only s3.ErrUploadLost is final.
func (p *Place) CheckUploads(ctx context.Context, uploads []s3.Upload) error {
	return forEach(ctx, uploads, p.config.Store.Check)
}

func (p *Place) remember(uploads ...s3.Upload) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.known = append(p.known, uploads...)
}

// listUploads returns uploads of any run to the place that have not ended. One that it lacks may well be there:
// MinIO lists only those whose whole key is the prefix.
func (p *Place) listUploads(ctx context.Context) ([]s3.Upload, error) {
	if p.config.Folder {
		return p.listBelow(ctx, p.config.At.Child(""), uploadName.MatchString)
	}
	isWhole := func(rest string) bool { return rest == "" }
	uploads, err := p.listBelow(ctx, p.config.At.Key, isWhole)
	if err != nil {
		return nil, err
	}
	probes, err := p.listBelow(ctx, p.config.At.Key+s3.ProbeSuffix, isWhole)
	return append(uploads, probes...), err
}

func (p *Place) listBelow(ctx context.Context, prefix string, isOurs func(rest string) bool) ([]s3.Upload, error) {
	uploads, err := p.config.Store.Uploads(ctx, prefix)
	return slices.DeleteFunc(uploads, func(u s3.Upload) bool { return !isOurs(strings.TrimPrefix(u.Key, prefix)) }), err
}

// unneeded returns the known and the listed uploads that may be open, and that the record does not name.
func (p *Place) unneeded(listed []s3.Upload) []s3.Upload {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := append(without(listed, p.known), p.known...)
	return without(all, slices.Concat(p.owner.record.uploads(), p.completed))
}

func (p *Place) abort(ctx context.Context, uploads []s3.Upload) error {
	if err := forEach(ctx, uploads, p.config.Store.Abort); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.known = without(p.known, uploads)
	return nil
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
	const atOnce = 256 // all files of a large night
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, item := range items {
		group.Go(func() error { return request(ctx, item) })
	}
	return group.Wait()
}
