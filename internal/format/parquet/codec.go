package parquet

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/format"
)

// A snappyColumn is for text and timestamps. It has many small pages, for which Snappy costs a reader least.
type snappyColumn struct {
	column
	compressed []byte
}

// compress returns what is valid until the next page.
func (c *snappyColumn) compress(page []byte) []byte {
	c.compressed = slices.Grow(c.compressed[:0], s2.MaxEncodedLen(len(page)))
	return s2.EncodeSnappy(c.compressed[:cap(c.compressed)], page)
}

func (c *snappyColumn) compressPage(encoding format.Encoding, rows int, page []byte) {
	c.addPage(encoding, rows, len(page), c.compress(page))
}

// wrapPage adds a page of 1 byte to 16 MiB as one literal.
func (c *snappyColumn) wrapPage(encoding format.Encoding, rows int, page []byte) {
	const threeByteLiteral = 62 << 2
	last := len(page) - 1
	head := append(binary.AppendUvarint(c.compressed[:0], uint64(len(page))), threeByteLiteral)
	c.compressed = append(append(head, byte(last), byte(last>>8), byte(last>>16)), page...)
	c.addPage(encoding, rows, len(page), c.compressed)
}

// newZstdEncoder is for plain values, whose repeats only a search of every byte finds.
func newZstdEncoder() *zstd.Encoder {
	encoder, err := zstd.NewWriter(nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<18), zstd.WithLowerEncoderMem(true),
		zstd.WithEncoderCRC(false)) // a page has a CRC of its own
	must(err)
	return encoder
}
