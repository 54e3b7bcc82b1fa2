// Package body reads the bodies of HTTP requests within limits on time and memory.
//
// A sender may stall, lie about its length, or send a few bytes that expand to gigabytes. So a
// [Reader] ends a body that pauses or trickles, and an [Encoded] body is read in three steps:
//
//  1. [BeginSnappy] reads only the first bytes, which state the size of the content.
//     Gzip states it last, so [ReadGzip] reads the whole body, without decompressing it.
//  2. The caller works out all the memory that the request will need, and chooses a pool.
//  3. [Encoded.Expand] queues once for that memory, and only then decompresses.
//
// No request holds decompressed bytes while it waits for more memory, so requests cannot deadlock.
//
// For example, a remote write of 40 KiB whose first bytes promise 500 KiB waits once for the memory of both and of
// saving it. One that promises 5 GiB is refused before any more of it is read.
package body

import (
	"errors"
	"io"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/httpapi/params"
)

// MaxSilence is how long a body may pause. All of it must come within params.BodyLimit.
const MaxSilence = 10 * time.Second

// A Reader reads a request's body under the time limits.
type Reader struct {
	request  *http.Request
	control  *http.ResponseController
	deadline time.Time
	err      error // the first, which ends the body
}

// NewReader returns a reader of r's body. Its time limit begins now.
func NewReader(w http.ResponseWriter, r *http.Request) *Reader {
	return &Reader{request: r, control: http.NewResponseController(w), deadline: time.Now().Add(params.BodyLimit)}
}

func (b *Reader) Read(p []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	// A deadline can only fail to be set on a closed connection, which fails the read.
	_ = b.control.SetReadDeadline(time.Now().Add(min(MaxSilence, time.Until(b.deadline))))
	n, err := b.request.Body.Read(p)
	if b.err = err; errors.Is(err, io.EOF) {
		_ = b.control.SetReadDeadline(time.Time{}) // or it would end the request's context
	}
	return n, err
}

// Discard reads what is left. A sender that is cut off in its body sees a network
// error in place of the refusal, and sends the same request for ever.
func (b *Reader) Discard() { _, _ = io.Copy(io.Discard, b) }
