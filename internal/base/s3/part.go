package s3

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"

	"kestrelgrid.example/sluice/internal/base/socket"
)

func contentMD5(sum [md5.Size]byte) string { return base64.StdEncoding.EncodeToString(sum[:]) }

func bare(etag string) string { return strings.Trim(etag, `"`) }

func isMD5(etag string, sum [md5.Size]byte) bool { return bare(etag) == hex.EncodeToString(sum[:]) }

// isDamaged reports whether etag has half of the right one, but is not that. An ETag
// of other bytes has no such likeness, and nor has one that is no MD5, as under SSE-KMS, to an MD5.
func isDamaged(etag, right string) bool {
	const shortest = 2 * md5.Size
	right = bare(right)
	return len(right) >= shortest && bare(etag) != right &&
		(strings.Contains(etag, right[:len(right)/2]) || strings.Contains(etag, right[len(right)/2:]))
}

// sendPart asks for a signature before each try. crc is the content's CRC-32C.
func (l Link) sendPart(ctx context.Context, sign Signer, number int32, content []byte, crc uint32) (Part, error) {
	part, description := Part{Number: number}, Digest{Number: number, Bytes: int64(len(content))}
	var usualETag string
	if !l.Trailers {
		sum := md5.Sum(content)
		description.MD5, usualETag = contentMD5(sum), hex.EncodeToString(sum[:])
	}
	err := l.retry(ctx, patience{usual: l.Patience}, func(link Link) error {
		signature, err := sign(ctx, description)
		if err != nil {
			return err
		}
		earlier := part.ETag
		part.ETag, err = link.put(ctx, signature, content, crc)
		if err == nil && isDamaged(part.ETag, usualETag) && part.ETag != earlier { // twice the same is the store's own form
			return lacks("the part's ETag")
		}
		return err
	})
	return part, err
}

func (l Link) put(ctx context.Context, signature Signature, content []byte, crc uint32) (etag string, err error) {
	var request *http.Request
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if below := socket.BatchingBelow(got.Conn); below != nil {
			below.Expect(int(request.ContentLength))
		}
	}})
	if request, err = signature.request(ctx); err != nil {
		return "", err
	}
	body := &loanedBody{content: net.Buffers{content}}
	if signature.Part.MD5 == "" {
		before, after := chunkAround(int64(len(content)), crc)
		body.content = net.Buffers{before, content, after}
	}
	defer body.Close()
	request.Body = body
	response, err := l.exchange(request, noBody)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	const longestETag = 256
	if etag = response.Header.Get("ETag"); etag == "" || len(etag) > longestETag {
		return "", lacks("an ETag")
	}
	return etag, nil
}

// A loanedBody lets go of its content once it is closed. A transport that has had an early
// answer may read on after it has returned, by when the content's memory is in new use.
type loanedBody struct {
	mu      sync.Mutex
	content net.Buffers
}

func (b *loanedBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.content.Read(p)
}

func (b *loanedBody) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.content = nil
	return nil
}
