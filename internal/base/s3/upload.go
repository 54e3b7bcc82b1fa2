package s3

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// tokenField is the metadata by which an object shows which upload made it.
const tokenField = "sluice-upload"

// An Upload is a multipart upload. No reader sees any of it until it is completed.
type Upload struct {
	Key   string `json:"key"`
	ID    string `json:"id"`
	Token string `json:"token"`
	Parts []Part `json:"parts"`
}

// A Part is one that the store has accepted.
type Part struct {
	Number int32  `json:"n"`
	ETag   string `json:"etag"`
}

// A Digest describes the bytes of a part that is yet to be sent.
type Digest struct {
	Number int32  `json:"number"`
	Bytes  int64  `json:"bytes"`
	MD5    string `json:"md5"`
}

// Begin starts an upload.
func (b *Bucket) Begin(ctx context.Context, key string) (Upload, error) {
	u := Upload{Key: key, Token: rand.Text()}
	err := b.call(ctx, "beginning", key, func() error {
		out, err := b.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
			Bucket: &b.name, Key: &key, Metadata: map[string]string{tokenField: u.Token},
		})
		if err == nil {
			u.ID = aws.ToString(out.UploadId)
		}
		return err
	})
	return u, err
}

// Signer returns the Signer of u's parts.
func (b *Bucket) Signer(u Upload) Signer {
	return func(ctx context.Context, part Digest) (string, error) {
		signed, err := s3.NewPresignClient(b.client).PresignUploadPart(ctx, &s3.UploadPartInput{
			Bucket: &b.name, Key: &u.Key, UploadId: &u.ID,
			PartNumber: &part.Number, ContentLength: &part.Bytes, ContentMD5: &part.MD5,
		})
		if err != nil {
			return "", fromLibrary(err)
		}
		return signed.URL, nil
	}
}

// Address returns the URL at which key is written, without a signature.
func (b *Bucket) Address(ctx context.Context, key string) (string, error) {
	signed, err := b.Signer(Upload{Key: key, ID: "none"})(ctx, Digest{Number: 1})
	address, _, _ := strings.Cut(signed, "?")
	return address, err
}

// Complete makes u's parts the object at its key. It may be repeated.
func (b *Bucket) Complete(ctx context.Context, u Upload) error {
	list := new(types.CompletedMultipartUpload)
	for _, part := range u.Parts {
		list.Parts = append(list.Parts, types.CompletedPart{PartNumber: &part.Number, ETag: &part.ETag})
	}
	err := b.call(ctx, "completing", u.Key, func() error {
		_, err := b.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &b.name, Key: &u.Key, UploadId: &u.ID, MultipartUpload: list,
		})
		return err
	})
	if !errors.Is(err, errNoUpload) {
		return err
	}
	if completed, unknown := b.IsCompleted(ctx, u); completed || unknown != nil {
		return unknown
	}
	return err
}

// IsCompleted reports whether the object at u's key is the one that u made.
func (b *Bucket) IsCompleted(ctx context.Context, u Upload) (bool, error) {
	out, err := b.head(ctx, u.Key)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && out.Metadata[tokenField] == u.Token, err
}

// Abort frees an upload's parts, unless it has ended already.
func (b *Bucket) Abort(ctx context.Context, u Upload) error {
	err := b.call(ctx, "aborting", u.Key, func() error {
		_, err := b.client.AbortMultipartUpload(ctx,
			&s3.AbortMultipartUploadInput{Bucket: &b.name, Key: &u.Key, UploadId: &u.ID})
		return err
	})
	if errors.Is(err, errNoUpload) {
		return nil
	}
	return err
}

// Uploads returns the key and the id of each upload that has not ended, and whose key begins with prefix.
func (b *Bucket) Uploads(ctx context.Context, prefix string) (uploads []Upload, err error) {
	in := &s3.ListMultipartUploadsInput{Bucket: &b.name, Prefix: &prefix}
	for pages := s3.NewListMultipartUploadsPaginator(b.client, in); pages.HasMorePages(); {
		var page *s3.ListMultipartUploadsOutput
		err := b.call(ctx, "listing the uploads of", prefix, func() (err error) {
			page, err = pages.NextPage(ctx)
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, u := range page.Uploads {
			uploads = append(uploads, Upload{Key: aws.ToString(u.Key), ID: aws.ToString(u.UploadId)})
		}
	}
	return uploads, nil
}
