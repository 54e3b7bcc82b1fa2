package vector

import "kestrelgrid.example/sluice/internal/model/series"

// avx2 has the checksum in assembly, as far as that goes, and the plain loops for all else.
var avx2 = func() loops {
	l := plain
	l.sum = func(values []float64, times []int64, start, step int64) (uint64, bool) {
		salts := firstSalts(start, step)
		total, done := sumAVX2(values, times, &salts, series.Salt(4*step))
		rest, hasNaN := sum(values[done:], times[min(done, len(times)):], start+int64(done)*step, step)
		return total + rest, hasNaN
	}
	l.divideAndSum = func(values []float64, x []int64, divisor float64, times []int64, start, step int64) uint64 {
		salts := firstSalts(start, step)
		total, done := divideAndSumAVX2(values, x, divisor, times, &salts, series.Salt(4*step))
		times = times[min(done, len(times)):]
		return total + divideAndSum(values[done:], x[done:], divisor, times, start+int64(done)*step, step)
	}
	return l
}()

func firstSalts(start, step int64) (salts [4]uint64) {
	for i := range salts {
		salts[i] = series.Salt(start + int64(i+1)*step)
	}
	return salts
}
