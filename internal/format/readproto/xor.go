package readproto

import (
	"encoding/binary"
	"math"
	"math/bits"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

// appendXOR appends samples as one of Prometheus's XOR chunks, byte for byte as
// its chunkenc package would. That package writes a byte at a time through an
// interface, which made it most of a read's cost.
func appendXOR(dst []byte, s chunk.Samples) []byte {
	previous := math.Float64bits(s.Values[0])
	dst = binary.BigEndian.AppendUint16(dst, uint16(s.Len()))
	dst = binary.AppendVarint(dst, s.Times[0])
	dst = binary.BigEndian.AppendUint64(dst, previous)
	if s.Len() == 1 {
		return dst
	}
	interval := s.Times[1] - s.Times[0]
	dst = binary.AppendUvarint(dst, uint64(interval))

	var w word
	leading, trailing := 64, 0 // zeros around the window of bits that values differ in; none yet
	for i := 1; i < len(s.Times); i++ {
		if i > 1 {
			next := s.Times[i] - s.Times[i-1]
			if code, n := timeCode(next - interval); n > 0 {
				dst, w = w.put(dst, code, n)
			} else {
				dst, w = w.put(dst, 0b1111, 4)
				dst, w = w.put(dst, uint64(next-interval), 64)
			}
			interval = next
		}

		value := math.Float64bits(s.Values[i])
		difference := value ^ previous
		previous = value
		if difference == 0 {
			dst, w = w.put(dst, 0, 1)
			continue
		}
		code, n := uint64(0b10), uint(2)
		l, t := min(bits.LeadingZeros64(difference), 31), bits.TrailingZeros64(difference)
		if l < leading || t < trailing {
			leading, trailing = l, t
			code, n = 0b11<<11|uint64(l)<<6|uint64(64-l-t)&63, 13
		}
		dst, w = w.put(dst, code, n)
		dst, w = w.put(dst, difference>>trailing, uint(64-leading-trailing))
	}
	return binary.BigEndian.AppendUint64(dst, w.bits)[:len(dst)+int(w.used+7)/8]
}

// timeCode returns the n bits that stand for a change of interval. If n is 0, it needs the long form.
func timeCode(change int64) (code uint64, n uint) {
	switch {
	case change == 0:
		return 0, 1
	case -(1<<13) < change && change <= 1<<13:
		return 0b10<<14 | uint64(change)&(1<<14-1), 16
	case -(1<<16) < change && change <= 1<<16:
		return 0b110<<17 | uint64(change)&(1<<17-1), 20
	case -(1<<19) < change && change <= 1<<19:
		return 0b1110<<20 | uint64(change)&(1<<20-1), 24
	default:
		return 0, 0
	}
}

// A word gathers fewer than 64 bits, from its top down. It is passed by value so that it stays in registers.
type word struct {
	bits uint64
	used uint
}

// put adds the low n bits of v, from 1 to 64, and appends the word to dst if that fills it.
func (w word) put(dst []byte, v uint64, n uint) ([]byte, word) {
	v <<= (64 - n) & 63
	full := w.bits | v>>(w.used&63)
	if w.used+n < 64 {
		return dst, word{full, w.used + n}
	}
	return binary.BigEndian.AppendUint64(dst, full), word{v << (64 - w.used), w.used + n - 64}
}
