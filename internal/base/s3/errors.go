package s3

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
)

// ErrChanged means that an object is not as a request's condition says.
var ErrChanged = errors.New("the object has changed")

// errNoUpload means that an upload was completed or aborted.
var errNoUpload = errors.New("the upload is gone")

// refusal returns the error that an answer of the store stands for. It is fault.Unavailable if another try may help.
func refusal(status int, code, message string) error {
	described := func(c fault.Code) error {
		return fault.New(c, "the store answers %d %.100s: %.300s", status, code, message)
	}
	switch {
	case code == "NoSuchUpload":
		return fmt.Errorf("%w: %w", errNoUpload, described(fault.BadRequest))
	case code == "NoSuchKey" || code == "NotFound":
		return fs.ErrNotExist
	case status == http.StatusPreconditionFailed:
		return ErrChanged
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		return described(fault.Unauthorized)
	case status/100 == 3:
		return fault.New(fault.BadRequest, "the store answers %d, and redirects are not followed; "+
			"check AWS_REGION and AWS_ENDPOINT_URL", status)
	case status == http.StatusNotImplemented:
		return described(fault.BadRequest)
	case status/100 != 4, status == http.StatusRequestTimeout, status == http.StatusTooManyRequests,
		code == "BadDigest", code == "XAmzContentSHA256Mismatch", code == "IncompleteBody", // damage on the way
		code == "RequestTimeout", code == "ConditionalRequestConflict":
		return described(fault.Unavailable)
	}
	return described(fault.BadRequest)
}

// connectionError marks err as worth another try, unless it is a mistake of configuration.
func connectionError(err error) error {
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return fault.New(fault.Unauthorized, "%v; name the store's authority in AWS_CA_BUNDLE", err)
	}
	return fault.New(fault.Unavailable, "the store cannot be reached: %v", err)
}

// fromLibrary translates an error of the client library.
func fromLibrary(err error) error {
	if own, ok := errors.AsType[*fault.Error](err); ok {
		return own
	}
	response, answered := errors.AsType[*smithyhttp.ResponseError](err)
	api, explained := errors.AsType[smithy.APIError](err)
	switch {
	case err == nil:
		return nil
	case answered && explained:
		return refusal(response.HTTPStatusCode(), api.ErrorCode(), api.ErrorMessage())
	case answered:
		return refusal(response.HTTPStatusCode(), "", response.Err.Error())
	}
	return fault.New(fault.BadRequest, "%v", err)
}

// retry calls try until its error is not fault.Unavailable, or until it has failed for as long as patience.
func retry(ctx context.Context, patience time.Duration, try func() error) error {
	const firstPause, longestPause = 20 * time.Millisecond, time.Second
	var failing time.Time
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := try()
		if failing.IsZero() {
			failing = time.Now()
		}
		switch {
		case err != nil && ctx.Err() != nil:
			return context.Cause(ctx)
		case !fault.Is(err, fault.Unavailable):
			return err
		case time.Since(failing) >= patience:
			return fmt.Errorf("%w (gave up after %v)", err, time.Since(failing).Round(time.Second))
		}
		if !timing.Sleep(ctx, pause/2+rand.N(pause)) {
			return context.Cause(ctx)
		}
	}
}
