package chunk

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/parquet-go/bitpack"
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
	minRun   = 32   // a shorter run saves less than its header costs
)

// A columnWriter holds the scratch space for encoding columns.
type columnWriter struct {
	offsets, deltas [blockLen]int64
	scaled          []int64
}

// append encodes x. Line blocks rise by slope.
func (w *columnWriter) append(dst []byte, x []int64, slope int64) []byte {
	if runLen(x) == len(x) {
		return appendRun(append(dst, 1), 0, x)
	}
	unit := commonUnit(x)
	dst = binary.AppendUvarint(dst, uint64(unit))
	if unit > 1 {
		dst = binary.AppendVarint(dst, x[0])
		w.scaled = resize(w.scaled, len(x))
		for i, v := range x {
			w.scaled[i] = (v - x[0]) / unit
		}
		x, slope = w.scaled, slope/unit
	}
	for previous := int64(0); len(x) > 0; {
		n := runLen(x)
		if n >= minRun || n == len(x) {
			dst = appendRun(dst, previous, x[:n])
		} else {
			n = min(blockLen, len(x))
			dst = w.appendBlock(dst, previous, x[:n], slope)
		}
		previous, x = x[n-1], x[n:]
	}
	return dst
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

// runLen returns how many integers at the start of x are evenly spaced.
func runLen(x []int64) int {
	if len(x) < 2 {
		return len(x)
	}
	next, step := x[0], x[1]-x[0]
	for i, v := range x {
		if v != next {
			return i
		}
		next += step
	}
	return len(x)
}

func appendHeader(dst []byte, tag byte, start, step int64) []byte {
	return binary.AppendVarint(binary.AppendVarint(append(dst, tag), start), step)
}

func appendRun(dst []byte, previous int64, x []int64) []byte {
	var step int64
	if len(x) > 1 {
		step = x[1] - x[0]
	}
	return binary.AppendUvarint(appendHeader(dst, 0, x[0]-step-previous, step), uint64(len(x)))
}

// appendBlock encodes x, which is not a run, in the narrower of the two packed shapes.
func (w *columnWriter) appendBlock(dst []byte, previous int64, x []int64, slope int64) []byte {
	offsets, deltas := w.offsets[:len(x)], w.deltas[:len(x)]
	lowOffset, lineWidth := fitLine(offsets, x, slope)
	lowDelta, deltaWidth := fitDeltas(deltas, x)
	if deltaWidth < lineWidth {
		dst = appendHeader(dst, byte(deltaWidth)|deltaBit, x[0]-lowDelta-previous, lowDelta)
		return appendPacked(dst, deltas, lowDelta, deltaWidth)
	}
	dst = appendHeader(dst, byte(lineWidth), lowOffset-previous, slope)
	return appendPacked(dst, offsets, lowOffset, lineWidth)
}

// fitLine stores x's offsets from a line, and returns the lowest and the width of their range.
func fitLine(offsets, x []int64, slope int64) (low int64, width uint) {
	offsets = offsets[:len(x)]
	low = x[0] - slope
	high, line := low, int64(0)
	for i, v := range x {
		line += slope
		offsets[i] = v - line
		low, high = min(low, v-line), max(high, v-line)
	}
	return low, uint(bits.Len64(uint64(high - low)))
}

// fitDeltas is like fitLine, for the differences between neighbours.
func fitDeltas(deltas, x []int64) (low int64, width uint) {
	deltas = deltas[:len(x)]
	low = x[1] - x[0]
	high, previous := low, x[0]-low
	for i, v := range x {
		deltas[i] = v - previous
		low, high = min(low, v-previous), max(high, v-previous)
		previous = v
	}
	deltas[0] = low
	return low, uint(bits.Len64(uint64(high - low)))
}

// appendPacked appends x[i]-low in width bits each. It overwrites x.
func appendPacked(dst []byte, x []int64, low int64, width uint) []byte {
	for i := range x {
		x[i] -= low
	}
	at := len(dst)
	dst = resize(dst, at+bitpack.ByteCount(width*uint(len(x))))
	bitpack.Pack(dst[at:], x, width)
	return dst
}

// resize returns s with length n, keeping its contents.
func resize[T any](s []T, n int) []T {
	if n > cap(s) {
		s = slices.Grow(s, n-len(s))
	}
	return s[:n]
}
