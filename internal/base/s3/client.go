package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"kestrelgrid.example/sluice/internal/base/fault"
)

const (
	// DefaultPatience outlasts the restart of a gateway.
	DefaultPatience = 30 * time.Second
	// firstContact replaces the patience until the store has answered,
	// since a wrong address is then the likelier cause.
	firstContact = 5 * time.Second
	// renewalMargin is how long before their end credentials are renewed. A part's signature ends with them.
	renewalMargin = 5 * time.Minute
)

// A Bucket is a client of one bucket, and is safe for concurrent use.
// Its methods try again by themselves, so each may have taken effect although it fails.
type Bucket struct {
	name       string
	link       Link
	client     *s3.Client
	keys       aws.CredentialsProvider
	signer     *v4.Signer
	encryption encryption
	root       func() (target, error)
	reads      *throttle

	probing        atomic.Bool
	probed         chan struct{} // closed once checksTrailers is known
	checksTrailers bool

	answered atomic.Bool
	// bareETags says that the store wants If-Match without quotes.
	bareETags atomic.Bool
	// clockOffset is the store's time less this machine's, as a time.Duration.
	clockOffset atomic.Int64
}

// Open takes the endpoint, the region and the credentials from where AWS's tools do.
// It sends nothing to the store yet. What link leaves out is the default.
func Open(ctx context.Context, name string, link Link) (*Bucket, error) {
	settings, err := config.LoadDefaultConfig(ctx, config.WithDefaultRegion("us-east-1"),
		config.WithHTTPClient(awshttp.NewBuildableClient()), config.WithLogger(logging.Nop{}),
		config.WithCredentialsCacheOptions(func(o *aws.CredentialsCacheOptions) { o.ExpiryWindow = renewalMargin }))
	if err != nil {
		return nil, fault.New(fault.BadRequest, "the settings for S3: %v", err)
	}
	first, err := settings.Credentials.Retrieve(ctx)
	if err == nil {
		settings.Credentials, err = followFile(settings.Credentials, first)
	}
	if err != nil {
		return nil, fault.New(fault.Unauthorized,
			"there are no credentials for S3; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY (%v)", err)
	}
	if link.Transport == nil {
		transport := settings.HTTPClient.(*awshttp.BuildableClient).GetTransport()
		if link.Connections > 0 {
			transport.MaxIdleConns, transport.MaxConnsPerHost = link.Connections, link.Connections
		}
		transport.MaxIdleConnsPerHost, transport.DisableCompression = transport.MaxIdleConns, true
		link.Transport = transport
	}
	link.Patience = cmp.Or(link.Patience, DefaultPatience)
	b := &Bucket{name: name, link: link, keys: settings.Credentials, reads: newThrottle(), probed: make(chan struct{})}
	b.signer = v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }) // as S3 wants
	if b.encryption, err = encryptionFromEnvironment(); err != nil {
		return nil, err
	}
	b.client = s3.NewFromConfig(settings, b.via(link, resultBody), func(o *s3.Options) {
		o.UsePathStyle = o.BaseEndpoint != nil
		// Parts are sent without the library, so the one policy for both is in retry.
		o.Retryer, o.RetryMaxAttempts = aws.NopRetryer{}, 0
		o.DisableClockSkewCorrection, o.HTTPSignerV4 = true, storeTimeSigner{b}
		// Every store checks Content-MD5, and many do not know the newer checksums.
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		o.APIOptions = append(o.APIOptions, leaveEncodingUnsigned)
	})
	b.root = sync.OnceValues(b.locateRoot)
	b.link.equalPartsOnly = b.isAt(r2Domain)
	return b, nil
}

// leaveEncodingUnsigned keeps the library from setting Accept-Encoding, which it would sign, and which gateways rewrite.
func leaveEncodingUnsigned(stack *middleware.Stack) error {
	_, _ = stack.Finalize.Remove("DisableAcceptEncodingGzip") // a presigned request has none
	return nil
}

// Link returns the way by which b reaches the store.
func (b *Bucket) Link() Link { return b.link }

// via returns the option that sends a request of the library over link.
func (b *Bucket) via(link Link, wanted body) func(*s3.Options) {
	link.onAnswer = b.readClock
	return func(o *s3.Options) {
		o.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
			request.Header.Set("Accept-Encoding", "identity")
			return link.exchange(request, wanted)
		})
	}
}

// call runs a request, which does something to key, until it succeeds or fails for good.
func (b *Bucket) call(ctx context.Context, doing, key string, try func(Link) error) error {
	return b.callWith(ctx, patience{}, doing, key, try)
}

// callWith is call for a request that needs more than the usual patience.
func (b *Bucket) callWith(ctx context.Context, p patience, doing, key string, try func(Link) error) error {
	p.usual = b.link.Patience
	if !b.answered.Load() {
		p.usual = min(p.usual, firstContact)
	}
	err := b.link.retry(ctx, p, func(link Link) error {
		err := fromLibrary(try(link))
		if r, ok := errors.AsType[*refusal](err); ok && r.isExpiry() {
			if cache, ok := b.keys.(*aws.CredentialsCache); ok {
				cache.Invalidate()
			}
		}
		return err
	})
	if !fault.Is(err, fault.Unavailable) {
		b.answered.Store(true)
	}
	if err != nil {
		return fmt.Errorf("%s %v: %w", doing, Location{b.name, key}, err)
	}
	return nil
}
