package vector

import (
	"encoding/binary"
	"math/bits"
)

// A Rice code splits a number into its low bits and a quotient, which is written
// in unary: that many zeros, and a one. The low bits of many numbers are packed
// together, apart from their quotients, so that both can be read a vector at a time.

// mostCounted keeps the total of 32 residuals from overflowing.
const mostCounted = 1 << 58

// ZigzagDeltas is SubtractDeltas, but numbers the results 0, -1, 1, -2 and so on
// as 0, 1, 2, 3. It returns their total, in which none counts as more than 2^58.
func ZigzagDeltas(residuals, x []int64, previous, step int64) uint64 {
	return fastest.zigzagDeltas(residuals[:len(x)], x, previous, step)
}

func zigzagDeltas(residuals, x []int64, previous, step int64) (total uint64) {
	residuals = residuals[:len(x)]
	for i, v := range x {
		delta := v - previous - step
		zigzag := delta<<1 ^ delta>>63
		residuals[i], previous = zigzag, v
		total += min(uint64(zigzag), mostCounted)
	}
	return total
}

// MaxUnaryBytes is how much unary code Ones can take.
const MaxUnaryBytes = 64

// Ones is the space for the places of the ones in a unary code.
type Ones struct {
	// The assembly writes a whole vector after the last place.
	places [1 + 8*MaxUnaryBytes + 64]byte
}

// Find returns -1, and then the number of each bit of src that is set, all modulo 256.
// The result is valid until the next call.
func (o *Ones) Find(src []byte) []byte {
	if len(src) > MaxUnaryBytes {
		panic("vector: too much unary code")
	}
	o.places[0] = 0xFF
	count := fastest.findOnes(o.places[1:], src)
	return o.places[:1+count]
}

// A onesTable has for each byte the places of its ones, a byte each, and their number.
type onesTable struct {
	places [256]uint64
	counts [256]uint8
}

var onesOf = func() (table onesTable) {
	for b := range 256 {
		for rest := uint8(b); rest != 0; rest &= rest - 1 {
			table.places[b] |= uint64(bits.TrailingZeros8(rest)) << (8 * table.counts[b])
			table.counts[b]++
		}
	}
	return table
}()

func findOnes(places, src []byte) (count int) {
	const everyByte = 0x0101_0101_0101_0101
	for i, b := range src {
		binary.LittleEndian.PutUint64(places[count:count+8], onesOf.places[b]|uint64(uint8(8*i))*everyByte)
		count += int(onesOf.counts[b])
	}
	return count
}

// UnpackRice undoes ZigzagDeltas. The low width bits of the residuals are packed
// in src, and the quotient of x[i] is the number of zeros from ones[i] to ones[i+1].
func UnpackRice(x []int64, src []byte, width uint, ones []byte, previous, step int64) {
	requirePacked(x, src, width)
	forWidth(width).unpackRice(x, src, width, ones[:len(x)+1], previous, step)
}

func unpackRice(x []int64, src []byte, width uint, ones []byte, v, step int64) {
	unpack(x, src, width)
	last, unit := ones[0], uint64(1)<<width
	for i, place := range ones[1:][:len(x)] {
		zigzag := uint64(x[i]) | uint64(place-last-1)*unit
		v += step + (int64(zigzag>>1) ^ -int64(zigzag&1))
		x[i], last = v, place
	}
}
