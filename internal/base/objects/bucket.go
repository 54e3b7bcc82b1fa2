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
	upload, err := b.bucket.Begin(ctx, b.at.Child(name))
	if err != nil {
		return err
	}
	parts := s3.NewWriter(ctx, b.bucket.Link(), b.bucket.Signer(upload), s3.NewBuffers(partsInFlight, s3.PartBytes), 1)
	defer parts.Discard()
	if err = fill(parts); err == nil {
		upload.Parts, err = parts.Finish()
	}
	if err == nil {
		err = b.bucket.Complete(ctx, upload)
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortWithin)
		defer cancel()
		_ = b.bucket.Abort(ctx, upload) // err says what went wrong
	}
	return err
}

func (b bucketFolder) Adopt(ctx context.Context, name string, from Folder, file string, size int64) (bool, error) {
	source, inStore := from.(bucketFolder)
	if !inStore || size > s3.MaxCopyBytes {
		return false, nil
	}
	return true, b.bucket.Copy(ctx, s3.Location{Bucket: source.at.Bucket, Key: source.at.Child(file)}, size, b.at.Child(name))
}

func (b bucketFolder) Size(ctx context.Context, name string) (int64, error) {
	object, err := b.bucket.Head(ctx, b.at.Child(name))
	return object.Size, err
}

func (b bucketFolder) Open(ctx context.Context, name string) (Reader, error) {
	return objectReader{ctx, b.bucket, b.at.Child(name)}, nil
}

func (b bucketFolder) List(ctx context.Context, dir string) ([]string, error) {
	names, err := b.bucket.List(ctx, b.at.Child(strings.TrimPrefix(dir+"/", "/")))
	for i := range names {
		names[i] = strings.TrimSuffix(names[i], "/")
	}
	return names, err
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
