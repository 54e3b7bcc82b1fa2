package s3

import (
	"context"
	"errors"
	"hash/crc32"
	"time"
)

// probe gives try an upload of its own to key, and aborts that afterwards. A probe's parts must stay
// out of real uploads, since Ceph completes an upload only from a list of all the parts that it was sent.
func (b *Bucket) probe(ctx context.Context, key string, try func(Upload) error) error {
	u, err := b.Begin(ctx, key)
	if err != nil {
		return err
	}
	err = try(u)
	_ = b.Abort(ctx, u) // it is then left like any upload of a run that was killed
	return err
}

// ChecksTrailers reports whether the store takes a sound part with a trailer, and refuses a damaged one.
// The first call finds out, and makes no object at key. Any other answer, or a slow one, means no: MD5 only costs time.
func (b *Bucket) ChecksTrailers(ctx context.Context, key string) bool {
	if !b.probing.Swap(true) {
		_ = b.probe(ctx, key, func(u Upload) error {
			b.checksTrailers = b.refusesOnlyDamage(ctx, u)
			return nil
		})
		close(b.probed)
	}
	<-b.probed
	return b.checksTrailers
}

func (b *Bucket) refusesOnlyDamage(ctx context.Context, u Upload) bool {
	const probeBytes, probeTime = 64 << 10, 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, probeTime)
	defer cancel()
	content := make([]byte, probeBytes)
	sum := crc32.Checksum(content, castagnoli)
	signature, err := b.Signer(u)(ctx, Digest{Number: MaxParts, Bytes: probeBytes})
	if err != nil {
		return false
	}
	if _, err := b.link.put(ctx, signature, content, sum); err != nil {
		return false
	}
	content[probeBytes/2] ^= 1
	_, err = b.link.put(ctx, signature, content, sum)
	r, answered := errors.AsType[*refusal](err)
	return answered && r.isDamage()
}

// ProbeSuffix follows the key that WantsAllParts is given, in the key of its upload.
// It is fixed, so that a later run finds that upload also on a store that lists only by whole keys.
const ProbeSuffix = ".sluice-probe"

// WantsAllParts reports whether the store refuses to complete an upload from only some of its parts, as Ceph does.
//
// It lists two tiny parts of three. Ceph counts them first, and other stores find them too small, so neither makes an object.
func (b *Bucket) WantsAllParts(ctx context.Context, key string) (wants bool, err error) {
	err = b.probe(ctx, key+ProbeSuffix, func(u Upload) error {
		parts := NewWriter(ctx, b.link, b.Signer(u), NewBuffers(3, 1), 1)
		defer parts.Discard()
		if _, err := parts.Write(make([]byte, 3)); err != nil {
			return err
		}
		sent, err := parts.Finish()
		if err != nil {
			return err
		}
		u.Parts = sent[:2]
		switch err := b.Complete(ctx, u); {
		case err == nil: // this store takes parts of any size
			return b.Delete(ctx, u.Key)
		case errors.Is(err, ErrUploadLost):
			wants = !hasCode(err, tooSmall)
			return nil
		default:
			return err
		}
	})
	return wants, err
}
