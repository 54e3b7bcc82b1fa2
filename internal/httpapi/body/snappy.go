package body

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

// A Snappy is a body in Snappy's block format, or as much of it as has been read.
type Snappy struct {
	Block
	ledger *flow.Ledger
	reader *Reader
	// MaxLen bounds the body's length. The block of a whole body has a byte more, to read the end.
	MaxLen int
	// DecodedLen is the length of the content, as the body states it.
	DecodedLen int
	whole      bool
	waited     time.Duration // for memory
}

// BeginSnappy reads enough of a body to know what it will need. It refuses one that is
// longer than maxLen, or than maxDecodedLen when decompressed. The caller releases the result.
func BeginSnappy(reader *Reader, ledger *flow.Ledger, maxLen, maxDecodedLen int) (*Snappy, error) {
	if encoding := reader.request.Header.Get("Content-Encoding"); encoding != "" && !strings.EqualFold(encoding, "snappy") {
		return nil, respond.Reject(http.StatusUnsupportedMediaType, "the Content-Encoding is %.64q; only snappy is supported",
			encoding)
	}
	s := &Snappy{ledger: ledger, reader: reader, MaxLen: min(maxLen, maxDecodedLen)}
	if announced := reader.request.ContentLength; announced > int64(s.MaxLen) {
		return nil, tooLarge("the body", s.MaxLen)
	} else if announced >= 0 {
		s.MaxLen = int(announced)
	}
	if err := s.measure(maxDecodedLen); err != nil {
		s.Release()
		return nil, err
	}
	ledger.Identify(reader.request.Context(), string(s.Bytes))
	return s, nil
}

func (s *Snappy) measure(limit int) (err error) {
	if err = s.fill(FirstBytes); err != nil {
		return err
	}
	if s.DecodedLen, err = s2.DecodedLen(s.Bytes); err != nil {
		return notSnappy(err)
	} else if s.DecodedLen > limit {
		return tooLarge("the decompressed body", limit)
	}
	if s.reader.request.ContentLength < 0 {
		s.MaxLen = min(s.MaxLen, s.DecodedLen+s.DecodedLen/6+FirstBytes) // no encoder makes more
	}
	return nil
}

// WholeSize returns the memory that the whole body takes.
func (s *Snappy) WholeSize() int64 { return BlockSize(s.MaxLen + 1) }

// await queues for memory. The time does not count against the sender.
func (s *Snappy) await(pool flow.Pool, bytes int64) (*flow.Reservation, error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(s.reader.request.Context(), MemoryWait-s.waited)
	defer cancel()
	memory, err := s.ledger.Await(ctx, pool, bytes)
	s.waited += time.Since(began)
	s.reader.deadline = s.reader.deadline.Add(time.Since(began))
	return memory, err
}

// ReadAhead reads the rest, so that a slow sender does not hold what decoding and saving take.
func (s *Snappy) ReadAhead() (err error) {
	if s.WholeSize() > SmallBytes && !s.whole {
		if s.Memory, err = s.await(flow.Bodies, s.WholeSize()); err != nil {
			return err
		}
	}
	return s.fill(s.MaxLen + 1)
}

// fill reads until the body has size bytes, or ends.
func (s *Snappy) fill(size int) error {
	if s.whole {
		return nil
	}
	for s.grow(size); len(s.Bytes) < size; {
		n, err := s.reader.Read(s.Bytes[len(s.Bytes):size])
		s.Bytes = s.Bytes[:len(s.Bytes)+n]
		switch {
		case len(s.Bytes) > s.MaxLen:
			return tooLarge("the body", s.MaxLen)
		case errors.Is(err, io.EOF):
			s.whole = true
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
func (s *Snappy) Expand(pool flow.Pool, work int64) (Block, error) {
	memory, err := s.await(pool, BlockSize(s.DecodedLen)+work)
	if err != nil {
		return Block{}, err
	}
	if memory.Bytes() > s.ledger.Limit(flow.Background)/2 {
		// The collector cannot hold back one huge allocation, which would come on top of the last one's garbage.
		runtime.GC()
	}
	var message Block
	if err = s.fill(s.MaxLen + 1); err == nil {
		message, err = DecodeSnappy(s.Bytes, s.DecodedLen)
	}
	if err != nil {
		memory.Release()
		return Block{}, err
	}
	message.Memory = memory
	return message, nil
}

// DecodeSnappy returns a body's content, in memory that its caller has reserved.
func DecodeSnappy(body []byte, decodedLen int) (message Block, err error) {
	message.grow(decodedLen)
	if message.Bytes, err = snappy.Decode(message.Bytes, body); err != nil {
		message.Release()
		return Block{}, notSnappy(err)
	}
	return message, nil
}

func notSnappy(err error) error {
	return fault.New(fault.BadRequest, "the body is not in Snappy's block format: %v", err)
}
