package respond

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

	"kestrelgrid.example/sluice/internal/base/flow"
)

const (
	// minCompressed is less than a new connection sends at once. To compress that would save no round trip.
	minCompressed = 8 << 10
	// gzipBytes covers the tables and the window of a gzip.Writer at its best speed, and its buffer.
	gzipBytes = 1 << 20
)

// A gzipWriter has a buffer below it, since deflate writes a few hundred bytes at a time.
type gzipWriter struct {
	*gzip.Writer
	buffer *bufio.Writer
}

var gzipWriters = sync.Pool{New: func() any {
	w, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
	return &gzipWriter{w, bufio.NewWriterSize(nil, 32<<10)}
}}

// A Compressor sends a response of status 200 with gzip, if its client accepts that, its first Write is large
// enough to gain, and the server has memory to spare. Otherwise it sends the response as it is.
type Compressor struct {
	*Writer
	ledger   *flow.Ledger
	accepted bool

	body   io.Writer // nil before the first Write
	gzip   *gzipWriter
	memory *flow.Reservation
}

// NewCompressor returns a Compressor for the response to r. The caller releases it.
func NewCompressor(w http.ResponseWriter, r *http.Request, ledger *flow.Ledger) *Compressor {
	w.Header().Add("Vary", "Accept-Encoding")
	return &Compressor{Writer: NewWriter(w), ledger: ledger, accepted: acceptsGzip(r.Header)}
}

func acceptsGzip(header http.Header) bool {
	for coding := range strings.SplitSeq(strings.ToLower(strings.Join(header.Values("Accept-Encoding"), ",")), ",") {
		name, weight, _ := strings.Cut(coding, ";")
		if strings.TrimSpace(name) == "gzip" {
			q, err := strconv.ParseFloat(strings.TrimPrefix(strings.TrimSpace(weight), "q="), 64)
			return err != nil || q > 0
		}
	}
	return false
}

// HasBegun reports whether anything has been written, so that the status is no longer open.
func (c *Compressor) HasBegun() bool { return c.body != nil }

func (c *Compressor) Write(p []byte) (int, error) {
	if c.body == nil {
		c.begin(len(p))
	}
	return c.body.Write(p)
}

func (c *Compressor) begin(size int) {
	c.body = c.Writer
	if c.startGzip(c.Writer, size) {
		c.response.Header().Set("Content-Encoding", "gzip")
		c.body = c.gzip
	}
}

func (c *Compressor) startGzip(to io.Writer, size int) (isStarted bool) {
	if !c.accepted || size < minCompressed {
		return false
	}
	var err error
	if c.memory, err = c.ledger.Reserve(flow.Elastic, gzipBytes); err != nil {
		return false
	}
	c.gzip = gzipWriters.Get().(*gzipWriter)
	c.gzip.buffer.Reset(to)
	c.gzip.Reset(c.gzip.buffer)
	return true
}

// End sends the last of the response. If that reports a failure, it then aborts the response, and does not return.
func (c *Compressor) End(last []byte, failed bool) {
	// These fail only if the client is gone.
	_, _ = c.Write(last)
	switch {
	case c.gzip != nil && failed:
		_, _ = c.gzip.Flush(), c.gzip.buffer.Flush()
	case c.gzip != nil:
		_, _ = c.gzip.Close(), c.gzip.buffer.Flush()
	}
	if failed {
		c.Abort()
	}
}

// Release gives c's memory back.
func (c *Compressor) Release() {
	if c.gzip != nil {
		c.gzip.buffer.Reset(nil)
		gzipWriters.Put(c.gzip)
		c.gzip = nil
	}
	c.memory.Release()
}

// A Body is a whole response, as it is sent.
type Body struct {
	Bytes     []byte
	isGzipped bool
}

// AcceptsGzip reports whether the client accepts gzip.
func (c *Compressor) AcceptsGzip() bool { return c.accepted }

// Encode returns a copy of a whole response in the form that End would send. c must not have begun.
func (c *Compressor) Encode(whole []byte) Body {
	var encoded bytes.Buffer
	if !c.startGzip(&encoded, len(whole)) {
		return Body{Bytes: bytes.Clone(whole)}
	}
	defer c.Release()
	_, _ = c.gzip.Write(whole) // a buffer cannot fail
	_, _ = c.gzip.Close(), c.gzip.buffer.Flush()
	return Body{encoded.Bytes(), true}
}

// Send is End for a Body, in place of any Write.
func (c *Compressor) Send(body Body) {
	if body.isGzipped {
		c.response.Header().Set("Content-Encoding", "gzip")
	}
	_, _ = c.Writer.Write(body.Bytes) // it fails only if the client is gone
}
