package main

import (
	"math"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// Predicates of VCMPPD. Both hold for a NaN.
const (
	differsOrUnordered U8 = 4
	notLess            U8 = 5
)

// avx2TotalLoops writes the functions that vector/avx2_amd64.go calls for vector/totals.go.
func avx2TotalLoops() {
	routine("extremesAVX2", "(values []float64) (low, high float64)", extremes)
	routine("addExactlyAVX2", "(high, low, terms []float64, limit float64) (done int)", addExactly)
	routine("sumSideBySideAVX2", "(rounded, lost *[4]float64, a, b, c, d []float64)", sumSideBySide)
}

func narrowFloat(v float64) VecVirtual { return narrowBroadcast(scalar(math.Float64bits(v))) }

// extremes takes eight values or more. Its first stride is the last eight, so the rest need not come out even.
// VMINPD and VMAXPD keep their first operand if the other is a NaN.
func extremes() {
	values, n := address("values"), length("values")
	lows := [...]VecVirtual{narrowFloat(math.Inf(1)), narrowFloat(math.Inf(1))}
	highs := [...]VecVirtual{narrowFloat(math.Inf(-1)), narrowFloat(math.Inf(-1))}
	stride := func(from Mem) {
		for way := range lows {
			y := YMM()
			VMOVDQU(from.Offset(way*narrowBytes), y)
			VMINPD(lows[way], y, lows[way])
			VMAXPD(highs[way], y, highs[way])
		}
	}
	SUBQ(U8(2*narrowLanes), n)
	Label("loop")
	stride(Mem{Base: values, Index: n, Scale: 8})
	SUBQ(U8(2*narrowLanes), n)
	JG(LabelRef("loop"))
	stride(at(values))

	finish := func(combine func(...Op), ways [2]VecVirtual, result string) {
		y, other := ways[0], XMM()
		combine(ways[1], y, y)
		VEXTRACTF128(U8(1), y, other)
		combine(other, y.AsX(), y.AsX())
		VUNPCKHPD(y.AsX(), y.AsX(), other)
		combine(y.AsX(), other, other)
		to, _ := Return(result).Resolve()
		VMOVSD(other, to.Addr) // Store would use an SSE instruction, which is slow before VZEROUPPER
	}
	finish(VMINPD, lows, "low")
	finish(VMAXPD, highs, "high")
}

// twoSum returns the rounded sum, and what the rounding dropped.
func twoSum(register func() VecVirtual, a, b VecVirtual) (sum, lost VecVirtual) {
	sum, lost = register(), register()
	part := register()
	VADDPD(b, a, sum)
	VSUBPD(a, sum, part)
	VSUBPD(part, sum, lost)
	VSUBPD(lost, a, lost)
	VSUBPD(part, b, part)
	VADDPD(part, lost, lost)
	return sum, lost
}

func addExactly() {
	high, low, terms, n, done := address("high"), address("low"), address("terms"), length("terms"), scalar(0)
	limit := YMM()
	VBROADCASTSD(Load(Param("limit"), XMM()), limit)
	nothing, sign := narrowFloat(0), narrowFloat(math.Copysign(0, -1))
	element := func(slice Register) Mem { return Mem{Base: slice, Index: done, Scale: 8} }
	load := func(slice Register) VecVirtual {
		y := YMM()
		VMOVDQU(element(slice), y)
		return y
	}
	ANDQ(I8(-narrowLanes), n)

	Label("loop")
	CMPQ(done, n)
	JGE(LabelRef("end"))
	x := load(terms)
	h, dropped := twoSum(YMM, load(high), x)
	l, lost := twoSum(YMM, load(low), dropped)
	VANDNPD(x, sign, x)
	VCMPPD(notLess, limit, x, x)
	VCMPPD(differsOrUnordered, nothing, lost, lost)
	VPOR(x, lost, lost)
	VTESTPD(lost, lost)
	JNZ(LabelRef("end"))
	VMOVDQU(h, element(high))
	VMOVDQU(l, element(low))
	ADDQ(U8(narrowLanes), done)
	JMP(LabelRef("loop"))
	Label("end")
	Store(done, Return("done"))
}

func sumSideBySide() {
	runs := [...]Register{address("a"), address("b"), address("c"), address("d")}
	n, done, rounded, lost := length("a"), scalar(0), narrowFloat(0), narrowFloat(0)

	Label("loop")
	CMPQ(done, n)
	JGE(LabelRef("end"))
	var x VecVirtual
	for lane, run := range runs {
		y := YMM()
		VBROADCASTSD(Mem{Base: run, Index: done, Scale: 8}, y)
		if lane > 0 {
			VBLENDPD(U8(1<<lane), y, x, y)
		}
		x = y
	}
	sum, dropped := twoSum(YMM, rounded, x)
	VMOVDQA(sum, rounded)
	VADDPD(dropped, lost, lost)
	INCQ(done)
	JMP(LabelRef("loop"))
	Label("end")
	VMOVDQU(rounded, at(integer("rounded")))
	VMOVDQU(lost, at(integer("lost")))
}
