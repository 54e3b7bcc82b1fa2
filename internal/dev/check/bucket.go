package check

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// A bucket is a place in an object store.
type bucket struct {
	client       *s3.Client
	store        *url.URL
	endpoint     string // by which the product reaches the store
	name, prefix string
}

func newBucket(address string, client *http.Client) (*bucket, error) {
	u, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	b := &bucket{store: &url.URL{Scheme: u.Scheme, Host: u.Host}}
	b.endpoint = b.store.String()
	b.name, b.prefix, _ = strings.Cut(strings.TrimPrefix(u.Path, "/"), "/")
	keys := aws.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}
	if u.Host == "" || b.name == "" || !keys.HasKeys() {
		return nil, errors.New("a bucket needs a URL with its name in the path, $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY")
	}
	b.client = s3.New(s3.Options{
		BaseEndpoint: new(b.store.String()), UsePathStyle: true, Region: "us-east-1", HTTPClient: client,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return keys, nil }),
	})
	return b, nil
}

// environment points a command at the store, and at nothing else.
func (b *bucket) environment() []string {
	return []string{"AWS_ENDPOINT_URL=" + b.endpoint, "AWS_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true"}
}

func (b *bucket) url(folder string) string { return "s3://" + path.Join(b.name, b.prefix, folder) }

func (b *bucket) key(folder, name string) *string {
	return new(path.Join(b.prefix, folder) + "/" + name)
}

// list returns the names of the objects below a folder, in order.
func (b *bucket) list(ctx context.Context, folder string) (names []string, _ error) {
	prefix := b.key(folder, "")
	for pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: prefix}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, object := range page.Contents {
			names = append(names, strings.TrimPrefix(*object.Key, *prefix))
		}
	}
	return names, nil
}

// read returns nil if there is no such object.
func (b *bucket) read(ctx context.Context, folder, name string) ([]byte, error) {
	response, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.key(folder, name)})
	if _, absent := errors.AsType[*types.NoSuchKey](err); absent {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// take returns the objects below a folder by their names in it, and deletes them.
func (b *bucket) take(ctx context.Context, folder string) (map[string][]byte, error) {
	names, err := b.list(ctx, folder)
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{}
	for _, name := range names {
		if files[name], err = b.read(ctx, folder, name); err != nil {
			return nil, err
		}
		if _, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.key(folder, name)}); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// takeFolder is take for a folder on this machine.
func takeFolder(dir string) (map[string][]byte, error) {
	files := map[string][]byte{}
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if files[entry.Name()], err = os.ReadFile(path.Join(dir, entry.Name())); err != nil {
			return nil, err
		}
	}
	return files, errors.Join(os.RemoveAll(dir), os.RemoveAll(dir+".partial"))
}
