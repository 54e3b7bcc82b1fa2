package main

import (
	"fmt"
	"math"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// staleNaN is series.StaleNaN, which stands for a step without a point.
const staleNaN = 0x7ff0000000000002

// Further predicates of VCMPPD. None holds for a NaN.
const (
	equalTo U8 = 0
	ordered U8 = 7
	below   U8 = 17
	atLeast U8 = 29
	above   U8 = 30
)

// stepLoops writes the twins of vector/steps.go, and the part of AddExactly that takes whole vectors.
func stepLoops() {
	function("countPoints", "(counts, values []float64)", countPoints)
	// VRANGEPD takes -0 to be less than 0.
	const least, greatest = 0b0100, 0b0101
	function("keepLeast", "(held, values []float64)", func() { keepBetter(least) })
	function("keepGreatest", "(held, values []float64)", func() { keepBetter(greatest) })
	function("compute", "(dst, left, right []float64, op uint64)", compute)
	function("compare", "(dst, left, right, kept []float64, holds uint64, otherwise float64)", compare)
	function("extrapolations", "(factors []float64, before, after, intervals []int64, width int64, divisor float64)", extrapolations)
	function("addExactly", "(high, low, terms []float64, limit float64) (done int)", addExactlyWide)
}

func floatConstant(v float64) VecVirtual { return constant(math.Float64bits(v)) }

// sameBits returns the lanes in which a and b have the same bits.
func sameBits(a, b VecVirtual) OpmaskVirtual {
	k := K()
	VPCMPEQQ(a, b, k)
	return k
}

// holding returns the lanes in which a predicate holds of a and b, in that order.
func holding(a VecVirtual, predicate U8, b VecVirtual) OpmaskVirtual {
	k := K()
	VCMPPD(predicate, b, a, k)
	return k
}

func countPoints() {
	counts, values, absent, one := address("counts"), address("values"), constant(staleNaN), floatConstant(1)
	forEach("loop", length("values"), []Register{counts, values}, func(m mask) {
		old, count := m.load(at(counts)), ZMM()
		VADDPD(one, old, count)
		VMOVDQA64(one, sameBits(old, absent), count)
		VMOVDQA64(old, sameBits(m.load(at(values)), absent), count)
		m.store(count, at(counts))
	})
}

func keepBetter(choice U8) {
	held, values, absent := address("held"), address("values"), constant(staleNaN)
	forEach("loop", length("values"), []Register{held, values}, func(m mask) {
		old, v := m.load(at(held)), m.load(at(values))
		areNumbers, isReplaced := holding(old, ordered, v), holding(old, unordered, old)
		KANDNB(isReplaced, sameBits(v, absent), isReplaced)
		VRANGEPD(choice, v, old, areNumbers, old)
		VMOVDQA64(v, isReplaced, old)
		m.store(old, at(held))
	})
}

// storeWherePoints stores result, but absent where a or b is.
func storeWherePoints(m mask, result, a, b, absent VecVirtual, to Register) {
	lacks := sameBits(a, absent)
	KORB(sameBits(b, absent), lacks, lacks)
	VMOVDQA64(absent, lacks, result)
	m.store(result, at(to))
}

func compute() {
	dst, left, right, n, op, absent := address("dst"), address("left"), address("right"), length("dst"), integer("op"), constant(staleNaN)
	for i, instruction := range []func(...Op){VADDPD, VSUBPD, VMULPD, VDIVPD} {
		name := fmt.Sprint("op", i)
		if i < 3 {
			CMPQ(op, U8("+-*"[i]))
			JNE(LabelRef(name + "Other"))
		}
		forEach(name, n, []Register{dst, left, right}, func(m mask) {
			a, b, result := m.load(at(left)), m.load(at(right)), ZMM()
			instruction(b, a, result)
			storeWherePoints(m, result, a, b, absent, dst)
		})
		if i < 3 {
			JMP(LabelRef("end"))
			Label(name + "Other")
		}
	}
	Label("end")
}

func compare() {
	dst, left, right, kept := address("dst"), address("left"), address("right"), address("kept")
	holds, otherwise, absent := broadcast(integer("holds")), float("otherwise"), constant(staleNaN)
	less, equal, greater, neither := constant(1), constant(2), constant(4), constant(8)
	forEach("loop", length("dst"), []Register{dst, left, right, kept}, func(m mask) {
		a, b, outcome, result, isKept := m.load(at(left)), m.load(at(right)), ZMM(), ZMM(), K()
		VPBLENDMQ(less, neither, holding(a, below, b), outcome)
		VMOVDQA64(equal, holding(a, equalTo, b), outcome)
		VMOVDQA64(greater, holding(a, above, b), outcome)
		VPTESTMQ(holds, outcome, isKept)
		VPBLENDMQ(m.load(at(kept)), otherwise, isKept, result)
		storeWherePoints(m, result, a, b, absent, dst)
	})
}

func extrapolations() {
	factors, before, after, intervals := address("factors"), address("before"), address("after"), address("intervals")
	width, divisor := broadcast(integer("width")), float("divisor")
	thousand, margin, half := floatConstant(1000), floatConstant(1.1), floatConstant(0.5)
	forEach("loop", length("factors"), []Register{factors, before, after, intervals}, func(m mask) {
		head, tail, interval, limit := m.load(at(before)), m.load(at(after)), m.load(at(intervals)), m.load(at(factors))
		sampled, far := ZMM(), ZMM()
		VPSUBQ(head, width, sampled)
		VPSUBQ(tail, sampled, sampled)
		for _, z := range []VecVirtual{sampled, head, tail} {
			VCVTQQ2PD(z, z)
			VDIVPD(thousand, z, z)
		}
		VCVTQQ2PD(interval, interval)
		VDIVPD(interval, sampled, interval)
		VMULPD(margin, interval, far)
		VMULPD(half, interval, holding(head, atLeast, far), head)
		VMULPD(half, interval, holding(tail, atLeast, far), tail)
		VMULPD(sampled, limit, limit)
		VMOVDQA64(limit, holding(limit, below, head), head)
		VADDPD(head, sampled, head)
		VADDPD(tail, head, head)
		VDIVPD(sampled, head, head)
		VDIVPD(divisor, head, head)
		m.store(head, at(factors))
	})
}

func addExactlyWide() {
	high, low, terms, n, done := address("high"), address("low"), address("terms"), length("terms"), scalar(0)
	limit, nothing, size := float("limit"), zero(), constant(math.MaxInt64)
	element := func(slice Register) Mem { return Mem{Base: slice, Index: done, Scale: 8} }
	ANDQ(I8(-lanes), n)

	Label("loop")
	CMPQ(done, n)
	JGE(LabelRef("end"))
	x := mask{}.load(element(terms))
	h, dropped := twoSum(ZMM, mask{}.load(element(high)), x)
	l, lost := twoSum(ZMM, mask{}.load(element(low)), dropped)
	VPANDQ(size, x, x)
	KORTESTB(holding(x, notLess, limit), holding(lost, differsOrUnordered, nothing))
	JNZ(LabelRef("end"))
	VMOVDQU64(h, element(high))
	VMOVDQU64(l, element(low))
	ADDQ(U8(lanes), done)
	JMP(LabelRef("loop"))
	Label("end")
	Store(done, Return("done"))
}
