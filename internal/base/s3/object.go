package s3

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// maxGetBytes bounds an object that is read whole.
const maxGetBytes = 256 << 20

// An Object describes what a key holds.
type Object struct {
	Key  string
	Size int64
	// ETag changes with the content.
	ETag string
	// Token identifies the Upload that made the object, if an Upload did.
	Token string
}

// Head describes an object, or fails with fs.ErrNotExist.
func (b *Bucket) Head(ctx context.Context, key string) (object Object, err error) {
	err = b.call(ctx, "looking for", key, func(link Link) (err error) {
		object, err = b.head(ctx, link, key)
		return err
	})
	return object, err
}

func (b *Bucket) head(ctx context.Context, link Link, key string) (Object, error) {
	out, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: &key}, b.via(link, noBody))
	switch err = fromLibrary(err); {
	case hasStatus(err, http.StatusBadRequest) || hasStatus(err, http.StatusForbidden):
		// An answer to HEAD has no body, so only a GET learns the cause.
		in := s3.GetObjectInput{Bucket: &b.name, Key: &key, Range: new("bytes=0-0")}
		_, cause := b.client.GetObject(ctx, &in, b.via(link, noBody))
		if r, ok := errors.AsType[*refusal](cause); ok && r.status != http.StatusRequestedRangeNotSatisfiable {
			return Object{}, r
		}
		return Object{}, err
	case err != nil:
		return Object{}, err
	case out.ETag == nil && out.LastModified == nil: // a folder may have only the latter
		return Object{}, lacks("an ETag")
	}
	return Object{key, aws.ToInt64(out.ContentLength), aws.ToString(out.ETag), out.Metadata[tokenField]}, nil
}

// Get returns a small object and its ETag. If there is none, both are empty.
func (b *Bucket) Get(ctx context.Context, key string) (content []byte, etag string, err error) {
	return b.GetUpTo(ctx, key, maxGetBytes)
}

// GetUpTo is Get, but fails with the reason fault.TooLarge for an object of more than maxBytes.
func (b *Bucket) GetUpTo(ctx context.Context, key string, maxBytes int64) (content []byte, etag string, err error) {
	err = b.callWith(ctx, patience{throttle: b.reads}, "reading", key, func(link Link) (err error) {
		if content, etag, err = b.get(ctx, link, key, maxBytes); err != nil || isMD5(etag, md5.Sum(content)) {
			return err
		}
		// The ETag of an encrypted object is no checksum, so only a second copy shows that the first is sound.
		// A gateway may cut both at the same byte, which only the object's size shows.
		again, _, err := b.get(ctx, link, key, maxBytes)
		if err != nil {
			return err
		}
		object, err := b.head(ctx, link, key)
		if err == nil && (!bytes.Equal(again, content) || object.Size != int64(len(content))) {
			return lacks("the content that its ETag stands for")
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, "", nil
	}
	return content, etag, err
}

func (b *Bucket) get(ctx context.Context, link Link, key string, maxBytes int64) (content []byte, etag string, err error) {
	out, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: &key}, b.via(link, objectBody))
	if err != nil {
		return nil, "", err
	}
	defer out.Body.Close()
	if etag = aws.ToString(out.ETag); etag == "" {
		return nil, "", lacks("an ETag")
	}
	if aws.ToInt64(out.ContentLength) <= maxBytes { // an answer need not state it
		if content, err = io.ReadAll(io.LimitReader(out.Body, maxBytes+1)); int64(len(content)) <= maxBytes {
			return content, etag, err
		}
	}
	return nil, "", fault.New(fault.BadRequest, "it is larger than the %d KiB that its reader has memory for", maxBytes>>10).Because(fault.TooLarge)
}

// Replace writes an object of JSON if the key has the given ETag, or has no object if that is empty.
// It returns the new ETag, or ErrChanged. That is also the answer if an earlier try has succeeded.
func (b *Bucket) Replace(ctx context.Context, key, etag string, content []byte) (written string, err error) {
	sum := md5.Sum(content)
	err = b.ifMatch(ctx, key, etag, func(condition *string) error {
		in := s3.PutObjectInput{
			Bucket: &b.name, Key: &key, ContentType: new("application/json"), ContentMD5: new(contentMD5(sum)),
			IfMatch: condition, ServerSideEncryption: b.encryption.kind, SSEKMSKeyId: b.encryption.key,
		}
		if condition == nil {
			in.IfNoneMatch = new("*")
		}
		return b.call(ctx, "writing", key, func(link Link) error {
			in.Body = bytes.NewReader(content)
			out, err := b.client.PutObject(ctx, &in, b.via(link, noBody))
			if err != nil {
				return err
			}
			if written = aws.ToString(out.ETag); written == "" {
				return lacks("an ETag")
			}
			return nil
		})
	})
	if errors.Is(err, fs.ErrNotExist) {
		return "", ErrChanged
	}
	return written, err
}

// Delete removes an object, if there is one. It takes no condition, since many stores would ignore that.
func (b *Bucket) Delete(ctx context.Context, key string) error {
	err := b.call(ctx, "deleting", key, func(link Link) error {
		out, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: &key}, b.via(link, noBody))
		if err != nil || isNoContent(out.ResultMetadata) {
			return err
		}
		if _, err := b.head(ctx, link, key); err != nil {
			return err
		}
		return lacks("its effect")
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// isNoContent reports whether the answer has the status with which S3 confirms a DELETE.
func isNoContent(result middleware.Metadata) bool {
	response, ok := awsmiddleware.GetRawResponse(result).(*smithyhttp.Response)
	return ok && response.StatusCode == http.StatusNoContent
}

// ifMatch calls write with etag as the store wants it in If-Match, or with nil if it is empty.
// Ceph sends ETags in quotes, but finds a match only without them.
func (b *Bucket) ifMatch(ctx context.Context, key, etag string, write func(condition *string) error) error {
	switch {
	case etag == "":
		return write(nil)
	case b.bareETags.Load():
		return write(new(bare(etag)))
	}
	for _, form := range []string{etag, bare(etag)} {
		err := write(&form)
		if err == nil && form != etag {
			b.bareETags.Store(true)
		}
		if !errors.Is(err, ErrChanged) {
			return err
		}
		if now, unknown := b.Head(ctx, key); unknown != nil {
			return unknown
		} else if now.ETag != etag {
			return err
		}
	}
	return fmt.Errorf("%w, so %w; Ceph does that in a bucket with versioning or object lock, so use a bucket that has never had either",
		fault.New(fault.BadRequest, "the store of %v refuses an If-Match that holds, with quotes and without", Location{b.name, key}),
		ErrUnfit)
}

// List returns the names in the folder whose keys begin with prefix. Those of further folders end with a slash.
func (b *Bucket) List(ctx context.Context, prefix string) (names []string, _ error) {
	err := b.eachEntry(ctx, prefix, func(name string, _ int64) { names = append(names, name) })
	return names, err
}

// Sizes is List with the size of each entry.
func (b *Bucket) Sizes(ctx context.Context, prefix string) (map[string]int64, error) {
	sizes := make(map[string]int64)
	return sizes, b.eachEntry(ctx, prefix, func(name string, size int64) { sizes[name] = size })
}

func (b *Bucket) eachEntry(ctx context.Context, prefix string, visit func(name string, size int64)) error {
	add := func(key *string, size int64) {
		if name := strings.TrimPrefix(aws.ToString(key), prefix); name != "" { // or it marks the folder itself
			visit(name, size)
		}
	}
	in := s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &prefix, Delimiter: new("/")}
	return b.eachPage(ctx, "listing", prefix, func(link Link) (bool, error) {
		page, err := b.client.ListObjectsV2(ctx, &in, b.via(link, resultBody))
		if err != nil {
			return false, err
		}
		more, err := advance(page.IsTruncated, &in.ContinuationToken, page.NextContinuationToken)
		if err != nil {
			return false, err
		}
		for _, object := range page.Contents {
			add(object.Key, aws.ToInt64(object.Size))
		}
		for _, folder := range page.CommonPrefixes {
			add(folder.Prefix, 0)
		}
		return more, nil
	})
}

// eachPage calls read until it reports that no page follows.
// The library's paginators would take a page that names no successor for the last, though it says that it is not.
func (b *Bucket) eachPage(ctx context.Context, doing, key string, read func(Link) (more bool, err error)) (err error) {
	for more := true; more && err == nil; {
		err = b.call(ctx, doing, key, func(link Link) (err error) {
			more, err = read(link)
			return err
		})
	}
	return err
}

// advance moves a listing's marker to next, and reports whether a page follows.
func advance(truncated *bool, marker **string, next *string) (more bool, err error) {
	if !aws.ToBool(truncated) {
		return false, nil
	}
	if aws.ToString(next) == "" || aws.ToString(next) == aws.ToString(*marker) {
		return false, lacks("the place of the next page")
	}
	*marker = next
	return true, nil
}
