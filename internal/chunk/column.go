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
	minRun   = 32   // a shorter run saves less than its header costs
)

// A columnWriter holds the scratch space for encoding columns.
type columnWriter struct {
	residuals [blockLen]int64
	scaled    []int64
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
