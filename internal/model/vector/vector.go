// Package vector holds the loops that touch every sample of an export or a query: packing
// and unpacking integers, turning them into floats, the checksum, Huffman codes, and PromQL's totals and operators.
//
// Each loop exists in plain Go, and in AVX-512 assembly that internal/dev/asmgen
// writes. The dearest also exist in AVX2, and two of the totals only in that.
// All give the same bits, and the fastest
// that the processor has is used. GODEBUG=cpu.avx512f=off,cpu.avx2=off hides both.
//
// Integer arithmetic wraps. A line is the points start + (i+1)×step, from i = 0.
// A loop's output may be the very memory of its input, but not overlap it otherwise.
// The plain loops take four elements a turn, which the compiler does not do by itself.
//
//	vector.Pack(dst, residuals, 3) // three bits for each
package vector

//go:generate go run -C ../../dev/asmgen . -pkg vector -out ../../model/vector/assembly_amd64.s -stubs ../../model/vector/assembly_amd64.go

// loops is one implementation of the package. The exported functions check
// every length before they call it, because assembly does not.
type loops struct {
	fillLine       func(x []int64, start, step int64)
	stretch        func(x []int64, origin, unit int64)
	followsLine    func(x []int64, start, step int64) int
	rises          func(x []int64, previous int64) bool
	spread         func(x []int64, origin int64) uint64
	lineRange      func(x []int64, start, step int64) (low, high int64)
	deltaRange     func(x []int64, previous, step int64) (low, high int64)
	subtractLine   func(residuals, x []int64, start, step int64)
	subtractDeltas func(residuals, x []int64, previous, step int64)

	pack         func(dst []byte, x []int64, width uint)
	unpackLine   func(x []int64, src []byte, width uint, start, step int64)
	unpackDeltas func(x []int64, src []byte, width uint, previous, step int64)

	splitBytes func(dst []byte, values []float64)
	packShorts func(dst []byte, x []uint16, width uint)
	packCodes  func(dst, src []byte, code *Code) (bits int)

	zigzagDeltas func(residuals, x []int64, previous, step int64) uint64
	findOnes     func(places, src []byte) int
	unpackRice   func(x []int64, src []byte, width uint, ones []byte, previous, step int64)

	divide   func(values []float64, x []int64, divisor float64)
	multiply func(values []float64, x []int64, factor float64)
	narrow   func(values []float64)
	truncate func(x []int64, values []float64)
	round    func(x []int64, values []float64, factor float64)

	sum          func(values []float64, times []int64, start, step int64) (total uint64, hasNaN bool)
	divideAndSum func(values []float64, x []int64, divisor float64, times []int64, start, step int64) uint64

	extremes      func(values []float64) (low, high float64)
	addExactly    func(high, low, terms []float64, limit float64) (done int)
	sumSideBySide func(sums *Sums, a, b, c, d []float64)

	countPoints, keepLeast, keepGreatest func(held, values []float64)
	compute                              func(dst, left, right []float64, op uint64)
	compare                              func(dst, left, right, kept []float64, holds uint64, otherwise float64)
	extrapolations                       func(factors []float64, before, after, intervals []int64, width int64, divisor float64)
}

var plain = loops{
	fillLine, stretch, followsLine, rises, spread, lineRange, deltaRange, subtractLine, subtractDeltas,
	pack, unpackLine, unpackDeltas,
	splitBytes, packShorts, packCodes,
	zigzagDeltas, findOnes, unpackRice,
	divide, multiply, narrow, truncate, round,
	sum, divideAndSum,
	extremes, addExactly, sumSideBySide,
	countPoints, keepLeast, keepGreatest, compute, compare, extrapolations,
}

var fastest = available()[len(available())-1]
