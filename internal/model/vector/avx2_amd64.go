package vector

import "kestrelgrid.example/sluice/internal/model/series"

// avx2 has the dearest loops in assembly, as far as whole strides go, and the plain loops for all else.
var avx2 = func() loops {
	l := plain
	l.sum, l.divideAndSum = sumNarrow, divideAndSumNarrow
	l.spread, l.lineRange = spreadNarrow, lineRangeNarrow
	l.fillLine, l.rises, l.subtractLine, l.subtractDeltas = fillLineNarrow, risesNarrow, subtractLineNarrow, subtractDeltasNarrow
	l.unpackLine, l.unpackDeltas, l.unpackRice = unpackLineNarrow, unpackDeltasNarrow, unpackRiceNarrow
	l.splitBytes, l.packShorts, l.packCodes = splitBytesNarrow, packShortsNarrow, packCodesNarrow
	l.extremes, l.addExactly, l.sumSideBySide = extremesNarrow, addExactlyNarrow, sumSideBySideNarrow
	return l
}()

func sumNarrow(values []float64, times []int64, start, step int64) (uint64, bool) {
	salts := firstSalts(start, step)
	total, done := sumAVX2(values, times, &salts, series.Salt(4*step))
	rest, hasNaN := sum(values[done:], times[min(done, len(times)):], start+int64(done)*step, step)
	return total + rest, hasNaN
}

func divideAndSumNarrow(values []float64, x []int64, divisor float64, times []int64, start, step int64) uint64 {
	salts := firstSalts(start, step)
	total, done := divideAndSumAVX2(values, x, divisor, times, &salts, series.Salt(4*step))
	times = times[min(done, len(times)):]
	return total + divideAndSum(values[done:], x[done:], divisor, times, start+int64(done)*step, step)
}

func firstSalts(start, step int64) (salts [4]uint64) {
	for i := range salts {
		salts[i] = series.Salt(start + int64(i+1)*step)
	}
	return salts
}

// narrowStride is how many integers a turn of a loop takes. The assembly needs one turn at least.
const narrowStride = 8

func spreadNarrow(x []int64, origin int64) uint64 {
	n := len(x) &^ (narrowStride - 1)
	if n == 0 {
		return spread(x, origin)
	}
	return spreadAVX2(x[:n], origin) | spread(x[n:], origin)
}

func lineRangeNarrow(x []int64, start, step int64) (low, high int64) {
	n := len(x) &^ (narrowStride - 1)
	if n == 0 || step != 0 {
		return lineRange(x, start, step)
	}
	low, high = rangeAVX2(x[:n], start)
	restLow, restHigh := lineRange(x[n:], start, 0)
	return min(low, restLow), max(high, restHigh)
}

func subtractLineNarrow(residuals, x []int64, start, step int64) {
	n := len(x) &^ (narrowStride - 1)
	if n > 0 {
		subtractLineAVX2(residuals, x[:n], start, step)
	}
	if n < len(x) {
		subtractLine(residuals[n:], x[n:], start+int64(n)*step, step)
	}
}

func fillLineNarrow(x []int64, start, step int64) {
	n := len(x) &^ (narrowStride - 1)
	if n > 0 {
		fillLineAVX2(x[:n], start, step)
	}
	fillLine(x[n:], start+int64(n)*step, step)
}

func risesNarrow(x []int64, previous int64) bool {
	n := len(x) &^ (narrowStride - 1)
	if n == 0 {
		return rises(x, previous)
	}
	return risesAVX2(x[:n], previous) != 0 && rises(x[n:], x[n-1])
}

func subtractDeltasNarrow(residuals, x []int64, previous, step int64) {
	n := len(x) &^ (narrowStride - 1)
	if n == 0 {
		subtractDeltas(residuals, x, previous, step)
		return
	}
	subtractDeltas(residuals[n:], x[n:], x[n-1], step) // first, since the residuals may replace x
	subtractDeltasAVX2(residuals, x[:n], previous, step)
}

// pairBytes is how much the assembly loads for two integers.
const pairBytes = 16

// A pairLayout says, for each of eight lanes, which of its pair's bytes it takes, and how many of their bits it drops.
//
//nolint:unused // only the assembly reads it
type pairLayout struct {
	bytes  [narrowStride][8]byte
	shifts [narrowStride]uint64
}

//nolint:unused // only the assembly reads it
var pairLayouts = func() (layouts [maxVectorWidth + 1]pairLayout) {
	for width := range layouts {
		for lane := range narrowStride {
			first := lane*width/8 - lane&^1*width/8
			for i := range 8 {
				layouts[width].bytes[lane][i] = byte(first + i)
			}
			layouts[width].shifts[lane] = uint64(lane * width % 8)
		}
	}
	return layouts
}()

// unpackable returns how many of x the assembly can unpack without reading past src.
func unpackable(x []int64, src []byte, width uint) int {
	n := len(x) &^ (narrowStride - 1)
	for n > 0 && PackedBytes(n, width)+pairBytes > len(src) {
		n -= narrowStride
	}
	return n
}

func unpackLineNarrow(x []int64, src []byte, width uint, start, step int64) {
	n := unpackable(x, src, width)
	if n > 0 {
		unpackLineAVX2(x[:n], src, width, start, step)
	}
	if n < len(x) {
		unpackLine(x[n:], src[PackedBytes(n, width):], width, start+int64(n)*step, step)
	}
}

func unpackDeltasNarrow(x []int64, src []byte, width uint, previous, step int64) {
	n := unpackable(x, src, width)
	if n > 0 {
		unpackDeltasAVX2(x[:n], src, width, previous, step)
		previous = x[n-1]
	}
	if n < len(x) {
		unpackDeltas(x[n:], src[PackedBytes(n, width):], width, previous, step)
	}
}

func unpackRiceNarrow(x []int64, src []byte, width uint, ones []byte, previous, step int64) {
	n := unpackable(x, src, width)
	if n > 0 {
		unpackRiceAVX2(x[:n], src, width, ones, previous, step)
		previous = x[n-1]
	}
	if n < len(x) {
		unpackRice(x[n:], src[PackedBytes(n, width):], width, ones[n:], previous, step)
	}
}

func splitBytesNarrow(dst []byte, values []float64) {
	const stride = 32
	last := len(values) - stride
	if last < 0 {
		splitBytes(dst, values)
		return
	}
	splitBytesAVX2(dst, len(values), values[:len(values)&^(stride-1)])
	splitBytesAVX2(dst[last:], len(values), values[last:]) // which does some again
}

func packShortsNarrow(dst []byte, x []uint16, width uint) {
	const stride = 16
	n := len(x) &^ (stride - 1)
	if n > 0 {
		packShortsAVX2(dst, x[:n], width)
	}
	packShorts(dst[PackedBytes(n, width):], x[n:], width)
}

func packCodesNarrow(dst, src []byte, code *Code) (bits int) {
	if len(src) == 0 {
		return packCodes(dst, src, code)
	}
	entries := widen(code)
	return bitsUnlessMissing(joinCodesBMI2(dst, src, &entries))
}

func extremesNarrow(values []float64) (low, high float64) {
	if len(values) < narrowStride {
		return extremes(values)
	}
	low, high = extremesAVX2(values)
	return low + 0, high + 0
}

func addExactlyNarrow(high, low, terms []float64, limit float64) int {
	done := addExactlyAVX2(high, low, terms, limit)
	return done + addExactly(high[done:], low[done:], terms[done:], limit)
}

func sumSideBySideNarrow(sums *Sums, a, b, c, d []float64) {
	sumSideBySideAVX2(&sums.Rounded, &sums.Lost, a, b, c, d)
}
