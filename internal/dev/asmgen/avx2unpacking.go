package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// avx2UnpackingLoops writes the functions that vector/avx2_amd64.go calls for a chunk's columns.
func avx2UnpackingLoops() {
	routine("fillLineAVX2", "(x []int64, start, step int64)", func() {
		x, l := address("x"), newNarrowLine(integer("start"), integer("step"))
		eachStride(length("x"), narrowLanes, func(i Register) {
			VMOVDQU(l.points, at(x).Idx(i, 8))
			l.advance()
		})
	})
	routine("risesAVX2", "(x []int64, previous int64) uint64", func() {
		all := narrowBroadcast(scalar(1))
		eachWithPredecessor(func(y, before VecVirtual, _ Register) {
			VPCMPGTQ(before, y, before)
			VPAND(before, all, all)
		})
		Store(narrowReduce(all, func(from, to VecVirtual) { VPAND(from, to, to) }), ReturnIndex(0))
	})
	routine("subtractDeltasAVX2", "(residuals, x []int64, previous, step int64)", func() {
		residuals, step := address("residuals"), narrowBroadcast(integer("step"))
		eachWithPredecessor(func(y, before VecVirtual, i Register) {
			VPSUBQ(before, y, y)
			VPSUBQ(step, y, y)
			VMOVDQU(y, at(residuals).Idx(i, 8))
		})
	})
	routine("unpackLineAVX2", "(x []int64, src []byte, width uint, start, step int64)", func() {
		l := newNarrowLine(integer("start"), integer("step"))
		narrowUnpack(func(y VecVirtual) {
			VPADDQ(l.points, y, y)
			l.advance()
		})
	})
	routine("unpackDeltasAVX2", "(x []int64, src []byte, width uint, previous, step int64)", func() {
		narrowUnpack(narrowRunningTotal())
	})
	routine("unpackRiceAVX2", "(x []int64, src []byte, width uint, ones []byte, previous, step int64)", func() {
		ones, width, one := address("ones"), narrowBroadcast(integer("width")), narrowBroadcast(scalar(1))
		accumulate, other, minusOne := narrowRunningTotal(), YMM(), XMM()
		VPCMPEQB(one.AsX(), one.AsX(), minusOne)
		narrowUnpack(func(y VecVirtual) {
			before := XMM()
			VMOVD(at(ones), before)
			VMOVD(at(ones).Offset(1), other.AsX())
			ADDQ(U8(narrowLanes), ones)
			VPSUBB(before, other.AsX(), other.AsX())
			VPADDB(minusOne, other.AsX(), other.AsX())
			VPMOVZXBQ(other.AsX(), other)
			VPSLLVQ(width, other, other)
			VPOR(other, y, y)
			VPAND(one, y, other) // the sign
			VPCMPEQQ(one, other, other)
			VPSRLQ(U8(1), y, y)
			VPXOR(other, y, y)
			accumulate(y)
		})
	})
}

func newNarrowLine(start, step Register) line {
	l := line{points: YMM(), stride: narrowBroadcast(step)}
	halves := []VecVirtual{XMM(), XMM()}
	for _, half := range halves {
		ADDQ(step, start)
		VMOVQ(start, half)
		ADDQ(step, start)
		VPINSRQ(U8(1), start, half, half)
	}
	VINSERTI128(U8(1), halves[1], halves[0].AsY(), l.points)
	VPSLLQ(U8(2), l.stride, l.stride)
	return l
}

// eachWithPredecessor visits each vector of the parameter x, with the elements before its own.
// The first gets the parameter previous.
func eachWithPredecessor(visit func(y, before VecVirtual, i Register)) {
	x, last := address("x"), narrowBroadcast(integer("previous"))
	eachStride(length("x"), narrowLanes, func(i Register) {
		y, rotated, before := YMM(), YMM(), YMM()
		VMOVDQU(at(x).Idx(i, 8), y)
		VPERMQ(U8(0b10_01_00_11), y, rotated)
		VPBLENDD(U8(0b11), last, rotated, before)
		VMOVDQA(rotated, last)
		visit(y, before, i)
	})
}

// narrowUnpack is unpack. AVX2 moves bytes only within half a vector, so each pair of
// lanes loads the 16 bytes from its first one on. The Go variable pairLayouts says where its bits lie.
func narrowUnpack(finish func(VecVirtual)) {
	x, src, width, layout, row := address("x"), address("src"), integer("width"), GP64(), GP64()
	LEAQ(NewDataAddr(Symbol{Name: "·pairLayouts"}, 0), layout)
	IMUL3Q(U32(4*narrowBytes), width, row)
	ADDQ(row, layout)
	var pairs [4]Mem
	for pair := range pairs {
		offset := GP64()
		IMUL3Q(U32(pair), width, offset)
		SHRQ(U8(2), offset)
		pairs[pair] = at(src).Idx(offset, 1)
	}
	keep := narrowBroadcast(lowBits(width))
	eachStride(length("x"), 2*narrowLanes, func(i Register) {
		PREFETCHT0(at(src).Offset(prefetchBytes))
		for way := range 2 {
			y := YMM()
			VMOVDQU(pairs[2*way], y.AsX())
			VINSERTI128(U8(1), pairs[2*way+1], y, y)
			VPSHUFB(at(layout).Offset(way*narrowBytes), y, y)
			VPSRLVQ(at(layout).Offset((2+way)*narrowBytes), y, y)
			VPAND(keep, y, y)
			finish(y)
			VMOVDQU(y, at(x).Idx(i, 8).Offset(way*narrowBytes))
		}
		ADDQ(width, src)
	})
}

// narrowRunningTotal is runningTotal.
func narrowRunningTotal() func(VecVirtual) {
	l, other := newNarrowLine(integer("previous"), integer("step")), YMM()
	return func(y VecVirtual) {
		VPSLLDQ(U8(8), y, other)
		VPADDQ(other, y, y)
		VPUNPCKHQDQ(y, y, other)
		VPERM2I128(U8(0x08), other, other, other) // the low half goes up, over zeros
		VPADDQ(other, y, y)
		VPERMQ(U8(0xFF), y, other)
		VPADDQ(l.stride, other, other)
		VPADDQ(l.points, y, y)
		VPADDQ(other, l.points, l.points)
	}
}
