package s3

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// SignRead returns a URL from which anybody may read an object for some minutes. It must never reach a log or an error.
func (b *Bucket) SignRead(ctx context.Context, key string) (string, error) {
	to, err := b.locate(ctx, key)
	if err != nil {
		return "", err
	}
	keys, err := b.keys.Retrieve(ctx)
	if err != nil {
		return "", credentialsError(err)
	}
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, to.address+"?X-Amz-Expires=900", nil)
	if err != nil {
		return "", err
	}
	signed, _, err := b.signer.PresignHTTP(ctx, keys, r, "UNSIGNED-PAYLOAD", to.service, to.region, b.storeTime(time.Now()))
	return signed, err
}

// ReadSigned is Bucket.ReadAt for a reader without credentials. Before each try, signed gives a URL from SignRead.
func (l Link) ReadSigned(ctx context.Context, signed func() (string, error), p []byte, offset int64) error {
	return l.retry(ctx, patience{usual: l.Patience}, func(link Link) error {
		address, err := signed()
		if err != nil {
			return err
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
		if err != nil {
			return fault.New(fault.BadRequest, "an object's URL is malformed")
		}
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(p))-1))
		if err = link.readRange(request, p, offset); errors.Is(err, fs.ErrNotExist) {
			return fault.New(fault.BadRequest, "the store has no such object").Because(fault.ObjectLost)
		}
		return err
	})
}
