package objects

import (
	"context"
	"io"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
)

const (
	// partsInFlight is for each file that is being uploaded.
	partsInFlight = 3
	// abortWithin is how long a failed upload is worth waiting for. A lifecycle rule removes it otherwise.
	abortWithin = 5 * time.Second
)

type bucketFolder struct {
	bucket *s3.Bucket
	at     s3.Location
}

// InBucket returns the folder of the objects below a location, which must be in that bucket.
func InBucket(bucket *s3.Bucket, at s3.Location) Folder { return bucketFolder{bucket, at} }

func (b bucketFolder) String() string { return strings.TrimSuffix(b.at.String(), "/") }

func (b bucketFolder) Get(ctx context.Context, name string) ([]byte, string, error) {
	return b.bucket.Get(ctx, b.at.Child(name))
}

func (b bucketFolder) Put(ctx context.Context, name, tag string, content []byte) error {
	_, err := b.bucket.Replace(ctx, b.at.Child(name), tag, content)
	return err
}

func (b bucketFolder) Create(ctx context.Context, name string, fill func(io.Writer) error) error {
	return b.Replace(ctx, name, fill)
}

func (b bucketFolder) Replace(ctx context.Context, name string, fill func(io.Writer) error) error {
	return b.upload(ctx, name, func(u s3.Upload) ([]s3.Part, error) { return b.writeParts(ctx, u, 1, s3.PartBytes, fill) })
}

// Extend uploads two parts, of which the second is no larger than the first. Cloudflare R2 takes no others,
// since all its parts but the last must have one size, and the last no more.
func (b bucketFolder) Extend(ctx context.Context, name string, from Folder, file string, size int64, tail []byte) (bool, error) {
	source, inStore := from.(bucketFolder)
	if !inStore || size < max(s3.MinPartBytes, int64(len(tail))) || size > s3.MaxCopyBytes {
		return false, nil
	}
	err := b.upload(ctx, name, func(u s3.Upload) ([]s3.Part, error) {
		first, err := b.bucket.CopyPart(ctx, u, 1, s3.Location{Bucket: source.at.Bucket, Key: source.at.Child(file)}, size)
		if err != nil {
			return nil, err
		}
		rest, err := b.writeParts(ctx, u, 2, max(s3.PartBytes, len(tail)), func(w io.Writer) error {
			_, err := w.Write(tail)
			return err
		})
		return append([]s3.Part{first}, rest...), err
	})
	if s3.IsUnsupported(err) {
		return false, nil
	}
	return true, err
}

// upload makes an object of the parts that send stores.
func (b bucketFolder) upload(ctx context.Context, name string, send func(s3.Upload) ([]s3.Part, error)) error {
	upload, err := b.bucket.Begin(ctx, b.at.Child(name))
	if err != nil {
		return err
	}
	if upload.Parts, err = send(upload); err == nil {
		err = b.bucket.Complete(ctx, upload)
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortWithin)
		defer cancel()
		_ = b.bucket.Abort(ctx, upload) // err says what went wrong
	}
	return err
}

func (b bucketFolder) writeParts(ctx context.Context, u s3.Upload, first int32, partBytes int, fill func(io.Writer) error) ([]s3.Part, error) {
	parts := s3.NewWriter(ctx, b.bucket.Link(), b.bucket.Signer(u), s3.NewBuffers(partsInFlight, partBytes), first)
	defer parts.Discard()
	if err := fill(parts); err != nil {
		return nil, err
	}
	return parts.Finish()
}

func (b bucketFolder) Size(ctx context.Context, name string) (int64, error) {
	object, err := b.bucket.Head(ctx, b.at.Child(name))
	return object.Size, err
}

func (b bucketFolder) Open(ctx context.Context, name string) (Reader, error) {
	return objectReader{ctx, b.bucket, b.at.Child(name)}, nil
}

func (b bucketFolder) List(ctx context.Context, dir string) ([]string, error) {
	names, err := b.bucket.List(ctx, b.prefixOf(dir))
	for i := range names {
		names[i] = strings.TrimSuffix(names[i], "/")
	}
	return names, err
}

func (b bucketFolder) Sizes(ctx context.Context, dir string) (map[string]int64, error) {
	return b.bucket.Sizes(ctx, b.prefixOf(dir))
}

func (b bucketFolder) prefixOf(dir string) string {
	return b.at.Child(strings.TrimPrefix(dir+"/", "/"))
}

func (b bucketFolder) Remove(ctx context.Context, name string) error {
	return b.bucket.Delete(ctx, b.at.Child(name))
}

type objectReader struct {
	ctx    context.Context
	bucket *s3.Bucket
	key    string
}

func (r objectReader) ReadAt(p []byte, offset int64) (int, error) {
	if err := r.bucket.ReadAt(r.ctx, r.key, p, offset); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (objectReader) Close() error { return nil }
