package s3

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/aws/smithy-go/encoding/httpbinding"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// emptyPayload is the SHA-256 of no bytes.
const emptyPayload = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

// ReadAt fills p from an object that is never replaced. Unlike a file of FS, it fetches just those bytes.
// The error for one that is missing wraps fs.ErrNotExist.
//
// One query of archived days makes thousands of these, so the library only signs them.
func (b *Bucket) ReadAt(ctx context.Context, key string, p []byte, offset int64) error {
	return b.callWith(ctx, patience{throttle: b.reads}, "reading", key, func(link Link) error {
		request, err := b.rangeRequest(ctx, key, offset, offset+int64(len(p)))
		if err != nil {
			return err
		}
		link.onAnswer = b.readClock
		return link.readRange(request, p, offset)
	})
}

// readRange fills p from the answer to a request for just those bytes.
func (l Link) readRange(request *http.Request, p []byte, offset int64) error {
	response, err := l.exchange(request, objectBody)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := checkRange(response, offset, offset+int64(len(p))); err != nil {
		return err
	}
	if _, err := io.ReadFull(response.Body, p); err != nil {
		return cutShort(err)
	}
	return nil
}

// checkRange keeps other bytes, or a gateway's page, from passing for those from start to end.
// Only the object's stated size shows that it is cut short, since a short body may be the network's fault.
func checkRange(response *http.Response, start, end int64) error {
	stated := response.Header.Get("Content-Range")
	if stated == "" && start == 0 && response.ContentLength == end && response.Header.Get("ETag") != "" {
		return nil // RFC 9110, 14.2, lets a server send the whole object
	}
	if !strings.HasPrefix(stated, fmt.Sprintf("bytes %d-", start)) {
		return lacks("the range that was asked for")
	}
	_, total, _ := strings.Cut(stated, "/")
	if size, err := strconv.ParseInt(total, 10, 64); err == nil && size < end {
		return fault.New(fault.BadRequest, "the object is cut short, to %d bytes", size).Because(fault.ObjectLost)
	}
	return nil
}

func (b *Bucket) rangeRequest(ctx context.Context, key string, start, end int64) (*http.Request, error) {
	root, err := b.root()
	if err != nil {
		return nil, err
	}
	keys, err := b.keys.Retrieve(ctx)
	if err != nil {
		return nil, credentialsError(err)
	}
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, root.address+httpbinding.EscapePath(key, false), nil)
	if err != nil {
		return nil, err
	}
	r.Header.Set("X-Amz-Content-Sha256", emptyPayload)
	r.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", start, end-1))
	err = b.signer.SignHTTP(ctx, keys, r, emptyPayload, root.service, root.region, b.storeTime(time.Now()))
	r.Header.Set("Accept-Encoding", "identity") // which gateways rewrite
	return r, err
}

// locateRoot returns the target whose address any key is appended to.
func (b *Bucket) locateRoot() (target, error) {
	const anyKey = "key"
	to, err := b.locate(context.Background(), anyKey)
	to.address = strings.TrimSuffix(to.address, anyKey)
	return to, err
}
