package body

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"runtime"
	"time"

	"github.com/dustin/go-humanize"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
)

const (
	// MemoryWait is how long a request queues before it is told to come again. It keeps its place.
	MemoryWait = 5 * time.Second

	// FirstBytes is what a request holds before any of its body has come.
	FirstBytes = 4 << 10
	// SmallBytes is a body that its connection pays for: the socket's buffer could hold it whole.
	SmallBytes = 128 << 10
)

func tooLarge(what string, limit int) error {
	return respond.Reject(http.StatusRequestEntityTooLarge, "%s exceeds this server's limit of %s; send smaller requests",
		what, humanize.IBytes(uint64(limit)))
}

// An Encoded is a body as it was sent, or as much of it as has been read.
type Encoded struct {
	Block
	Encoding Encoding
	ledger   *flow.Ledger
	reader   *Reader
	// MaxLen bounds the body's length. The block of a whole body has a byte more, to read the end.
	MaxLen int
	// DecodedLen is the length of the content, as the body states it.
	DecodedLen    int
	maxDecodedLen int
	whole         bool
	waited        time.Duration // for memory
}

// An Encoding turns a body into its content, which is of the given length and in memory that the caller has reserved.
type Encoding func(body []byte, decodedLen int) (Block, error)

// begin returns a body of which nothing has been read. It refuses one that is announced to be longer than maxLen.
func begin(reader *Reader, ledger *flow.Ledger, encoding Encoding, maxLen, maxDecodedLen int) (*Encoded, error) {
	maxLen = min(maxLen, maxDecodedLen)
	e := &Encoded{ledger: ledger, reader: reader, Encoding: encoding, MaxLen: maxLen, maxDecodedLen: maxDecodedLen}
	if announced := reader.request.ContentLength; announced > int64(maxLen) {
		return nil, tooLarge("the body", maxLen)
	} else if announced >= 0 {
		e.MaxLen = int(announced)
	}
	return e, nil
}

func unsupported(encoding, supported string) error {
	return respond.Reject(http.StatusUnsupportedMediaType, "the Content-Encoding is %.64q; only %s is supported", encoding, supported)
}

// WholeSize returns the memory that the whole body takes.
func (e *Encoded) WholeSize() int64 { return max(e.Size(), BlockSize(e.MaxLen+1)) }

// await queues for memory. The time does not count against the sender.
func (e *Encoded) await(pool flow.Pool, bytes int64) (*flow.Reservation, error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(e.reader.request.Context(), MemoryWait-e.waited)
	defer cancel()
	memory, err := e.ledger.Await(ctx, pool, bytes)
	e.waited += time.Since(began)
	e.reader.deadline = e.reader.deadline.Add(time.Since(began))
	return memory, err
}

// ReadAhead reads the rest, so that a slow sender does not hold what decoding and saving take.
func (e *Encoded) ReadAhead() (err error) {
	if e.WholeSize() > SmallBytes && !e.whole {
		if e.Memory, err = e.await(flow.Bodies, e.WholeSize()); err != nil {
			return err
		}
	}
	return e.fill(e.MaxLen + 1)
}

// fill reads until the body has size bytes, or ends.
func (e *Encoded) fill(size int) error {
	if e.whole {
		return nil
	}
	for e.grow(size); len(e.Bytes) < size; {
		n, err := e.reader.Read(e.Bytes[len(e.Bytes):size])
		e.Bytes = e.Bytes[:len(e.Bytes)+n]
		switch {
		case len(e.Bytes) > e.MaxLen:
			return tooLarge("the body", e.MaxLen)
		case errors.Is(err, io.EOF):
			e.whole = true
			return nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return fault.New(fault.Unavailable, "the body must arrive within %v and pause for less than %v, "+
				"or keep up 64 KiB/s while the server is crowded", params.BodyLimit, MaxSilence)
		case err != nil:
			return fault.New(fault.Unavailable, "reading the body: %v", err)
		}
	}
	return nil
}

// Expand queues for the request's memory, reads the rest of the body, and returns its content.
// The block's reservation has work bytes more. Those must cover a body that was not read ahead.
// After ErrUnderstated, the caller may call Recount and try again.
func (e *Encoded) Expand(pool flow.Pool, work int64) (Block, error) {
	memory, err := e.await(pool, BlockSize(e.DecodedLen)+work)
	if err != nil {
		return Block{}, err
	}
	if memory.Bytes() > e.ledger.Limit(flow.Background)/2 {
		// The collector cannot hold back one huge allocation, which would come on top of the last one's garbage.
		runtime.GC()
	}
	var message Block
	if err = e.fill(e.MaxLen + 1); err == nil {
		message, err = e.Encoding(e.Bytes, e.DecodedLen)
	}
	if err != nil {
		memory.Release()
		return Block{}, err
	}
	message.Memory = memory
	return message, nil
}
