package parquet

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/format"
)

// A codec compresses the pages of a column. A column has one for all its pages, but what
// is worth compressing differs by the page, so a codec can also wrap a page as it is.
type codec interface {
	name() format.CompressionCodec
	compress(dst, page []byte) []byte
	// literalPrefix appends what makes the next size bytes a compressed page. There are at most maxLiteral.
	literalPrefix(dst []byte, size int) []byte
}

// maxLiteral is the size of zstd's largest block.
const maxLiteral = 128 << 10

// snappyCodec is the faster one, for text and for timestamps.
type snappyCodec struct{}

func (snappyCodec) name() format.CompressionCodec { return format.Snappy }

func (snappyCodec) compress(dst, page []byte) []byte {
	dst = slices.Grow(dst, s2.MaxEncodedLen(len(page)))
	return dst[:len(dst)+len(s2.EncodeSnappy(dst[len(dst):cap(dst)], page))] // in place, as there is room
}

func (snappyCodec) literalPrefix(dst []byte, size int) []byte {
	const longLiteralTag, maxShortLiteral = 62 << 2, 60
	dst = binary.AppendUvarint(dst, uint64(size))
	switch {
	case size > maxShortLiteral:
		return appendUint24(append(dst, longLiteralTag), size-1)
	case size > 0:
		return append(dst, byte(size-1)<<2)
	}
	return dst
}

// zstdCodec is for values. Unlike Snappy, it gains from bytes that are merely frequent, such as a float's exponent.
type zstdCodec struct{ encoder *zstd.Encoder }

func newZstdCodec() zstdCodec {
	encoder, err := zstd.NewWriter(nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<18), zstd.WithLowerEncoderMem(true),
		zstd.WithZeroFrames(true), zstd.WithEncoderCRC(false)) // a page has a CRC of its own
	must(err)
	return zstdCodec{encoder}
}

func (zstdCodec) name() format.CompressionCodec { return format.Zstd }

func (c zstdCodec) compress(dst, page []byte) []byte { return c.encoder.EncodeAll(page, dst) }

func (zstdCodec) literalPrefix(dst []byte, size int) []byte {
	return appendBlockHeader(appendFrameHeader(dst, size), rawBlock|lastBlock, size)
}

// The flags of a zstd block's header (RFC 8878, section 3.1.1.2).
const (
	lastBlock       = 1
	rawBlock        = 0 << 1
	compressedBlock = 2 << 1
)

// appendFrameHeader begins a zstd frame that stands for size bytes.
func appendFrameHeader(dst []byte, size int) []byte {
	const magic, singleSegment, fourByteSize = 0xFD2FB528, 1 << 5, 2 << 6
	return le.AppendUint32(append(le.AppendUint32(dst, magic), singleSegment|fourByteSize), uint32(size))
}

func appendBlockHeader(dst []byte, flags, size int) []byte { return appendUint24(dst, size<<3|flags) }

func appendUint24(dst []byte, v int) []byte { return append(dst, byte(v), byte(v>>8), byte(v>>16)) }
