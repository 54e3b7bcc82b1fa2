package vector

import (
	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/series"
)

// Sum adds up the series.Term of each value. If times is empty, they are the line
// of start and step. If there is a NaN among the values, the total means nothing.
func Sum(values []float64, times []int64, start, step int64) (total uint64, hasNaN bool) {
	if len(times) > 0 {
		times = times[:len(values)]
	}
	return fastest.sum(values, times, start, step)
}

// DivideAndSum is Divide and then Sum, in less time.
func DivideAndSum(values []float64, x []int64, divisor float64, times []int64, start, step int64) uint64 {
	if len(times) > 0 {
		times = times[:len(x)]
	}
	return fastest.divideAndSum(values[:len(x)], x, divisor, times, start, step)
}

// bitsOf lets a loop load values as integers, which saves a slow move between register files.
func bitsOf(values []float64) []uint64 { return unsafecast.Slice[uint64](values)[:len(values)] }

func sum(values []float64, times []int64, start, step int64) (total uint64, hasNaN bool) {
	bits := bitsOf(values)
	var done int
	if len(times) > 0 {
		total, done = sumListed(bits, times)
	} else {
		total, done = sumEven(bits, series.Salt(start+step), series.Salt(step))
	}
	for i := done; i < len(bits); i++ {
		if IsNaN(bits[i]) {
			return 0, true
		}
		t := start + int64(i+1)*step
		if len(times) > 0 {
			t = times[i]
		}
		total += series.Term(t, bits[i])
	}
	return total, false
}

// IsNaN reports whether the float with these bits is a NaN.
func IsNaN(bits uint64) bool { return bits<<1 > 0x7FF<<53 }

// sumListed adds up terms until it meets a NaN or has fewer than four left, and returns how many it did.
func sumListed(bits []uint64, times []int64) (total uint64, done int) {
	bits = bits[:len(times)]
	for i := 0; i < len(times)-3; i += 4 {
		a, b, c, d := bits[i], bits[i+1], bits[i+2], bits[i+3]
		if IsNaN(a) || IsNaN(b) || IsNaN(c) || IsNaN(d) {
			return total, i
		}
		total += series.Term(times[i], a) + series.Term(times[i+1], b)
		total += series.Term(times[i+2], c) + series.Term(times[i+3], d)
	}
	return total, len(times) &^ 3
}

// sumEven is sumListed for even times, whose salts are even too.
func sumEven(bits []uint64, salt, step uint64) (total uint64, done int) {
	for i := 0; i < len(bits)-3; i += 4 {
		a, b, c, d := bits[i], bits[i+1], bits[i+2], bits[i+3]
		if IsNaN(a) || IsNaN(b) || IsNaN(c) || IsNaN(d) {
			return total, i
		}
		total, salt = total+series.Mix(a^salt), salt+step
		total, salt = total+series.Mix(b^salt), salt+step
		total, salt = total+series.Mix(c^salt), salt+step
		total, salt = total+series.Mix(d^salt), salt+step
	}
	return total, len(bits) &^ 3
}

// lead is how many samples the divisions run ahead of the sum. They use another
// part of the processor, and cost almost nothing as long as no term waits for one.
const lead = 16

func divideAndSum(values []float64, x []int64, divisor float64, times []int64, start, step int64) (total uint64) {
	var summed int
	divided := min(lead, len(x))
	divide(values, x[:divided], divisor)
	ahead, bits := values[divided:], bitsOf(values)
	if len(times) > 0 {
		total, summed = divideAheadListed(ahead, x[divided:], divisor, bits, times)
		times = times[summed:]
	} else {
		total, summed = divideAheadEven(ahead, x[divided:], divisor, bits, series.Salt(start+step), series.Salt(step))
	}
	divided += summed
	divide(values[divided:], x[divided:], divisor)
	rest, _ := sum(values[summed:], times, start+int64(summed)*step, step)
	return total + rest
}

// divideAheadListed divides x into ahead, adds up as many terms of bits, and returns how many that is.
func divideAheadListed(ahead []float64, x []int64, by float64, bits []uint64, times []int64) (total uint64, n int) {
	ahead, bits, times = ahead[:len(x)], bits[:len(x)], times[:len(x)]
	for i := 0; i < len(x)-3; i += 4 {
		ahead[i], total = float64(x[i])/by, total+series.Term(times[i], bits[i])
		ahead[i+1], total = float64(x[i+1])/by, total+series.Term(times[i+1], bits[i+1])
		ahead[i+2], total = float64(x[i+2])/by, total+series.Term(times[i+2], bits[i+2])
		ahead[i+3], total = float64(x[i+3])/by, total+series.Term(times[i+3], bits[i+3])
	}
	return total, len(x) &^ 3
}

func divideAheadEven(ahead []float64, x []int64, by float64, bits []uint64, salt, step uint64) (total uint64, n int) {
	ahead, bits = ahead[:len(x)], bits[:len(x)]
	for i := 0; i < len(x)-3; i += 4 {
		ahead[i], total, salt = float64(x[i])/by, total+series.Mix(bits[i]^salt), salt+step
		ahead[i+1], total, salt = float64(x[i+1])/by, total+series.Mix(bits[i+1]^salt), salt+step
		ahead[i+2], total, salt = float64(x[i+2])/by, total+series.Mix(bits[i+2]^salt), salt+step
		ahead[i+3], total, salt = float64(x[i+3])/by, total+series.Mix(bits[i+3]^salt), salt+step
	}
	return total, len(x) &^ 3
}
