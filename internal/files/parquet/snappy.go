package parquet

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/parquet-go/bitpack/unsafecast"
)

// A column has one codec for all its pages, but what is worth compressing differs
// by the page. These are three ways to write Snappy's block format.

// appendSnappy searches for repeats, which pays for text.
func appendSnappy(dst, page []byte) []byte {
	dst = slices.Grow(dst, s2.MaxEncodedLen(len(page)))
	return append(dst, s2.EncodeSnappy(dst[len(dst):cap(dst)], page)...)
}

// appendLiteral does not compress: it is for pages that are bit-packed already.
func appendLiteral(dst, page []byte) []byte {
	return emitLiteral(binary.AppendUvarint(dst, uint64(len(page))), page)
}

// appendSnappyRuns looks only for words that repeat the one before, which is all
// that split values have to offer.
func appendSnappyRuns(dst, page []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(page)))
	words, written := unsafecast.Slice[uint64](page), 0
	for i := 1; i < len(words); i += 2 {
		if words[i] != words[i-1] {
			continue
		}
		from, word := i, words[i]
		for i < len(words) && words[i] == word {
			i++
		}
		dst, written = emitRepeat(emitLiteral(dst, page[written:8*from]), 8*(i-from)), 8*i
		i--
	}
	return emitLiteral(dst, page[written:])
}

const (
	longCopyTag, maxLongCopy = 2, 64
	// longLiteralTag is followed by four bytes of length.
	longLiteralTag, maxShortLiteral = 63 << 2, 60
)

func emitLiteral(dst, literal []byte) []byte {
	switch n := len(literal); {
	case n > maxShortLiteral:
		dst = le.AppendUint32(append(dst, longLiteralTag), uint32(n-1))
	case n > 0:
		dst = append(dst, byte(n-1)<<2)
	}
	return append(dst, literal...)
}

// emitRepeat copies n bytes from 8 bytes back.
func emitRepeat(dst []byte, n int) []byte {
	for ; n > 0; n -= maxLongCopy {
		dst = append(dst, byte(min(n, maxLongCopy)-1)<<2|longCopyTag, 8, 0)
	}
	return dst
}
