package s3

import (
	"cmp"
	"os"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// An encryption is what each new object asks of the store, since a bucket's policy may demand that.
// The zero value leaves it to the bucket's default. Parts inherit it from their upload.
type encryption struct {
	kind types.ServerSideEncryption
	key  *string
}

// encryptionFromEnvironment reads the settings that AWS's tools have only as the flags --sse and --sse-kms-key-id.
func encryptionFromEnvironment() (encryption, error) {
	e := encryption{kind: types.ServerSideEncryption(os.Getenv("SLUICE_S3_SSE"))}
	if key := os.Getenv("SLUICE_S3_SSE_KMS_KEY_ID"); key != "" {
		e.kind, e.key = cmp.Or(e.kind, types.ServerSideEncryptionAwsKms), &key
	}
	switch {
	case e.kind != "" && !slices.Contains(e.kind.Values(), e.kind):
		return e, fault.New(fault.BadRequest, "SLUICE_S3_SSE is %q, but must be one of %v", e.kind, e.kind.Values())
	case e.kind == types.ServerSideEncryptionAes256 && e.key != nil:
		return e, fault.New(fault.BadRequest, "SLUICE_S3_SSE_KMS_KEY_ID needs SLUICE_S3_SSE=aws:kms")
	}
	return e, nil
}
