package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// avx2PackingLoops writes the functions that vector/avx2_amd64.go calls for Parquet's pages.
func avx2PackingLoops() {
	routine("spreadAVX2", "(x []int64, origin int64) uint64", func() {
		origin, bits := narrowBroadcast(integer("origin")), YMM()
		VPXOR(bits, bits, bits)
		eachResidual(origin, func(_ int, y VecVirtual) { VPOR(y, bits, bits) })
		Store(narrowReduce(bits, func(from, to VecVirtual) { VPOR(from, to, to) }), ReturnIndex(0))
	})
	routine("rangeAVX2", "(x []int64, origin int64) (low, high int64)", narrowRange)
	routine("subtractLineAVX2", "(residuals, x []int64, start, step int64)", func() {
		x, residuals, l := address("x"), address("residuals"), newNarrowLine(integer("start"), integer("step"))
		eachStride(length("x"), 2*narrowLanes, func(i Register) {
			for way := range 2 {
				y := YMM()
				VMOVDQU(at(x).Idx(i, 8).Offset(way*narrowBytes), y)
				VPSUBQ(l.points, y, y)
				VMOVDQU(y, at(residuals).Idx(i, 8).Offset(way*narrowBytes))
				l.advance()
			}
		})
	})
	routine("splitBytesAVX2", "(dst []byte, planeBytes int, values []float64)", narrowSplit)
	routine("packShortsAVX2", "(dst []byte, x []uint16, width uint)", narrowPackShorts)
	routine("joinCodesBMI2", "(dst, src []byte, entries *[256]uint64) (bits int, seen uint64)", joinCodes)
}

func narrowBroadcast(r Register) VecVirtual {
	y := YMM()
	VMOVQ(r, y.AsX())
	VPBROADCASTQ(y.AsX(), y)
	return y
}

// narrowReduce combines the lanes of y, which it overwrites.
func narrowReduce(y VecVirtual, combine func(from, to VecVirtual)) Register {
	other, r := YMM(), GP64()
	for _, swap := range []U8{0b01_00_11_10, 0b10_11_00_01} {
		VPERMQ(swap, y, other)
		combine(other, y)
	}
	VMOVQ(y.AsX(), r)
	return r
}

// eachStride runs body for each multiple of stride below n, which is one too and not zero.
func eachStride(n Register, stride int, body func(i Register)) {
	i := scalar(0)
	Label("loop")
	body(i)
	ADDQ(U8(stride), i)
	CMPQ(i, n)
	JL(LabelRef("loop"))
}

// eachResidual passes each vector of the parameter x, less origin, to one of two ways in turn.
func eachResidual(origin VecVirtual, visit func(way int, y VecVirtual)) {
	x := address("x")
	eachStride(length("x"), 2*narrowLanes, func(i Register) {
		for way := range 2 {
			y := YMM()
			VMOVDQU(at(x).Idx(i, 8).Offset(way*narrowBytes), y)
			VPSUBQ(origin, y, y)
			visit(way, y)
		}
	})
}

func narrowRange() {
	replaceIf := func(greater, lesser, from, to VecVirtual) {
		better := YMM()
		VPCMPGTQ(lesser, greater, better)
		VBLENDVPD(better, from, to, to)
	}
	lower := func(from, to VecVirtual) { replaceIf(to, from, from, to) }
	raise := func(from, to VecVirtual) { replaceIf(from, to, from, to) }
	var low, high [2]VecVirtual
	for way := range 2 {
		low[way], high[way] = narrowBroadcast(scalar(1<<63-1)), narrowBroadcast(scalar(1<<63))
	}
	eachResidual(narrowBroadcast(integer("origin")), func(way int, y VecVirtual) {
		lower(y, low[way])
		raise(y, high[way])
	})
	lower(low[1], low[0])
	raise(high[1], high[0])
	Store(narrowReduce(low[0], lower), Return("low"))
	Store(narrowReduce(high[0], raise), Return("high"))
}

// narrowSplit is splitBytes on 32 values at a time. Each half of the vectors has 16 of them.
func narrowSplit() {
	values, dst, planeBytes := address("values"), address("dst"), integer("planeBytes")
	lowBytes := narrowBroadcast(scalar(0xFF * everyShort))
	eachStride(length("values"), narrowBytes, func(i Register) {
		var y [8]VecVirtual
		for k := range y {
			y[k] = YMM()
			VMOVDQU(at(values).Idx(i, 8).Offset(16*k), y[k].AsX())
			VINSERTI128(U8(1), at(values).Idx(i, 8).Offset(128+16*k), y[k], y[k])
		}
		even, other := YMM(), YMM() // which take turns with those, or the allocator would run out
		for range 3 {
			from := y
			for k := range 4 {
				a, b := from[2*k], from[2*k+1]
				VPAND(lowBytes, a, even)
				VPAND(lowBytes, b, other)
				VPACKUSWB(other, even, even)
				VPSRLW(U8(8), a, a)
				VPSRLW(U8(8), b, b)
				VPACKUSWB(b, a, a)
				y[k], y[4+k], even = even, a, b
			}
		}
		to := GP64()
		LEAQ(at(dst).Idx(i, 1), to)
		for _, plane := range y {
			VMOVDQU(plane, at(to))
			ADDQ(planeBytes, to)
		}
	})
}

// narrowPackShorts is packShorts on two groups at a time.
func narrowPackShorts() {
	x, dst, width := address("x"), address("dst"), integer("width")
	single, pair, four, rest := narrowBroadcast(width), YMM(), YMM(), narrowBroadcast(scalar(64))
	VPSLLQ(U8(1), single, pair)
	VPSLLQ(U8(2), single, four)
	VPBROADCASTD(single.AsX(), single)
	VPSUBQ(four, rest, rest)
	VPSLLDQ(U8(8), rest, rest)
	lowShorts, lowHalves := narrowBroadcast(scalar(0x0000FFFF0000FFFF)), narrowBroadcast(scalar(1<<32-1))
	eachStride(length("x"), narrowBytes/2, func(i Register) {
		y, high := YMM(), YMM()
		VMOVDQU(at(x).Idx(i, 2), y)
		VPSRLD(U8(16), y, high)
		VPSLLVD(single, high, high)
		VPAND(lowShorts, y, y)
		VPOR(high, y, y)
		VPSRLQ(U8(32), y, high)
		VPSLLVQ(pair, high, high)
		VPAND(lowHalves, y, y)
		VPOR(high, y, y)
		VPSRLDQ(U8(8), y, high)
		VPSLLVQ(four, high, high)
		VPSRLVQ(rest, y, y)
		VPOR(high, y, y)
		VMOVDQU(y.AsX(), at(dst))
		VEXTRACTI128(U8(1), y, at(dst).Idx(width, 1))
		LEAQ(at(dst).Idx(width, 2), dst)
	})
}

// joinCodes is its Go twin with shifts by any register, which the compiler may not assume.
func joinCodes() {
	dst, src, left, entries := address("dst"), address("src"), length("src"), integer("entries")
	word, waiting, seen := scalar(0), scalar(0), scalar(0)
	Label("loop")
	for four := range 4 {
		codes, lengths, entry, count := GP64(), GP64(), GP64(), GP64()
		for i := range 4 {
			MOVBLZX(at(src).Idx(left, 1).Offset(-1-4*four-i), entry.As32())
			if i == 0 {
				MOVQ(at(entries).Idx(entry, 8), codes)
				MOVL(codes.As32(), lengths.As32())
				continue
			}
			MOVQ(at(entries).Idx(entry, 8), entry)
			ADDL(entry.As32(), lengths.As32())
			SHRXQ(entry, codes, codes)
			ORQ(entry, codes)
		}
		SHRXQ(lengths, word, word)
		ORQ(codes, word)
		ORQ(lengths, seen)
		ADDQ(lengths, waiting)
		MOVQ(waiting, count)
		NEGQ(count)
		SHRXQ(count, word, codes)
		MOVQ(codes, at(dst))
		MOVBLZX(waiting.(GP).As8(), count.As32())
		SHRQ(U8(3), count)
		ADDQ(count, dst)
		ANDQ(U8(7), waiting)
	}
	SUBQ(U8(16), left)
	JG(LabelRef("loop"))
	SUBQ(address("dst"), dst)
	LEAQ(at(waiting).Idx(dst, 8), dst)
	Store(dst, Return("bits"))
	Store(seen, Return("seen"))
}
