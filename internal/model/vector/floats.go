package vector

import (
	"math"

	"github.com/parquet-go/parquet-go/encoding/bytestreamsplit"
)

// Divide sets values[i] to float64(x[i]) / divisor, which is a power of ten from 1 to 10^22.
func Divide(values []float64, x []int64, divisor float64) {
	fastest.divide(values[:len(x)], x, divisor)
}

func divide(values []float64, x []int64, divisor float64) {
	done := 0
	if divisor <= maxQuickDivisor {
		done = divideQuickly(values, x, divisor)
	}
	for i := done; i < len(x); i++ {
		values[i] = float64(x[i]) / divisor
	}
}

const maxQuickDivisor = 1e7

// divideQuickly divides by a power of ten in under half the time of a division,
// with the same result, for as long as the integers fit 32 bits. It returns how
// many it did.
//
// The reciprocal is split in two. The high part has 22 bits, so its product is
// exact, and the sum is within 2^-72 of the quotient before it is rounded. No
// quotient by 10^e lies nearer than 2^-54 / 5^e to a tie between two floats, so
// up to e = 7 both round alike, whether or not the compiler fuses the operations.
func divideQuickly(values []float64, x []int64, divisor float64) (done int) {
	high := math.Float64frombits(math.Float64bits(1/divisor) &^ (1<<31 - 1))
	low := (1 - high*divisor) / divisor
	values = values[:len(x)]
	for i := 0; i < len(x)-3; i += 4 {
		const half = 1 << 31
		if ((x[i]+half)|(x[i+1]+half)|(x[i+2]+half)|(x[i+3]+half))>>32 != 0 {
			return i
		}
		a, b, c, d := float64(x[i]), float64(x[i+1]), float64(x[i+2]), float64(x[i+3])
		values[i], values[i+1], values[i+2], values[i+3] = a*high+a*low, b*high+b*low, c*high+c*low, d*high+d*low
	}
	return len(x) &^ 3
}

// Multiply sets values[i] to float64(x[i]) × factor.
func Multiply(values []float64, x []int64, factor float64) {
	fastest.multiply(values[:len(x)], x, factor)
}

func multiply(values []float64, x []int64, factor float64) {
	values = values[:len(x)]
	i := 0
	for ; i < len(x)-3; i += 4 {
		a, b, c, d := float64(x[i]), float64(x[i+1]), float64(x[i+2]), float64(x[i+3])
		values[i], values[i+1], values[i+2], values[i+3] = a*factor, b*factor, c*factor, d*factor
	}
	for ; i < len(x); i++ {
		values[i] = float64(x[i]) * factor
	}
}

// Narrow rounds each value to a float32.
func Narrow(values []float64) { fastest.narrow(values) }

func narrow(values []float64) {
	for i, v := range values {
		values[i] = float64(float32(v))
	}
}

// Truncate sets x[i] to int64(values[i]).
func Truncate(x []int64, values []float64) { fastest.truncate(x[:len(values)], values) }

func truncate(x []int64, values []float64) {
	x = x[:len(values)]
	for i, v := range values {
		x[i] = int64(v)
	}
}

// Round sets x[i] to Nearest(values[i] × factor).
func Round(x []int64, values []float64, factor float64) {
	fastest.round(x[:len(values)], values, factor)
}

func round(x []int64, values []float64, factor float64) {
	x = x[:len(values)]
	for i, v := range values {
		x[i] = Nearest(v * factor)
	}
}

// SplitBytes writes the least significant byte of each value to dst, then the next byte of each, and so on.
func SplitBytes(dst []byte, values []float64) { fastest.splitBytes(dst[:8*len(values)], values) }

func splitBytes(dst []byte, values []float64) {
	_, _ = new(bytestreamsplit.Encoding).EncodeDouble(dst[:0], values) // in place, as there is room; it cannot fail
}

// Nearest returns the integer nearest to v. From 2^51 on it returns some other integer.
func Nearest(v float64) int64 {
	// Adding this pushes the fraction out of the mantissa, and leaves the integer in its low bits.
	const pusher = 3 << 51
	// The conversion keeps the compiler from fusing the sum with the caller's product.
	return int64(math.Float64bits(float64(v)+pusher) - math.Float64bits(pusher))
}
