package s3

import (
	"context"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// MaxCopyBytes is the largest object that a store copies in one request.
const MaxCopyBytes = 5 << 30

// Copy has the store copy an object of that size to key. It believes the new object, and not the answer.
func (b *Bucket) Copy(ctx context.Context, from Location, size int64, key string) error {
	in := s3.CopyObjectInput{
		Bucket: &b.name, Key: &key, CopySource: new(escapeSource(from)),
		ServerSideEncryption: b.encryption.kind, SSEKMSKeyId: b.encryption.key,
	}
	return b.callWith(ctx, patience{afterSilence: slowestCompletion}, "copying to", key, func(link Link) error {
		if _, err := b.client.CopyObject(ctx, &in, b.via(link, resultBody)); err != nil {
			return err
		}
		object, err := b.head(ctx, link, key)
		if err == nil && object.Size != size {
			return lacks("its effect")
		}
		return err
	})
}

// escapeSource leaves neither a space nor a plus, which stores read differently.
func escapeSource(l Location) string {
	return strings.NewReplacer("+", "%20", "%2F", "/").Replace(url.QueryEscape(l.Bucket + "/" + l.Key))
}
