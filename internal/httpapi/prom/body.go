package prom

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/klauspost/compress/s2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/snappy"
	"kestrelgrid.example/sluice/internal/httpapi/params"
)

const (
	// bodySilence is how long a body may pause. All of it must come within params.BodyLimit.
	bodySilence = 10 * time.Second

	// memoryWait is how long a request queues before it is told to come again. It keeps its place.
	memoryWait = 5 * time.Second

	// firstBodyBytes is what a request holds before any of its body has come.
	firstBodyBytes = 4 << 10
	// smallBodyBytes is a body that its connection pays for: the socket's buffer could hold it whole.
	smallBodyBytes = 128 << 10
)

func tooLarge(what string, limit int) error {
	return reject(http.StatusRequestEntityTooLarge, "%s exceeds this server's limit of %s; send smaller requests",
		what, humanize.IBytes(uint64(limit)))
}

// A bodyReader reads a request's body under the time limits.
type bodyReader struct {
	request  *http.Request
	control  *http.ResponseController
	deadline time.Time
	err      error // the first, which ends the body
}

func newBodyReader(w http.ResponseWriter, r *http.Request) *bodyReader {
	return &bodyReader{request: r, control: http.NewResponseController(w), deadline: time.Now().Add(params.BodyLimit)}
}

func (b *bodyReader) Read(p []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	// A deadline can only fail to be set on a closed connection, which fails the read.
	_ = b.control.SetReadDeadline(time.Now().Add(min(bodySilence, time.Until(b.deadline))))
	n, err := b.request.Body.Read(p)
	if b.err = err; errors.Is(err, io.EOF) {
		_ = b.control.SetReadDeadline(time.Time{}) // or it would end the request's context
	}
	return n, err
}

// discard reads what is left. A sender that is cut off in its body sees a network
// error in place of the refusal, and sends the same request for ever.
func (b *bodyReader) discard() { _, _ = io.Copy(io.Discard, b) }

// A compressed is a body in Snappy's block format, or its beginning.
type compressed struct {
	block
	ledger *flow.Ledger
	reader *bodyReader
	// most bounds the body's length. The block of a whole body has a byte more, to read the end.
	most       int
	whole      bool
	decodedLen int
	waited     time.Duration // for memory
}

// begin reads enough of a body to know what it will need, which is at most limit
// bytes when decompressed.
func (s *server) begin(reader *bodyReader, limit int) (*compressed, error) {
	if encoding := reader.request.Header.Get("Content-Encoding"); encoding != "" && !strings.EqualFold(encoding, "snappy") {
		return nil, reject(http.StatusUnsupportedMediaType, "the Content-Encoding is %.64q; only snappy is supported",
			encoding)
	}
	c := &compressed{ledger: s.ledger, reader: reader, most: min(limit, s.writeLimits.body)}
	if announced := reader.request.ContentLength; announced > int64(c.most) {
		return nil, tooLarge("the body", c.most)
	} else if announced >= 0 {
		c.most = int(announced)
	}
	if err := c.measure(limit); err != nil {
		c.release()
		return nil, err
	}
	s.ledger.Identify(reader.request.Context(), string(c.bytes))
	return c, nil
}

func (c *compressed) measure(limit int) (err error) {
	if err = c.fill(firstBodyBytes); err != nil {
		return err
	}
	if c.decodedLen, err = s2.DecodedLen(c.bytes); err != nil {
		return notSnappy(err)
	} else if c.decodedLen > limit {
		return tooLarge("the decompressed body", limit)
	}
	if c.reader.request.ContentLength < 0 {
		c.most = min(c.most, c.decodedLen+c.decodedLen/6+firstBodyBytes) // no encoder makes more
	}
	return nil
}

// size returns the memory that the whole body takes.
func (c *compressed) size() int64 { return blockSize(c.most + 1) }

// await queues for memory. The time does not count against the sender.
func (c *compressed) await(pool flow.Pool, bytes int64) (*flow.Reservation, error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(c.reader.request.Context(), memoryWait-c.waited)
	defer cancel()
	memory, err := c.ledger.Await(ctx, pool, bytes)
	c.waited += time.Since(began)
	c.reader.deadline = c.reader.deadline.Add(time.Since(began))
	return memory, err
}

// readAhead reads the rest, so that a slow sender does not hold what decoding and saving take.
func (c *compressed) readAhead() (err error) {
	if c.size() > smallBodyBytes && !c.whole {
		if c.memory, err = c.await(flow.Bodies, c.size()); err != nil {
			return err
		}
	}
	return c.fill(c.most + 1)
}

// fill reads until the body has size bytes, or ends.
func (c *compressed) fill(size int) error {
	if c.whole {
		return nil
	}
	for c.grow(size); len(c.bytes) < size; {
		n, err := c.reader.Read(c.bytes[len(c.bytes):size])
		c.bytes = c.bytes[:len(c.bytes)+n]
		switch {
		case len(c.bytes) > c.most:
			return tooLarge("the body", c.most)
		case errors.Is(err, io.EOF):
			c.whole = true
			return nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return fault.New(fault.Unavailable, "the body must arrive within %v and pause for less than %v, "+
				"or keep up 64 KiB/s while the server is crowded", params.BodyLimit, bodySilence)
		case err != nil:
			return fault.New(fault.Unavailable, "reading the body: %v", err)
		}
	}
	return nil
}

// expand queues for the request's memory, reads the rest of the body, and returns its content.
// The block's reservation has work bytes more. Those must cover a body that was not read ahead.
func (c *compressed) expand(pool flow.Pool, work int64) (block, error) {
	memory, err := c.await(pool, blockSize(c.decodedLen)+work)
	if err != nil {
		return block{}, err
	}
	if memory.Bytes() > c.ledger.Limit(flow.Background)/2 {
		// The collector cannot hold back one huge allocation, which would come on top of the last one's garbage.
		runtime.GC()
	}
	var message block
	if err = c.fill(c.most + 1); err == nil {
		message, err = decodeSnappy(c.bytes, c.decodedLen)
	}
	if err != nil {
		memory.Release()
		return block{}, err
	}
	message.memory = memory
	return message, nil
}

// decodeSnappy returns a body's content, in memory that its caller has reserved.
func decodeSnappy(body []byte, decodedLen int) (message block, err error) {
	message.grow(decodedLen)
	if message.bytes, err = snappy.Decode(message.bytes, body); err != nil {
		message.release()
		return block{}, notSnappy(err)
	}
	return message, nil
}

func notSnappy(err error) error {
	return fault.New(fault.BadRequest, "the body is not in Snappy's block format: %v", err)
}
