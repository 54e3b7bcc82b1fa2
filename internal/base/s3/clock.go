package s3

import (
	"context"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// A store refuses a signature whose time is 15 minutes off its own, so requests are signed by the store's clock.
// The library can do that too, but not for presigned parts.

// readClock notes the time of an answer. A difference below a minute may be the answer's delay, and harms nothing.
func (b *Bucket) readClock(answer http.Header) {
	if date, err := http.ParseTime(answer.Get("Date")); err == nil {
		b.clockOffset.Store(int64(time.Until(date).Truncate(time.Minute)))
	}
}

func (b *Bucket) storeTime(own time.Time) time.Time {
	return own.Add(time.Duration(b.clockOffset.Load()))
}

type storeTimeSigner struct{ bucket *Bucket }

func (s storeTimeSigner) SignHTTP(ctx context.Context, keys aws.Credentials, r *http.Request,
	payloadHash, service, region string, now time.Time, options ...func(*v4.SignerOptions),
) error {
	return s.bucket.signer.SignHTTP(ctx, keys, r, payloadHash, service, region, s.bucket.storeTime(now), options...)
}
