package prom

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/klauspost/compress/s2"

	"kestrelgrid.example/sluice/internal/api"
	"kestrelgrid.example/sluice/internal/fault"
)

const (
	// bodySilence is how long a body may pause. All of it must come within api.BodyLimit.
	bodySilence = 10 * time.Second

	// firstBodyBytes is what a request holds before any of its body has come.
	firstBodyBytes = 4 << 10
	// smallBodyBytes is more than an ordinary write's body.
	smallBodyBytes = 256 << 10
)

func tooLarge(what string, limit int) error {
	return reject(http.StatusRequestEntityTooLarge, "%s exceeds this server's limit of %s; send smaller requests", what, humanize.IBytes(uint64(limit)))
}

// A bodyReader reads a request's body under the time limits.
type bodyReader struct {
	request  *http.Request
	control  *http.ResponseController
	deadline time.Time
	err      error // the first, which ends the body
}

func newBodyReader(w http.ResponseWriter, r *http.Request) *bodyReader {
	return &bodyReader{request: r, control: http.NewResponseController(w), deadline: time.Now().Add(api.BodyLimit)}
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

// A compressed is a whole body in Snappy's block format.
type compressed struct {
	block
	decodedLen int
}

// receive reads a body that takes at most limit bytes, before and after decompression.
func (s *server) receive(reader *bodyReader, limit int) (*compressed, error) {
	if encoding := reader.request.Header.Get("Content-Encoding"); encoding != "" && encoding != "snappy" {
		return nil, reject(http.StatusUnsupportedMediaType, "the Content-Encoding is %.64q; only snappy is supported", encoding)
	}
	body := new(compressed)
	err := s.fill(&body.block, reader, min(limit, int(s.largeBodies.limit)>>20<<20))
	if err == nil {
		if body.decodedLen, err = s2.DecodedLen(body.bytes); err != nil {
			err = notSnappy(err)
		} else if body.decodedLen > limit {
			err = tooLarge("the decompressed body", limit)
		}
	}
	if err != nil {
		body.release()
		return nil, err
	}
	return body, nil
}

func (s *server) fill(body *block, reader *bodyReader, limit int) error {
	most := limit + 1 // the extra byte leaves room to read the end, or an excess
	if announced := reader.request.ContentLength; announced > int64(limit) {
		return tooLarge("the body", limit)
	} else if announced >= 0 {
		most = int(announced) + 1
	}
	for {
		if len(body.bytes) == cap(body.bytes) {
			if err := s.grow(reader.request.Context(), body, most); err != nil {
				return err
			}
		}
		n, err := reader.Read(body.bytes[len(body.bytes):cap(body.bytes)])
		body.bytes = body.bytes[:len(body.bytes)+n]
		switch {
		case len(body.bytes) == most:
			return tooLarge("the body", limit)
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return fault.New(fault.Unavailable, "the body must arrive within %v and pause for less than %v", api.BodyLimit, bodySilence)
		case err != nil:
			return fault.New(fault.Unavailable, "reading the body: %v", err)
		}
	}
}

// grow moves a full body, which will take most bytes at most, to a larger block.
//
// A body doubles as its bytes come, so announcing a length pins nothing. But
// bodies that waited to double could fill their allowance and all wait for each
// other. So where there is no room, a body waits once, elsewhere, for its full size.
func (s *server) grow(ctx context.Context, body *block, most int) error {
	size, from := min(2*len(body.bytes), most), s.growingBodies
	if size == 0 {
		size, from = min(firstBodyBytes, most), s.newBodies
	}
	g, ok := from.tryTake(blockSize(size))
	if !ok {
		if size, from = most, s.smallBodies; size > smallBodyBytes {
			from = s.largeBodies
		}
		var err error
		if g, err = from.take(ctx, blockSize(size), 0); err != nil {
			return err
		}
	}
	larger := newBlock(size, g)
	larger.bytes = append(larger.bytes, body.bytes...)
	body.release()
	*body = larger
	return nil
}

// decompress releases c and returns its content, in a block that takes over g.
func (c *compressed) decompress(g grant) (block, error) {
	defer c.release()
	message := newBlock(c.decodedLen, g)
	var err error
	if message.bytes, err = s2.Decode(message.bytes, c.bytes); err != nil {
		message.release()
		return block{}, notSnappy(err)
	}
	return message, nil
}

func notSnappy(err error) error {
	return fault.New(fault.BadRequest, "the body is not in Snappy's block format: %v", err)
}
