package body

import (
	"strings"

	"github.com/klauspost/compress/s2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/snappy"
)

// BeginSnappy reads enough of a body in Snappy's block format to know what it will need. It refuses one
// that is longer than maxLen, or than maxDecodedLen when decompressed. The caller releases the result.
func BeginSnappy(reader *Reader, ledger *flow.Ledger, maxLen, maxDecodedLen int) (*Encoded, error) {
	if encoding := reader.request.Header.Get("Content-Encoding"); encoding != "" && !strings.EqualFold(encoding, "snappy") {
		return nil, unsupported(encoding, "snappy")
	}
	e, err := begin(reader, ledger, decodeSnappy, maxLen, maxDecodedLen)
	if err != nil {
		return nil, err
	}
	if err := e.measureSnappy(); err != nil {
		e.Release()
		return nil, err
	}
	ledger.Identify(reader.request.Context(), string(e.Bytes))
	return e, nil
}

func (e *Encoded) measureSnappy() (err error) {
	if err = e.fill(FirstBytes); err != nil {
		return err
	}
	if e.DecodedLen, err = s2.DecodedLen(e.Bytes); err != nil {
		return notSnappy(err)
	} else if e.DecodedLen > e.maxDecodedLen {
		return tooLarge("the decompressed body", e.maxDecodedLen)
	}
	if e.reader.request.ContentLength < 0 {
		e.MaxLen = min(e.MaxLen, e.DecodedLen+e.DecodedLen/6+FirstBytes) // no encoder makes more
	}
	return nil
}

func decodeSnappy(body []byte, decodedLen int) (message Block, err error) {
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
