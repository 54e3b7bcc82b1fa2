package vector

import (
	"encoding/binary"

	"github.com/parquet-go/bitpack"
	"github.com/parquet-go/bitpack/unsafecast"
)

// maxVectorWidth is the greatest width that the assembly packs and unpacks.
const maxVectorWidth = 56

func forWidth(width uint) *loops {
	if width > maxVectorWidth {
		return &plain
	}
	return fastest
}

// PackedBytes returns the size of n integers of a width in bits.
func PackedBytes(n int, width uint) int { return bitpack.ByteCount(width * uint(n)) }

// Pack writes the low width bits of each of x to dst, from the least significant bit on, as Parquet does.
func Pack(dst []byte, x []int64, width uint) {
	forWidth(width).pack(dst[:PackedBytes(len(x), width)], x, width)
}

func pack(dst []byte, x []int64, width uint) {
	if width > 0 {
		bitpack.Pack(dst, x, width)
	}
}

// PackShorts is Pack for groups of eight integers that fit a width from 1 to 16. dst needs Slack.
func PackShorts(dst []byte, x []uint16, width uint) {
	if width-1 >= 16 || len(x)%8 != 0 {
		panic("vector: too wide integers, or a part of a group")
	}
	fastest.packShorts(dst[:PackedBytes(len(x), width)+Slack], x, width)
}

func packShorts(dst []byte, x []uint16, width uint) {
	const evenShorts, lowHalf = 0x0000_FFFF_0000_FFFF, 1<<32 - 1
	if width == 16 {
		copy(dst, unsafecast.Slice[byte](x))
		return
	}
	// Close the gaps between neighbours, then between pairs, and then between fours.
	single, pair, four := (16-width)&63, (32-2*width)&63, 4*width
	for i, group := range unsafecast.Slice[[2]uint64](x) {
		a, b := group[0], group[1]
		a, b = a&evenShorts|a&^evenShorts>>single, b&evenShorts|b&^evenShorts>>single
		a, b = a&lowHalf|a&^lowHalf>>pair, b&lowHalf|b&^lowHalf>>pair
		at := uint(i) * width
		out := dst[at : at+16]
		binary.LittleEndian.PutUint64(out, a|b<<(four&63))
		binary.LittleEndian.PutUint64(out[8:], b>>(-four&63))
	}
}

// UnpackLine undoes SubtractLine and Pack. It is faster if src goes on after the packed bytes.
func UnpackLine(x []int64, src []byte, width uint, start, step int64) {
	requirePacked(x, src, width)
	forWidth(width).unpackLine(x, src, width, start, step)
}

func unpackLine(x []int64, src []byte, width uint, v, step int64) {
	unpack(x, src, width)
	i := 0
	for ; step == 0 && i < len(x)-3; i += 4 {
		x[i] += v
		x[i+1] += v
		x[i+2] += v
		x[i+3] += v
	}
	for ; i < len(x)-3; i, v = i+4, v+4*step {
		x[i] += v + step
		x[i+1] += v + 2*step
		x[i+2] += v + 3*step
		x[i+3] += v + 4*step
	}
	for ; i < len(x); i++ {
		v += step
		x[i] += v
	}
}

// UnpackDeltas undoes SubtractDeltas and Pack. It is faster if src goes on after the packed bytes.
func UnpackDeltas(x []int64, src []byte, width uint, previous, step int64) {
	requirePacked(x, src, width)
	forWidth(width).unpackDeltas(x, src, width, previous, step)
}

func unpackDeltas(x []int64, src []byte, width uint, v, step int64) {
	unpack(x, src, width)
	i := 0
	for ; i < len(x)-3; i += 4 {
		a := v + (x[i] + step)
		b := a + (x[i+1] + step)
		c := b + (x[i+2] + step)
		v = c + (x[i+3] + step)
		x[i], x[i+1], x[i+2], x[i+3] = a, b, c, v
	}
	for ; i < len(x); i++ {
		v += x[i] + step
		x[i] = v
	}
}

func requirePacked(x []int64, src []byte, width uint) {
	if width > 64 || len(x) > MaxUnpacked || len(src) < PackedBytes(len(x), width) {
		panic("vector: too many or too wide integers to unpack")
	}
}

// MaxUnpacked is how many integers one call may unpack.
const MaxUnpacked = 128

func unpack(x []int64, src []byte, width uint) {
	switch {
	case width == 0:
		clear(x)
	case len(src) >= PackedBytes(len(x), width)+bitpack.PaddingInt64:
		bitpack.Unpack(x, src, width)
	default: // the library reads past the end
		var padded [8*MaxUnpacked + bitpack.PaddingInt64]byte
		copy(padded[:], src)
		bitpack.Unpack(x, padded[:], width)
	}
}
