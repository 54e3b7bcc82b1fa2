package parquet

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"
)

// A column has one codec for all its pages, but what is worth compressing differs
// by the page. These are two ways to write Snappy's block format.

// appendSnappy searches for repeats, which pays for text and for split values.
func appendSnappy(dst, page []byte) []byte {
	dst = slices.Grow(dst, s2.MaxEncodedLen(len(page)))
	return dst[:len(dst)+len(s2.EncodeSnappy(dst[len(dst):cap(dst)], page))] // in place, as there is room
}

// appendLiteral does not compress: it is for pages that are bit-packed already.
func appendLiteral(dst, page []byte) []byte {
	const longLiteralTag, maxShortLiteral = 63 << 2, 60
	dst = binary.AppendUvarint(dst, uint64(len(page)))
	switch n := len(page); {
	case n > maxShortLiteral:
		dst = le.AppendUint32(append(dst, longLiteralTag), uint32(n-1))
	case n > 0:
		dst = append(dst, byte(n-1)<<2)
	}
	return append(dst, page...)
}
