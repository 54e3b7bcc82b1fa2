package encode

import (
	"bytes"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

// Compressed makes each block a gzip member or a zstd frame. Readers of both take
// a run of them for one stream, so the encoders can compress side by side.
func (e Encoding) Compressed(compression string) Encoding {
	newPlain := e.NewEncoder
	e.NewEncoder = func(emit Emitter) Encoder {
		compress := NewCompressor(compression)
		encode := newPlain(func(block []byte) error { return emit(compress(block)) })
		return func(records []byte) ([]byte, error) {
			last, err := encode(records)
			return compress(last), err
		}
	}
	return e
}

// NewCompressor returns a function whose result is valid until its next call.
// Neither library can fail with these options and a buffer to write to.
func NewCompressor(compression string) func(block []byte) []byte {
	var packed bytes.Buffer
	var packer interface {
		io.WriteCloser
		Reset(io.Writer)
	}
	if compression == "gzip" {
		packer, _ = gzip.NewWriterLevel(nil, gzip.BestSpeed)
	} else {
		packer, _ = zstd.NewWriter(nil,
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	}
	return func(block []byte) []byte {
		if len(block) == 0 {
			return nil
		}
		packed.Reset()
		packer.Reset(&packed)
		_, _ = packer.Write(block)
		_ = packer.Close()
		return packed.Bytes()
	}
}
