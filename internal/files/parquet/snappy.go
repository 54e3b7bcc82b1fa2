package parquet

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/s2"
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

// appendSnappyFloats looks for repeats only in the value before. That is where a
// counter has them: its high bytes stay, and its low bytes are zero.
func appendSnappyFloats(dst, page []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(page)))
	if len(page) == 0 {
		return dst
	}
	// page[literal:changed] is yet to be written, and what follows it repeats.
	literal, changed, previous := 0, 8, le.Uint64(page)
	for at := 8; at+8 <= len(page); at += 8 {
		value := le.Uint64(page[at : at+8])
		difference := value ^ previous
		if previous = value; difference == 0 {
			continue
		}
		if next := at + bits.TrailingZeros64(difference)/8; next-changed >= minCopy {
			if n, repeat := changed-literal, next-changed; n <= 5 && repeat <= maxShortCopy {
				// The usual case fits in one word: a tag, n bytes, and a copy's tag and offset.
				end := uint(8*n+8) & 63
				word := (le.Uint64(page[literal:literal+8])<<8 | uint64(n-1)<<2) & (1<<end - 1)
				word |= (uint64(repeat-minCopy)<<2 | shortCopyTag | 8<<8) << end
				dst = le.AppendUint64(dst, word)[:len(dst)+n+3]
			} else {
				dst = emitRepeat(emitLiteral(dst, page[literal:changed]), repeat)
			}
			literal = next
		}
		if changed = at + 8 - bits.LeadingZeros64(difference)/8; changed-literal > hopelessBytes {
			at = min(at+skipBytes, len(page)-8)
			changed, previous = at+8, le.Uint64(page[at:])
		}
	}
	return emitRepeat(emitLiteral(dst, page[literal:changed]), len(page)-changed)
}

// Full-precision floats have no repeats. After hopelessBytes without one, only every skipBytes are looked at.
const hopelessBytes, skipBytes = 256, 512

const (
	shortCopyTag, minCopy, maxShortCopy = 1, 4, 11
	longCopyTag, maxLongCopy            = 2, 64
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
