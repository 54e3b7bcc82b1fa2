package chunk

import (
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
