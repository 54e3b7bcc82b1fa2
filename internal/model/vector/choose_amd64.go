package vector

import "golang.org/x/sys/cpu"

var avx512 = loops{
	fillLineAVX512, stretchAVX512, followsLineAVX512, risesAVX512, spreadAVX512,
	lineRangeAVX512, deltaRangeAVX512, subtractLineAVX512, subtractDeltasAVX512,
	packAVX512, unpackLineAVX512, unpackDeltasAVX512,
	splitBytesAVX512, packShortsAVX512, packCodesAVX512,
	zigzagDeltasAVX512, findOnesAVX512, unpackRiceAVX512,
	divideAVX512, multiplyAVX512, narrowAVX512, truncateAVX512, roundAVX512,
	sumAVX512, divideAndSumAVX512,
	extremesNarrow, addExactlyWide, sumSideBySideNarrow,
	countPointsAVX512, keepLeastAVX512, keepGreatestAVX512, computeAVX512, compareAVX512, extrapolationsAVX512,
}

func addExactlyWide(high, low, terms []float64, limit float64) int {
	done := addExactlyAVX512(high, low, terms, limit)
	return done + addExactly(high[done:], low[done:], terms[done:], limit)
}

// available returns the implementations that this processor runs, from the slowest to the fastest.
// AVX-512 takes AMD's Zen 4, Intel's Ice Lake, or a successor.
func available() []*loops {
	x, all := &cpu.X86, []*loops{&plain}
	if x.HasAVX2 && x.HasBMI2 {
		all = append(all, &avx2)
	}
	basics := x.HasAVX512F && x.HasAVX512DQ && x.HasAVX512BW && x.HasAVX512VL && x.HasBMI1 && x.HasBMI2 && x.HasPOPCNT
	if basics && x.HasAVX512VBMI && x.HasAVX512VBMI2 {
		all = append(all, &avx512)
	}
	return all
}

// UsesAVX512 reports whether this process runs the AVX-512 loops.
func UsesAVX512() bool { return fastest == &avx512 }

// packOrders tells packAVX512, for each width from 8 on, which byte of the even lanes
// and which of the odd lanes make up each packed byte.
//
//nolint:unused // only the assembly reads it
var packOrders = func() (orders [maxVectorWidth + 1][2][64]byte) {
	const empty = 7 // the first lane is never shifted, so its last byte is zero
	for width := 8; width <= maxVectorWidth; width++ {
		for at := range 64 {
			orders[width][0][at], orders[width][1][at] = empty, empty
		}
		for lane := range 8 {
			first, last := lane*width/8, (lane*width+width-1)/8
			for at := first; at <= last; at++ {
				orders[width][lane%2][at] = byte(8*lane + at - first)
			}
		}
	}
	return orders
}()
