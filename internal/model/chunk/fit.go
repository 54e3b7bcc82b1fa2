package chunk

import (
	"math"
	"math/bits"

	"kestrelgrid.example/sluice/internal/model/vector"
)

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

// bestFit returns a narrow way to pack x, which is not a run. A line rises by slope, unless x clearly has another.
func bestFit(x []int64, slope int64) fit {
	// Part of a block never needs more bits than all of it. So a glance at
	// each shape mostly rules one out, and saves a pass.
	deltas := fitDeltas(x[:min(len(x), 17)])
	expected := slope
	trend, drift := trendOf(x, expected)
	if drift > deltas.span/4 {
		slope = trend
	}
	line := glanceAtLine(x, slope)
	if deltas.width() < line.width() {
		deltas = fitDeltas(x)
		if deltas.width() >= line.width() {
			line = fitLine(x, slope)
		}
	} else {
		line = fitLine(x, slope)
		if deltas.width() < line.width() {
			deltas = fitDeltas(x)
		}
	}
	if deltas.width() < line.width() {
		return deltas
	}
	if slope != expected && drift < line.span/2 { // the trend may be only noise
		if level := fitLine(x, expected); level.width() <= line.width() {
			return level
		}
	}
	return line
}

// glanceAtLine returns the span that the ends and the middle of x need above a line.
func glanceAtLine(x []int64, slope int64) fit {
	above := func(i int) int64 { return x[i] - x[0] - int64(i)*slope }
	middle, end := above(len(x)/2), above(len(x)-1)
	return fit{span: uint64(max(0, middle, end) - min(0, middle, end))}
}

// trendOf estimates a whole block's slope from its two ends, and how far that takes it from the expected one.
func trendOf(x []int64, expected int64) (slope int64, drift uint64) {
	if len(x) < blockLen {
		return expected, 0
	}
	const ends, apart = 8, blockLen - 8
	var rise int64
	for i, v := range x[:ends] {
		rise += x[apart+i] - v
	}
	slope = int64(math.Round(float64(rise) / (ends * apart)))
	return slope, uint64(max(slope-expected, expected-slope)) * blockLen
}
