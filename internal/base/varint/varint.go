// Package varint reads and writes the varints of encoding/binary a word at a time.
//
// The library takes a byte at a time. A live sample is three varints whose lengths the
// processor cannot predict, and each replica reads or writes them several times.
//
// The bytes are the same as the library's. A [Reader] trusts no input, and returns zeros after a failure, so its caller
// checks only once:
//
//	count, first := r.Uvarint(), r.Varint()
//	if r.Failed {
//		return errMalformed
//	}
package varint

import (
	"encoding/binary"
	"math/bits"
)

const (
	// WordBytes is the longest varint that fits a word.
	WordBytes = 8
	// MaxWord is the largest number whose varint does.
	MaxWord = 1<<(7*WordBytes) - 1

	highBits = 0x8080808080808080
)

// Read is binary.Uvarint.
func Read(src []byte) (x uint64, size int) {
	if len(src) >= WordBytes {
		if x, size = FromWord(binary.LittleEndian.Uint64(src)); size <= WordBytes {
			return x, size
		}
	}
	return binary.Uvarint(src)
}

// Size returns the size of the varint that begins in a word's lowest byte, or more than WordBytes.
func Size(word uint64) int { return bits.TrailingZeros64(^word&highBits)/8 + 1 }

// FromWord returns the varint that begins in a word's lowest byte, unless its size is more than WordBytes.
func FromWord(word uint64) (x uint64, size int) {
	ends := ^word & highBits
	x = word & (ends ^ (ends - 1))
	x = x&0x007F007F007F007F | x&0x7F007F007F007F00>>1
	x = x&0x00003FFF00003FFF | x&0x3FFF00003FFF0000>>2
	return uint64(uint32(x)) | x>>32<<28, bits.TrailingZeros64(ends)/8 + 1
}

// Word returns the varint of x, which must be at most MaxWord, in a word's lowest bytes.
func Word(x uint64) (word uint64, size int) {
	size = (bits.Len64(x|1) + 6) / 7
	x = x&0x0FFFFFFF | x>>28<<32
	x = x&0x00003FFF00003FFF | x&0x0FFFC0000FFFC000<<2
	return x&0x007F007F007F007F | x&0x3F803F803F803F80<<1 | highBits>>(72-8*uint(size)), size
}

// Append is binary.AppendUvarint, but may also overwrite what lies beyond the result in dst's capacity.
func Append(dst []byte, x uint64) []byte {
	if x > MaxWord || cap(dst)-len(dst) < WordBytes {
		return binary.AppendUvarint(dst, x)
	}
	word, size := Word(x)
	return binary.LittleEndian.AppendUint64(dst, word)[:len(dst)+size]
}

// Zigzag maps signed numbers to unsigned ones, as binary.AppendVarint does.
func Zigzag(n int64) uint64 { return uint64(n<<1 ^ n>>63) }

// Unzigzag undoes Zigzag.
func Unzigzag(x uint64) int64 { return int64(x>>1) ^ -int64(x&1) }
