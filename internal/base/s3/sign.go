package s3

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// A Digest describes the bytes of a part that is yet to be sent.
type Digest struct {
	Number int32 `json:"number"`
	Bytes  int64 `json:"bytes"`
	// MD5 is empty for a part that has a trailer. Such a part can be signed before its bytes exist.
	MD5 string `json:"md5"`
}

// A Signature lets anybody send one part, so it must never reach a log or an error.
type Signature struct {
	Part Digest `json:"part"`
	URL  string `json:"url"`
	// A part with an MD5 is signed in its URL. One with a trailer needs these headers.
	Authorization string `json:"authorization,omitempty"`
	Date          string `json:"date,omitempty"`
	Token         string `json:"token,omitempty"`
}

// A Signer returns a Signature that holds for some minutes.
type Signer func(ctx context.Context, part Digest) (Signature, error)

const dateHeader, tokenHeader = "X-Amz-Date", "X-Amz-Security-Token"

// request returns the PUT that s is for, without its body.
func (s Signature) request(ctx context.Context) (*http.Request, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPut, s.URL, nil)
	if err != nil {
		return nil, fault.New(fault.BadRequest, "a part's URL is malformed")
	}
	if r.ContentLength = s.Part.Bytes; s.Part.MD5 == "" {
		announceTrailer(r)
	}
	for name, value := range map[string]string{
		"Content-MD5": s.Part.MD5, "Authorization": s.Authorization, dateHeader: s.Date, tokenHeader: s.Token,
	} {
		if value != "" {
			r.Header.Set(name, value)
		}
	}
	return r, nil
}

// Signer returns the Signer of u's parts. It asks the library once where they go,
// since building a whole request there costs several times as much as signing it.
func (b *Bucket) Signer(u Upload) Signer {
	locate := sync.OnceValues(func() (target, error) { return b.locate(context.Background(), u.Key) })
	return func(ctx context.Context, part Digest) (Signature, error) {
		to, err := locate()
		if err != nil {
			return Signature{}, err
		}
		keys, err := b.keys.Retrieve(ctx)
		if err != nil {
			return Signature{}, credentialsError(err)
		}
		query := url.Values{"partNumber": {strconv.Itoa(int(part.Number))}, "uploadId": {u.ID}}
		if part.MD5 != "" {
			query.Set("X-Amz-Expires", "900") // as long as one in a header holds
		}
		s := Signature{Part: part, URL: to.address + "?" + query.Encode()}
		r, err := s.request(ctx)
		if err != nil {
			return s, err
		}
		now := b.storeTime(time.Now())
		if part.MD5 != "" {
			s.URL, _, err = b.signer.PresignHTTP(ctx, keys, r, "UNSIGNED-PAYLOAD", to.service, to.region, now)
			return s, err
		}
		err = b.signer.SignHTTP(ctx, keys, r, trailedPayload, to.service, to.region, now)
		s.URL, s.Authorization = r.URL.String(), r.Header.Get("Authorization")
		s.Date, s.Token = r.Header.Get(dateHeader), r.Header.Get(tokenHeader)
		return s, err
	}
}

// Address returns the URL at which key is written, without a signature.
func (b *Bucket) Address(ctx context.Context, key string) (string, error) {
	to, err := b.locate(ctx, key)
	return to.address, err
}

// A target is where the library sends a key's parts, and the scope of their signatures.
type target struct{ address, service, region string }

func (b *Bucket) locate(ctx context.Context, key string) (to target, err error) {
	in := s3.UploadPartInput{Bucket: &b.name, Key: &key, UploadId: new("none"), PartNumber: new(int32(1))}
	withoutKeys := s3.WithPresignClientFromClientOptions(func(o *s3.Options) { // whose renewal could wait or fail
		o.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: "none", SecretAccessKey: "none"}, nil
		})
	})
	client := s3.NewPresignClient(b.client, withoutKeys, func(o *s3.PresignOptions) { o.Presigner = &to })
	_, err = client.PresignUploadPart(ctx, &in)
	return to, fromLibrary(err)
}

// PresignHTTP only notes what the library would have signed.
func (t *target) PresignHTTP(_ context.Context, _ aws.Credentials, r *http.Request,
	_, service, region string, _ time.Time, _ ...func(*v4.SignerOptions),
) (string, http.Header, error) {
	r.URL.RawQuery = ""
	*t = target{r.URL.String(), service, region}
	return t.address, nil, nil
}
