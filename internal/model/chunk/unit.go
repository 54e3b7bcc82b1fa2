package chunk

import (
	"math"
	"math/bits"
)

// commonUnit returns the greatest number that divides every x[i]-x[0], or 1. It
// finds whole seconds, memory pages, and the zero bits of a widened float32.
func commonUnit(x []int64) int64 {
	var unit int64
	d := divisor{inverse: 1} // divides only 0
	for _, v := range x {
		offset := v - x[0]
		if d.divides(offset) {
			continue
		}
		unit = gcd(unit, offset)
		if unit <= 1 {
			return 1
		}
		d = newDivisor(unit)
	}
	return max(unit, 1)
}

// gcd returns the greatest common divisor, which wraps if it is 2^63.
func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return max(a, -a)
}

// A divisor divides exactly with a multiplication, which is several times as
// fast as a division. See Warren, Hacker's Delight, sections 10-16 and 10-17.
type divisor struct {
	twos        int    // how often 2 divides it
	inverse     uint64 // of what is left, modulo 2^64
	maxQuotient uint64
}

func newDivisor(n int64) divisor {
	twos := bits.TrailingZeros64(uint64(n))
	odd := uint64(n) >> twos
	inverse := odd // right in its lowest 3 bits, and each step of Newton's method doubles them
	for range 5 {
		inverse *= 2 - odd*inverse
	}
	return divisor{twos, inverse, math.MaxUint64 / uint64(n)}
}

func (d divisor) divides(n int64) bool {
	return bits.RotateLeft64(uint64(max(n, -n))*d.inverse, -d.twos) <= d.maxQuotient
}

// quotients sets q[i] to (x[i]-x[0]) / d, which must leave no remainder.
func (d divisor) quotients(q, x []int64) {
	q = q[:len(x)]
	origin, twos := x[0], d.twos&63
	for i, v := range x {
		q[i] = (v - origin) >> twos * int64(d.inverse)
	}
}
