package s3

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// MaxCopyBytes is the largest object that a store copies in one request.
const MaxCopyBytes = 5 << 30

// CopyPart has the store make a part of u from an object of that size. It fails if the object is shorter.
func (b *Bucket) CopyPart(ctx context.Context, u Upload, number int32, from Location, size int64) (Part, error) {
	part := Part{Number: number}
	in := s3.UploadPartCopyInput{
		Bucket: &b.name, Key: &u.Key, UploadId: &u.ID, PartNumber: &number,
		CopySource: new(escapeSource(from)), CopySourceRange: new(fmt.Sprint("bytes=0-", size-1)),
	}
	err := b.callWith(ctx, patience{afterSilence: slowestCompletion}, "copying to", u.Key, func(link Link) error {
		out, err := b.client.UploadPartCopy(ctx, &in, b.via(link, resultBody))
		if err != nil {
			return err
		}
		if out.CopyPartResult == nil || aws.ToString(out.CopyPartResult.ETag) == "" {
			return lacks("an ETag")
		}
		part.ETag = *out.CopyPartResult.ETag
		return nil
	})
	return part, err
}

// escapeSource leaves neither a space nor a plus, which stores read differently.
func escapeSource(l Location) string {
	return strings.NewReplacer("+", "%20", "%2F", "/").Replace(url.QueryEscape(l.Bucket + "/" + l.Key))
}
