package chunk

import (
	"encoding/binary"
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

// appendBlock encodes x, which is not a run, in the narrower of the two packed shapes.
func (w *columnWriter) appendBlock(dst []byte, previous int64, x []int64, slope int64) []byte {
	// Part of a block never needs more bits than all of it. So a glance at
	// each shape mostly rules one out, and saves a pass.
	end := x[len(x)-1] - int64(len(x)-1)*slope
	line := fitRange(min(x[0], end), max(x[0], end))
	delta := fitDeltas(x[:min(len(x), 17)])
	if delta.width < line.width {
		if delta = fitDeltas(x); delta.width >= line.width {
			line = fitLine(x, slope)
		}
	} else if line = fitLine(x, slope); delta.width < line.width {
		delta = fitDeltas(x)
	}

	residuals := w.residuals[:len(x)]
	if delta.width < line.width {
		subtractDeltas(residuals, x, delta.low)
		return appendPacked(appendHeader(dst, byte(delta.width)|deltaBit, x[0]-delta.low-previous, delta.low), residuals, delta.width)
	}
	subtractLine(residuals, x, line.low, slope)
	return appendPacked(appendHeader(dst, byte(line.width), line.low-slope-previous, slope), residuals, line.width)
}

func appendPacked(dst []byte, x []int64, width uint) []byte {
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
