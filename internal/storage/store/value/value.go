// Package value encodes one float64 in 1 to 9 bytes, bit for bit. The leader encodes each
// live sample's value once, for the log. A decimal stays an integer from there to its chunk.
//
// A decimal is the uvarint 8×zigzag(digits) + places, for up to 6 places. Any other value is
// the byte 7 and its 8 bytes. A meter reading such as 230.57 takes 3 bytes.
//
//	encoded := value.Append(nil, 230.57)
//	v := value.ReadScaled(encoded).Float()
package value

import (
	"encoding/binary"

	"kestrelgrid.example/sluice/internal/base/varint"
)

// MaxBytes is the size of the longest encoding.
const MaxBytes = 9

const raw = 7

var powers = [raw]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6}

// Append appends the encoding of v to dst. It may overwrite more of its capacity.
func Append(dst []byte, v float64) []byte {
	s := Scale(v)
	if s.Places == raw {
		return binary.LittleEndian.AppendUint64(append(dst, raw), uint64(s.Integer))
	}
	return varint.Append(dst, varint.Zigzag(s.Integer)<<3|uint64(s.Places))
}

// Size returns the size of the encoding at the front of src, or 0 if it is malformed.
func Size(src []byte) int {
	if len(src) > 0 && src[0]&7 == raw {
		if len(src) < MaxBytes {
			return 0
		}
		return MaxBytes
	}
	if len(src) >= MaxBytes {
		if size := varint.Size(binary.LittleEndian.Uint64(src)); size <= varint.WordBytes {
			return size
		}
	}
	for i, b := range src[:min(len(src), MaxBytes)] {
		if b < 0x80 {
			return i + 1
		}
	}
	return 0
}

// Read decodes the value at the front of src, which must have a Size.
func Read(src []byte) (v float64, size int) {
	size = Size(src)
	return ReadScaled(src[:size]).Float(), size
}
