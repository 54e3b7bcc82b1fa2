package s3

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/socket"
)

// A Signer returns a URL that accepts a PUT of just the bytes that part describes.
// The URL lets anybody send them, so it must never reach a log or an error.
type Signer func(ctx context.Context, part Digest) (url string, err error)

func digest(content []byte) string {
	sum := md5.Sum(content)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// sendPart asks for a signature before each try, so that none can expire.
func (l Link) sendPart(ctx context.Context, sign Signer, number int32, content []byte) (Part, error) {
	part, description := Part{Number: number}, Digest{number, int64(len(content)), digest(content)}
	err := retry(ctx, l.Patience, func() error {
		url, err := sign(ctx, description)
		if err == nil {
			part.ETag, err = l.put(ctx, url, description.MD5, content)
		}
		return err
	})
	return part, err
}

func (l Link) put(ctx context.Context, url, md5 string, content []byte) (etag string, err error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if below := socket.BatchingBelow(got.Conn); below != nil {
			below.Expect(len(content))
		}
	}})
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, url, nil)
	if err != nil {
		return "", fault.New(fault.BadRequest, "a part's URL is malformed")
	}
	body := &loanedBody{content: bytes.NewReader(content)}
	defer body.Close()
	request.Body, request.ContentLength = body, int64(len(content))
	if len(content) == 0 {
		request.Body = http.NoBody
	}
	request.Header.Set("Content-MD5", md5)
	response, err := l.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, 16<<10))
	if err != nil {
		return "", err
	}
	var failure struct{ Code, Message string }
	_ = xml.Unmarshal(text, &failure) // if it is no XML, the status must do
	const longestETag = 256
	etag = response.Header.Get("ETag")
	if response.StatusCode != http.StatusOK || failure.Code != "" || etag == "" || len(etag) > longestETag {
		return "", refusal(response.StatusCode, failure.Code, failure.Message)
	}
	return etag, nil
}

// A loanedBody lets go of its content once it is closed. A transport that has had an early
// answer may read on after it has returned, by when the content's memory is in new use.
type loanedBody struct {
	mu      sync.Mutex
	content *bytes.Reader
}

func (b *loanedBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.content.Read(p)
}

func (b *loanedBody) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.content.Reset(nil)
	return nil
}
