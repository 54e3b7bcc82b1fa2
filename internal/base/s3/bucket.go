package s3

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"

	"kestrelgrid.example/sluice/internal/base/fault"
)

const (
	// DefaultPatience outlasts the restart of a gateway.
	DefaultPatience = 30 * time.Second
	// firstContact replaces the patience until the store has answered,
	// since a wrong address is then the likelier cause.
	firstContact = 5 * time.Second
	// maxGetBytes bounds an object that is read whole.
	maxGetBytes = 256 << 20
)

// A Bucket is a client of one bucket, and is safe for concurrent use.
// Its methods try again by themselves, so each may have taken effect although it fails.
type Bucket struct {
	name     string
	link     Link
	client   *s3.Client
	answered atomic.Bool
}

// Open takes the endpoint, the region and the credentials from where AWS's tools do.
// It sends nothing to the store yet. What link leaves out is the default.
func Open(ctx context.Context, name string, link Link) (*Bucket, error) {
	settings, err := config.LoadDefaultConfig(ctx, config.WithDefaultRegion("us-east-1"),
		config.WithHTTPClient(awshttp.NewBuildableClient()), config.WithLogger(logging.Nop{}))
	if err != nil {
		return nil, fault.New(fault.BadRequest, "the settings for S3: %v", err)
	}
	if _, err := settings.Credentials.Retrieve(ctx); err != nil {
		return nil, fault.New(fault.Unauthorized,
			"there are no credentials for S3; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY (%v)", err)
	}
	if link.Transport == nil {
		transport := settings.HTTPClient.(*awshttp.BuildableClient).GetTransport()
		transport.MaxIdleConnsPerHost, transport.DisableCompression = transport.MaxIdleConns, true
		link.Transport = transport
	}
	link.Patience = cmp.Or(link.Patience, DefaultPatience)
	client := s3.NewFromConfig(settings, func(o *s3.Options) {
		o.HTTPClient, o.UsePathStyle = link, o.BaseEndpoint != nil
		// Parts are sent without the library, so the one policy for both is in retry.
		o.Retryer, o.RetryMaxAttempts = aws.NopRetryer{}, 0
		// Every store checks Content-MD5, and many do not know the newer checksums.
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	})
	return &Bucket{name: name, link: link, client: client}, nil
}

// Link returns the way by which b reaches the store.
func (b *Bucket) Link() Link { return b.link }

// call runs one request of the library, which does something to key, until it succeeds or fails for good.
func (b *Bucket) call(ctx context.Context, doing, key string, request func() error) error {
	patience := b.link.Patience
	if !b.answered.Load() {
		patience = min(patience, firstContact)
	}
	err := retry(ctx, patience, func() error { return fromLibrary(request()) })
	if !fault.Is(err, fault.Unavailable) {
		b.answered.Store(true)
	}
	if err != nil {
		return fmt.Errorf("%s %v: %w", doing, Location{b.name, key}, err)
	}
	return nil
}

// An Object describes what a key holds.
type Object struct {
	Key  string
	Size int64
	// ETag changes with the content.
	ETag string
}

// Head describes an object, or fails with fs.ErrNotExist.
func (b *Bucket) Head(ctx context.Context, key string) (Object, error) {
	out, err := b.head(ctx, key)
	if err != nil {
		return Object{}, err
	}
	return Object{key, aws.ToInt64(out.ContentLength), aws.ToString(out.ETag)}, nil
}

func (b *Bucket) head(ctx context.Context, key string) (out *s3.HeadObjectOutput, err error) {
	err = b.call(ctx, "looking for", key, func() (err error) {
		out, err = b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: &key})
		return err
	})
	return out, err
}

// Get returns a small object and its ETag. If there is none, both are empty.
func (b *Bucket) Get(ctx context.Context, key string) (content []byte, etag string, err error) {
	err = b.call(ctx, "reading", key, func() error {
		out, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: &key})
		if err != nil {
			return err
		}
		defer out.Body.Close()
		etag = aws.ToString(out.ETag)
		content, err = io.ReadAll(http.MaxBytesReader(nil, out.Body, maxGetBytes))
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, "", nil
	}
	return content, etag, err
}

// Replace writes an object of JSON if the key has the given ETag, or has no object if that is empty.
// It returns the new ETag, or ErrChanged. That is also the answer if an earlier try has succeeded.
func (b *Bucket) Replace(ctx context.Context, key, etag string, content []byte) (string, error) {
	in := s3.PutObjectInput{
		Bucket: &b.name, Key: &key, ContentType: new("application/json"), ContentMD5: new(digest(content)),
		IfMatch: &etag,
	}
	if etag == "" {
		in.IfMatch, in.IfNoneMatch = nil, new("*")
	}
	var out *s3.PutObjectOutput
	err := b.call(ctx, "writing", key, func() (err error) {
		in.Body = bytes.NewReader(content)
		out, err = b.client.PutObject(ctx, &in)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return "", ErrChanged
	} else if err != nil {
		return "", err
	}
	return aws.ToString(out.ETag), nil
}

// Delete removes an object, if there is one. With an ETag, it fails with ErrChanged if the object has another.
func (b *Bucket) Delete(ctx context.Context, key, etag string) error {
	in := s3.DeleteObjectInput{Bucket: &b.name, Key: &key}
	if etag != "" {
		in.IfMatch = &etag
	}
	err := b.call(ctx, "deleting", key, func() error {
		_, err := b.client.DeleteObject(ctx, &in)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// List returns the names in the folder whose keys begin with prefix. Those of further folders end with a slash.
func (b *Bucket) List(ctx context.Context, prefix string) (names []string, err error) {
	in := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &prefix, Delimiter: new("/")}
	add := func(key *string) {
		if name := strings.TrimPrefix(aws.ToString(key), prefix); name != "" { // or it marks the folder itself
			names = append(names, name)
		}
	}
	for pages := s3.NewListObjectsV2Paginator(b.client, in); pages.HasMorePages(); {
		var page *s3.ListObjectsV2Output
		err := b.call(ctx, "listing", prefix, func() (err error) {
			page, err = pages.NextPage(ctx)
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, object := range page.Contents {
			add(object.Key)
		}
		for _, folder := range page.CommonPrefixes {
			add(folder.Prefix)
		}
	}
	return names, nil
}
