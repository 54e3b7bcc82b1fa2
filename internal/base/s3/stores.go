package s3

import (
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// The stores whose limits would show only at the end of an export, or in an error that misleads.
const (
	googleDomain          = "storage.googleapis.com"
	r2Domain              = "r2.cloudflarestorage.com"
	directoryBucketSuffix = "--x-s3"
)

// CheckWritable refuses a store that is known not to take an export. It sends nothing.
func (b *Bucket) CheckWritable() error {
	switch {
	case b.isAt(googleDomain):
		return fault.New(fault.BadRequest, "Google Cloud Storage cannot take an export, since it has "+
			"no If-Match on writes; export to a disk, and copy the files")
	case strings.HasSuffix(b.name, directoryBucketSuffix):
		return fault.New(fault.BadRequest, "%s is a directory bucket (S3 Express), which cannot take an export, "+
			"since it checks no Content-MD5 on a part; use a general purpose bucket", b.name)
	}
	return nil
}

// isAt reports whether the endpoint's host is domain, or lies in it.
func (b *Bucket) isAt(domain string) bool {
	endpoint, err := url.Parse(aws.ToString(b.client.Options().BaseEndpoint))
	return err == nil && strings.HasSuffix("."+strings.ToLower(endpoint.Hostname()), "."+domain)
}
