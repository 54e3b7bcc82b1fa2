package s3

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"net/http"
	"regexp"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"kestrelgrid.example/sluice/internal/base/fault"
)

var (
	// ErrChanged means that an object is not as a request's condition says.
	ErrChanged = errors.New("the object has changed")
	// ErrUnfit means that a store's conditional writes do not work.
	ErrUnfit = errors.New("it cannot take an export")
	// ErrUploadLost means that an upload can never be completed. No other error says that.
	ErrUploadLost = errors.New("the upload is lost")
)

// A refusal is an error that the store has answered with. It wraps a *fault.Error.
type refusal struct {
	status  int
	code    string
	message string
}

// secrets matches the values of a signature's parameters, and anything as long as a signature or a token.
// Stores quote a request in their messages, and a part's signature lets anybody send that part.
var secrets = regexp.MustCompile(
	`(?i)(signature|credential|security-token)(=|%3D)[^&\s,]+|[0-9a-f]{64,}|[0-9a-z+/=%]{100,}`)

func (r *refusal) Error() string { return r.Unwrap().Error() }

func (r *refusal) Unwrap() error {
	if r.status/100 == 3 {
		return fault.New(fault.BadRequest, "the store answers %d, and redirects are not followed; "+
			"check AWS_REGION and AWS_ENDPOINT_URL", r.status)
	}
	return fault.New(r.kind(), "the store answers %d %.100s: %.300s", r.status, redact(r.code), redact(r.message)).Because(r.reason())
}

func redact(text string) string { return secrets.ReplaceAllString(text, "[redacted]") }

// kind is fault.Unavailable if the cause may pass. The code counts first, since any error can come inside a 200.
func (r *refusal) kind() fault.Code {
	switch r.code {
	case "IncompleteBody", "RequestTimeout", "ConditionalRequestConflict", "OperationAborted":
		return fault.Unavailable
	case accessDenied:
		return fault.Unauthorized
	}
	switch {
	case r.Is(ErrUploadLost), r.status == http.StatusNotImplemented:
		return fault.BadRequest
	case r.isThrottling(), r.isDamage(), r.status/100 != 4, r.status == http.StatusRequestTimeout:
		return fault.Unavailable
	case r.isExpiry(), r.status == http.StatusUnauthorized, r.status == http.StatusForbidden:
		return fault.Unauthorized
	}
	return fault.BadRequest
}

// isDamage reports whether the request's body did not match its checksum. Each store has its own word for that.
func (r *refusal) isDamage() bool {
	return r.code == "BadDigest" || r.code == "InvalidDigest" ||
		r.code == "XAmzContentSHA256Mismatch" || r.code == "XAmzContentChecksumMismatch"
}

// isExpiry reports whether new credentials may help.
func (r *refusal) isExpiry() bool {
	return r.code == "ExpiredToken" || r.code == "TokenRefreshRequired" || r.code == "InvalidToken"
}

func (r *refusal) Is(target error) bool {
	return target == ErrUploadLost &&
		(r.code == noUpload || r.code == invalidPart || r.code == "InvalidPartOrder" || r.code == tooSmall)
}

const (
	// noUpload is the code for an upload that was completed or aborted.
	noUpload     = "NoSuchUpload"
	invalidPart  = "InvalidPart"
	tooSmall     = "EntityTooSmall"
	accessDenied = "AccessDenied"
)

// refused returns the error that an answer of the store stands for.
func refused(status int, code, message string) error {
	switch {
	case code == "NoSuchKey":
		return fs.ErrNotExist
	case code == "PreconditionFailed" || status == http.StatusPreconditionFailed:
		return ErrChanged
	}
	return &refusal{status, code, message}
}

// IsRefusal reports whether err is a store's answer.
func IsRefusal(err error) bool {
	_, ok := errors.AsType[*refusal](err)
	return ok
}

// IsUnsupported reports whether err says that the store lacks an operation.
func IsUnsupported(err error) bool { return hasStatus(err, http.StatusNotImplemented) }

// hasStatus reports whether err is a refusal with that status.
func hasStatus(err error, status int) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && r.status == status
}

// hasCode reports whether err is a refusal with that code.
func hasCode(err error, code string) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && r.code == code
}

// lacks is the error of an answer that claims success without showing it. Gateways make those
// when they lose the store in the middle of a request.
func lacks(what string) error {
	return fault.New(fault.Unavailable, "the store's answer lacks %s", what)
}

// connectionError marks err as worth another try, unless it is a mistake of configuration.
func connectionError(err error) error {
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return fault.New(fault.Unauthorized, "%v; name the store's authority in AWS_CA_BUNDLE", err)
	}
	return fault.New(fault.Unavailable, "the store cannot be reached: %s", redact(err.Error()))
}

// credentialsError translates a failure to renew the credentials, as if the library had met it within a request.
func credentialsError(err error) error {
	return fromLibrary(&smithy.OperationError{ServiceID: "S3", OperationName: "UploadPart", Err: err})
}

// fromLibrary takes the client library's wrappers off an error, or translates it.
func fromLibrary(err error) error {
	if _, wrapped := errors.AsType[*smithy.OperationError](err); !wrapped {
		return err
	}
	if r, ok := errors.AsType[*refusal](err); ok {
		return r
	}
	if s, ok := errors.AsType[silence](err); ok {
		return s
	}
	if own, ok := errors.AsType[*fault.Error](err); ok {
		return own
	}
	response, answered := errors.AsType[*smithyhttp.ResponseError](err)
	switch api, explained := errors.AsType[smithy.APIError](err); {
	case errors.Is(err, ErrChanged):
		return ErrChanged
	case answered && errors.Is(err, fs.ErrNotExist):
		return fs.ErrNotExist
	case answered && explained: // by the service that issues the credentials
		return &refusal{response.HTTPStatusCode(), api.ErrorCode(), api.ErrorMessage()}
	case answered:
		return &refusal{response.HTTPStatusCode(), "", response.Err.Error()}
	}
	return fault.New(fault.BadRequest, "%v", err)
}
