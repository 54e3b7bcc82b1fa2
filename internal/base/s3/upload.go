package s3

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"kestrelgrid.example/sluice/internal/base/fault"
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

// Begin starts an upload.
func (b *Bucket) Begin(ctx context.Context, key string) (Upload, error) {
	u := Upload{Key: key, Token: rand.Text()}
	in := s3.CreateMultipartUploadInput{
		Bucket: &b.name, Key: &key, Metadata: map[string]string{tokenField: u.Token},
		ServerSideEncryption: b.encryption.kind, SSEKMSKeyId: b.encryption.key,
	}
	err := b.call(ctx, "beginning", key, func(link Link) error {
		out, err := b.client.CreateMultipartUpload(ctx, &in, b.via(link, resultBody))
		if err != nil {
			return err
		}
		if u.ID = aws.ToString(out.UploadId); u.ID == "" {
			return lacks("an upload's id")
		}
		return nil
	})
	return u, err
}

// slowestCompletion is how long a store may take to join the parts. Amazon's says several minutes.
const slowestCompletion = 10 * time.Minute

// Complete makes u's parts the object at its key. It may be repeated. It fails with ErrUploadLost
// only if the store says so, and the object there is not u's.
func (b *Bucket) Complete(ctx context.Context, u Upload) error {
	err := b.complete(ctx, u)
	if !hasCode(err, invalidPart) {
		return err
	}
	stored, err := b.Parts(ctx, u)
	if fault.Is(err, fault.Unavailable) {
		return err
	}
	if mended, lost := b.match(u, stored); lost == nil {
		u.Parts = mended
	}
	return b.complete(ctx, u)
}

func (b *Bucket) complete(ctx context.Context, u Upload) error {
	list := new(types.CompletedMultipartUpload)
	for _, part := range u.Parts {
		list.Parts = append(list.Parts, types.CompletedPart{PartNumber: &part.Number, ETag: &part.ETag})
	}
	in := s3.CompleteMultipartUploadInput{Bucket: &b.name, Key: &u.Key, UploadId: &u.ID, MultipartUpload: list}
	return b.callWith(ctx, patience{afterSilence: slowestCompletion}, "completing", u.Key, func(link Link) error {
		out, err := b.client.CompleteMultipartUpload(ctx, &in, b.via(link, resultBody))
		switch {
		case err == nil && aws.ToString(out.ETag) == "":
			err = lacks("an ETag")
		case errors.Is(fromLibrary(err), fs.ErrNotExist):
			err = lacks("its result")
		case !errors.Is(err, ErrUploadLost):
			return err
		}
		// An earlier try may have worked.
		switch object, unknown := b.head(ctx, link, u.Key); {
		case unknown != nil && !errors.Is(unknown, fs.ErrNotExist):
			return unknown
		case unknown == nil && object.Token == u.Token:
			return nil
		}
		return err
	})
}

// Parts returns the parts that the store has of u, in order. If u was completed or aborted,
// it fails with ErrUploadLost, or on SeaweedFS returns none.
func (b *Bucket) Parts(ctx context.Context, u Upload) (parts []Part, err error) {
	in := s3.ListPartsInput{Bucket: &b.name, Key: &u.Key, UploadId: &u.ID}
	err = b.eachPage(ctx, "listing the parts of", u.Key, func(link Link) (bool, error) {
		page, err := b.client.ListParts(ctx, &in, b.via(link, resultBody))
		if err != nil {
			return false, err
		}
		more, err := advance(page.IsTruncated, &in.PartNumberMarker, page.NextPartNumberMarker)
		if err != nil {
			return false, err
		}
		for _, p := range page.Parts {
			parts = append(parts, Part{aws.ToInt32(p.PartNumber), aws.ToString(p.ETag)})
		}
		return more, nil
	})
	return parts, err
}

// Check fails with ErrUploadLost unless u is open and the store has all of its parts.
// That includes an upload that was completed. It passes if the store lists no parts, or not for these credentials.
func (b *Bucket) Check(ctx context.Context, u Upload) (lost error) {
	for range refusalsToBelieve { // a listing has no checksum
		stored, err := b.Parts(ctx, u)
		if cannotList(err) {
			return nil
		} else if err != nil {
			return err
		}
		if _, lost = b.match(u, stored); lost == nil {
			break
		}
	}
	return lost
}

func cannotList(err error) bool {
	return hasStatus(err, http.StatusNotImplemented) || hasCode(err, accessDenied)
}

// match returns u's parts as the store lists them. That mends an ETag which was damaged
// in the answer to its part, where the sender had no MD5 to compare it with.
func (b *Bucket) match(u Upload, stored []Part) (parts []Part, err error) {
	byNumber := make(map[int32][]Part, len(stored))
	for _, part := range stored {
		byNumber[part.Number] = append(byNumber[part.Number], part) // a store may list each try
	}
	for _, part := range u.Parts {
		tries := byNumber[part.Number]
		i := slices.IndexFunc(tries, func(p Part) bool { return bare(part.ETag) == bare(p.ETag) || isDamaged(part.ETag, p.ETag) })
		if i < 0 {
			return nil, fmt.Errorf("%w: %w", ErrUploadLost,
				fault.New(fault.BadRequest, "the store lacks part %d of %v", part.Number, Location{b.name, u.Key}))
		}
		parts = append(parts, tries[i])
	}
	return parts, nil
}

// Abort frees an upload's parts, unless it has ended already.
func (b *Bucket) Abort(ctx context.Context, u Upload) error {
	err := b.call(ctx, "aborting", u.Key, func(link Link) error {
		in := s3.AbortMultipartUploadInput{Bucket: &b.name, Key: &u.Key, UploadId: &u.ID}
		out, err := b.client.AbortMultipartUpload(ctx, &in, b.via(link, noBody))
		if err != nil || isNoContent(out.ResultMetadata) {
			return err
		}
		left, err := b.client.ListParts(ctx,
			&s3.ListPartsInput{Bucket: &b.name, Key: &u.Key, UploadId: &u.ID}, b.via(link, resultBody))
		if err != nil || len(left.Parts) == 0 {
			return err
		}
		return lacks("its effect")
	})
	if errors.Is(err, ErrUploadLost) {
		return nil
	}
	return err
}

// Uploads returns the key and the id of each upload that has not ended, and whose key begins with prefix.
// MinIO lists only those whose whole key is prefix, so an upload that is missing here may still be open.
func (b *Bucket) Uploads(ctx context.Context, prefix string) (uploads []Upload, err error) {
	in := s3.ListMultipartUploadsInput{Bucket: &b.name, Prefix: &prefix}
	err = b.eachPage(ctx, "listing the uploads of", prefix, func(link Link) (bool, error) {
		page, err := b.client.ListMultipartUploads(ctx, &in, b.via(link, resultBody))
		if err != nil {
			return false, err
		}
		more, err := advance(page.IsTruncated, &in.UploadIdMarker, page.NextUploadIdMarker)
		if err != nil {
			return false, err
		}
		in.KeyMarker = page.NextKeyMarker
		for _, u := range page.Uploads {
			uploads = append(uploads, Upload{Key: aws.ToString(u.Key), ID: aws.ToString(u.UploadId)})
		}
		return more, nil
	})
	return uploads, err
}
