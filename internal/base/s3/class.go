package s3

import (
	"errors"
	"io/fs"
	"net/http"
	"strings"

	awsretry "github.com/aws/aws-sdk-go-v2/aws/retry"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// A Class says what a failed read means for its object, and for all others.
type Class int

const (
	// Unknown says nothing about the object. It is the class of an outage, and of nil.
	Unknown Class = iota
	// Lost means that the object is missing, cut short or damaged. Others may be sound.
	Lost
	// Unreadable means that the object may be sound, but cannot be read as it is, as when it must be thawed, or its key is disabled.
	// Others may be readable.
	Unreadable
	// Denied means that the reader lacks a right. Amazon also gives that for a missing object, if the reader may not list.
	Denied
	// Throttled means that the store works, and wants fewer requests.
	Throttled
)

// ClassOf returns the class of a read's error. Lost and Unreadable are a fault's Reason, so they survive a network,
// and can come from a folder or a checksum too.
func ClassOf(err error) Class {
	switch r, answered := errors.AsType[*refusal](err); {
	case errors.Is(err, fs.ErrNotExist), fault.ReasonOf(err) == fault.ObjectLost:
		return Lost
	case fault.ReasonOf(err) == fault.ObjectUnreadable, fault.ReasonOf(err) == fault.KeyUnusable:
		return Unreadable
	case answered && r.code == accessDenied:
		return Denied
	case answered && r.isThrottling():
		return Throttled
	}
	return Unknown
}

// reason is empty unless r concerns only its object.
func (r *refusal) reason() fault.Reason {
	switch {
	case r.status == http.StatusRequestedRangeNotSatisfiable:
		return fault.ObjectLost
	case r.code == "InvalidObjectState":
		return fault.ObjectUnreadable
	case r.isAboutKey():
		return fault.KeyUnusable
	}
	return ""
}

// isAboutKey reports whether the key service has refused an object's key. An object keeps the key that it was written with,
// so after a change of keys that concerns only some.
func (r *refusal) isAboutKey() bool {
	switch r.code {
	case "KMS.DisabledException", "KMS.KMSInvalidStateException", "KMS.NotFoundException", "KMS.AccessDeniedException", // Amazon
		"kms:KeyNotFound", "kms:NotAuthorized", "kms:InvalidCiphertextException": // MinIO
		return true
	case accessDenied: // only Amazon's message tells a key's policy from the bucket's
		return strings.Contains(r.message, "kms:Decrypt")
	}
	return false
}

// isThrottling takes any 503, which is how nginx's limit_req and limit_conn refuse, and MinIO with codes of its own.
// An outage gives that too. But a throttled read gets more patience only while other reads are served.
func (r *refusal) isThrottling() bool {
	_, is := awsretry.DefaultThrottleErrorCodes[strings.TrimPrefix(r.code, "KMS.")]
	return is || r.status == http.StatusTooManyRequests || r.status == http.StatusServiceUnavailable
}
