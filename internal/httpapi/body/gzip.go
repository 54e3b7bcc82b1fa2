package body

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
)

// ErrUnderstated says that a body has more content than it states. Gzip states only the size of its last member.
var ErrUnderstated = errors.New("the body has more content than it states")

// ReadGzip reads a whole body that is in gzip or is not compressed. It refuses one that is longer than
// maxLen, or than maxDecodedLen when decompressed. The caller releases the result.
func ReadGzip(reader *Reader, ledger *flow.Ledger, maxLen, maxDecodedLen int) (*Encoded, error) {
	name := strings.ToLower(reader.request.Header.Get("Content-Encoding"))
	isGzip, encoding := name == "gzip" || name == "x-gzip", decodePlain
	if isGzip {
		encoding = decodeGzip
	} else if name != "" && name != "identity" {
		return nil, unsupported(name, "gzip")
	}
	e, err := begin(reader, ledger, encoding, maxLen, maxDecodedLen)
	if err != nil {
		return nil, err
	}
	if err = e.readWhole(); err == nil && isGzip {
		err = e.measureGzip()
	}
	if err != nil {
		e.Release()
		return nil, err
	}
	return e, nil
}

// readWhole reads all of a body, whose length may be unknown, and takes that for the length of its content.
func (e *Encoded) readWhole() (err error) {
	if err = e.fill(FirstBytes); err != nil {
		return err
	}
	e.ledger.Identify(e.reader.request.Context(), string(e.Bytes))
	if e.reader.request.ContentLength >= 0 {
		err = e.ReadAhead()
	}
	for size := SmallBytes; err == nil && !e.whole; size *= 2 {
		size = min(size, e.MaxLen+1)
		switch both := e.Size() + BlockSize(size); {
		case size <= SmallBytes:
		case e.Memory == nil:
			e.Memory, err = e.await(flow.Bodies, both)
		default: // it does not queue, since bodies that hold memory would wait for one another
			err = e.Memory.Resize(both)
		}
		if err == nil {
			err = e.fill(size)
		}
	}
	e.MaxLen, e.DecodedLen = len(e.Bytes), len(e.Bytes)
	return err
}

// measureGzip believes the size in the trailer if that is possible, since counting costs as much as decoding.
func (e *Encoded) measureGzip() error {
	const sizeBytes, maxRatio = 4, 1032 // the latter is Deflate's
	if len(e.Bytes) >= sizeBytes {
		stated := int64(binary.LittleEndian.Uint32(e.Bytes[len(e.Bytes)-sizeBytes:]))
		if stated <= min(int64(e.maxDecodedLen), maxRatio*int64(len(e.Bytes))) {
			e.DecodedLen = int(stated)
			return nil
		}
	}
	return e.Recount()
}

// Recount sets DecodedLen by decompressing a body in gzip, of which it keeps nothing. It stops at the limit.
func (e *Encoded) Recount() error {
	return inflate(e.Bytes, func(content io.Reader) error {
		n, err := io.Copy(io.Discard, io.LimitReader(content, int64(e.maxDecodedLen)+1))
		if e.DecodedLen = int(n); err != nil {
			return notGzip(err)
		}
		if e.DecodedLen > e.maxDecodedLen {
			return tooLarge("the decompressed body", e.maxDecodedLen)
		}
		return nil
	})
}

func decodePlain(body []byte, _ int) (content Block, _ error) {
	content.grow(len(body))
	content.Bytes = append(content.Bytes, body...)
	return content, nil
}

func decodeGzip(body []byte, decodedLen int) (content Block, _ error) {
	content.grow(decodedLen)
	content.Bytes = content.Bytes[:decodedLen]
	err := inflate(body, func(r io.Reader) error {
		if _, err := io.ReadFull(r, content.Bytes); err != nil {
			return notGzip(err)
		}
		switch _, err := io.ReadFull(r, make([]byte, 1)); { // the checksum is compared only at the end
		case err == nil:
			return ErrUnderstated
		case errors.Is(err, io.EOF):
			return nil
		default:
			return notGzip(err)
		}
	})
	if err != nil {
		content.Release()
	}
	return content, err
}

// Inflating never waits, so about one reader for each core is in use.
var gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}

// inflate passes read the content of a body in gzip. An empty body has none.
func inflate(body []byte, read func(io.Reader) error) error {
	source := bytes.NewReader(body)
	if len(body) == 0 {
		return read(source)
	}
	r := gzipReaders.Get().(*gzip.Reader)
	defer gzipReaders.Put(r)
	defer source.Reset(nil) // or the pool would keep the body
	if err := r.Reset(source); err != nil {
		return notGzip(err)
	}
	return read(r)
}

func notGzip(err error) error {
	return fault.New(fault.BadRequest, "the body is not in gzip's format: %v", err)
}
