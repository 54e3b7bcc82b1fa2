package chunk

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"kestrelgrid.example/sluice/internal/model/vector"
)

// A column is a sequence of integers, stored as blocks. Each block has a start,
// a step, and one of three shapes. All arithmetic wraps, so any integers fit.
//
//	run:   x[i] = start + (i+1)×step
//	line:  x[i] = start + (i+1)×step + residual[i]
//	delta: x[i] = x[i-1] + step + residual[i], where x[-1] is start
//
// A block's first byte holds the residuals' width in bits, which is 0 for a run.
const (
	blockLen = 128  // integers in a line or delta block, unless the column ends first
	deltaBit = 0x80 // in a block's first byte
	noUnit   = 1    // a column's first byte, unless its integers are multiples of a greater unit
	minRun   = 32   // a shorter run saves less than its header costs
)

// A columnWriter holds the scratch space for encoding columns.
type columnWriter struct {
	residuals [blockLen]int64
	scaled    []int64
}

// append encodes x. Line blocks rise by slope.
func (w *columnWriter) append(dst []byte, x []int64, slope int64) []byte {
	// Runs gain nothing from a unit, so look for one only if there is more than runs.
	runs, done := appendRuns(append(dst, noUnit), x, 0)
	if done == len(x) {
		return runs
	}
	if unit := commonUnit(x); unit == noUnit {
		dst = runs
	} else {
		dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(unit)), x[0])
		w.scaled = resize(w.scaled, len(x))
		for i, v := range x {
			w.scaled[i] = (v - x[0]) / unit
		}
		x, slope = w.scaled, slope/unit
		dst, done = appendRuns(dst, x, 0)
	}
	for done < len(x) {
		end := min(done+blockLen, len(x))
		dst, done = appendRuns(w.appendBlock(dst, before(x, done), x[done:end], slope), x, end)
	}
	return dst
}

// before returns the integer to which the start of a block at index i is relative.
func before(x []int64, i int) int64 {
	if i == 0 {
		return 0
	}
	return x[i-1]
}

// commonUnit returns the greatest number that divides every x[i]-x[0], or 1. It
// finds whole seconds, memory pages, and the zero bits of a widened float32.
func commonUnit(x []int64) int64 {
	var unit, previous int64
	for _, v := range x {
		offset := v - x[0]
		if offset == previous {
			continue
		}
		previous = offset
		for offset != 0 {
			unit, offset = offset, unit%offset
		}
		if unit == 1 || unit == -1 {
			break
		}
	}
	return max(unit, -unit, 1)
}

func appendHeader(dst []byte, tag byte, start, step int64) []byte {
	return binary.AppendVarint(binary.AppendVarint(append(dst, tag), start), step)
}

func appendRun(dst []byte, start, step int64, n int) []byte {
	return binary.AppendUvarint(appendHeader(dst, 0, start, step), uint64(n))
}

// appendRuns encodes the runs that follow each other from index i on, and returns where they end.
func appendRuns(dst []byte, x []int64, i int) (_ []byte, end int) {
	for i < len(x) {
		n := runLen(x[i:])
		if n < minRun && i+n < len(x) {
			break
		}
		step := x[i+min(n-1, 1)] - x[i]
		dst = appendRun(dst, x[i]-step-before(x, i), step, n)
		i += n
	}
	return dst, i
}

// runLen returns how many integers at the start of x are evenly spaced.
func runLen(x []int64) int {
	if len(x) < 3 {
		return len(x)
	}
	step := x[1] - x[0]
	if x[2]-x[1] != step {
		return 2
	}
	return vector.FollowsLine(x, x[0]-step, step)
}

// A fit is one way to pack a block: its residuals lie from start on, and need width bits.
type fit struct {
	delta       bool
	start, step int64
	span        uint64 // the greatest residual
}

func (f fit) width() uint { return uint(bits.Len64(f.span)) }

func fitLine(x []int64, slope int64) fit {
	low, high := vector.LineRange(x, x[0]-slope, slope)
	return fit{start: x[0] - slope + low, step: slope, span: uint64(high - low)}
}

func fitDeltas(x []int64) fit {
	low, high := vector.DeltaRange(x[1:], x[0], 0)
	return fit{delta: true, start: x[0] - low, step: low, span: uint64(high - low)}
}

// bestFit returns the narrowest way to pack x, which is not a run.
func bestFit(x []int64, slope int64) fit {
	best := fitLine(x, slope)
	if trend, drift := trendOf(x); trend != slope && drift > best.span/4 {
		if sloping := fitLine(x, trend); sloping.width() < best.width() {
			best = sloping
		}
	}
	// Part of a block never needs more bits than all of it, so its first deltas mostly save a pass.
	if fitDeltas(x[:min(len(x), 17)]).width() < best.width() {
		if deltas := fitDeltas(x); deltas.width() < best.width() {
			best = deltas
		}
	}
	return best
}

// trendOf estimates a whole block's slope from its two ends, and how far that takes it.
func trendOf(x []int64) (slope int64, drift uint64) {
	if len(x) < blockLen {
		return 0, 0
	}
	const ends, apart = 8, blockLen - 8
	var rise int64
	for i, v := range x[:ends] {
		rise += x[apart+i] - v
	}
	slope = (2*rise/(ends*apart) + 1 + rise>>63*2) / 2 // rounded to the nearest
	return slope, uint64(max(slope, -slope)) * blockLen
}

// appendBlock encodes x, which is not a run.
func (w *columnWriter) appendBlock(dst []byte, previous int64, x []int64, slope int64) []byte {
	f := bestFit(x, slope)
	residuals, tag := w.residuals[:len(x)], byte(f.width())
	if f.delta {
		vector.SubtractDeltas(residuals, x, f.start, f.step)
		tag |= deltaBit
	} else {
		vector.SubtractLine(residuals, x, f.start, f.step)
	}
	return appendPacked(appendHeader(dst, tag, f.start-previous, f.step), residuals, f.width())
}

func appendPacked(dst []byte, x []int64, width uint) []byte {
	at := len(dst)
	dst = resize(dst, at+vector.PackedBytes(len(x), width))
	vector.Pack(dst[at:], x, width)
	return dst
}

// resize returns s with length n, keeping its contents.
func resize[T any](s []T, n int) []T {
	if n > cap(s) {
		s = slices.Grow(s, n-len(s))
	}
	return s[:n]
}
