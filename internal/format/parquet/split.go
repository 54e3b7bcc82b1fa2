package parquet

import (
	"bytes"
	"math"
	"math/bits"
	"slices"

	"kestrelgrid.example/sluice/internal/format/zstdframe"
)

// A page of split values has all their first bytes, then all their second bytes, and so on.
// Each of those planes is of one kind, and a few glances tell which.
const (
	planes  = 8
	glances = 256
)

// addPlanes adds values that have been split.
func addPlanes(frame *zstdframe.Writer, split []byte, repetitive bool, codes *[planes]zstdframe.Huffman) {
	var before []byte
	for i := range planes {
		plane := split[i*len(split)/planes:][:len(split)/planes]
		switch {
		case bytes.Equal(plane[1:], plane[:len(plane)-1]):
			frame.AddRepeated(plane[0], len(plane))
		case repetitive:
			frame.AddMatched(plane, &codes[i])
		default:
			addPlane(frame, plane, before, &codes[i])
		}
		before = plane
	}
}

// isRepetitive guesses whether many values stand, rise evenly as an uptime does, or copy the series before.
// Their planes then have long repeats, however noisy they look. The latest series has seriesRows.
func isRepetitive(values []float64, seriesRows int) bool {
	const stretch, looks = 96, 32
	found := 0
	for i := seriesRows; i+stretch <= len(values); i += len(values)/looks | 1 {
		if some := values[i : i+stretch]; isEven(some) || slices.Equal(some, values[i-seriesRows:][:stretch]) {
			found++
		}
	}
	return found >= looks/8
}

// isEven allows for the rounding of decimals.
func isEven(values []float64) bool {
	step := values[1] - values[0]
	for i := 2; i < len(values); i++ {
		if math.Abs(values[i]-values[i-1]-step) > math.Abs(step)/(1<<16) {
			return false
		}
	}
	return true
}

// addPlane gives a plane the cheapest treatment that shrinks it. The first has none before it.
func addPlane(frame *zstdframe.Writer, plane, before []byte, code *zstdframe.Huffman) {
	var seen [4]uint64
	held, near, echoed, taken := 0, 0, 0, 0
	for i, stride := 1, len(plane)/glances|1; i < len(plane); i, taken = i+stride, taken+1 {
		seen[plane[i]/64] |= 1 << (plane[i] % 64)
		step := plane[i] - plane[i-1]
		held, near = held+isBelow(step, 1), near+isBelow(step, 4)
		if before != nil {
			echoed += isBelow(plane[i]^before[i], 1)
		}
	}
	distinct := 0
	for _, word := range seen {
		distinct += bits.OnesCount64(word)
	}
	const few, noisy = 32, 145 // among 256 bytes of noise, about 162 are distinct
	switch {
	case held > taken*7/8, near > taken*7/8 && distinct > few:
		// A counter's higher bytes stand, or creep and wrap around, and so repeat an earlier round.
		frame.AddMatched(plane, code)
	case echoed > taken*15/16: // as the bytes of a tenth do
		frame.AddEcho(plane, before, code)
	case distinct < noisy:
		frame.AddCoded(plane, code)
	default:
		frame.AddRaw(plane)
	}
}

// isBelow returns 1 or 0, without a branch that noise would make hard to predict.
func isBelow(a, b byte) int { return int((uint32(a) - uint32(b)) >> 31) }

// mostlyHeld guesses whether most values repeat the one before. Splitting would cut each such repeat in eight.
func mostlyHeld(values []float64) bool {
	const stride = 61
	held := 0
	for i := 1; i < len(values); i += stride {
		if values[i] == values[i-1] {
			held++
		}
	}
	return 2*held*stride > len(values)
}
