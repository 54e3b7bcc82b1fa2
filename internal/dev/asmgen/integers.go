package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// Predicates of VPCMPQ.
const (
	lessOrEqual U8 = 2
	notEqual    U8 = 4
)

// integerLoops writes the twins of vector/integers.go.
func integerLoops() {
	function("fillLine", "(x []int64, start, step int64)", func() {
		x, l := address("x"), newLine(integer("start"), integer("step"))
		forEach("loop", length("x"), []Register{x}, func(m mask) {
			m.store(l.points, at(x))
			l.advance()
		})
	})
	function("stretch", "(x []int64, origin, unit int64)", func() {
		origin, unit := broadcast(integer("origin")), broadcast(integer("unit"))
		transform("x", "x", func(z VecVirtual) {
			VPMULLQ(unit, z, z)
			VPADDQ(origin, z, z)
		})
	})
	function("followsLine", "(x []int64, start, step int64) int", followsLine)
	function("rises", "(x []int64, previous int64) bool", rises)
	function("spread", "(x []int64, origin int64) uint64", func() {
		x, origin, bits := address("x"), broadcast(integer("origin")), zero()
		forEach("loop", length("x"), []Register{x}, func(m mask) {
			z := m.load(at(x))
			VPSUBQ(origin, z, z)
			m.apply(VPORQ, z, bits, bits)
		})
		Store(reduce(VPORQ, bits), ReturnIndex(0))
	})

	function("lineRange", "(x []int64, start, step int64) (low, high int64)", func() { findRange(aboveLine()) })
	function("deltaRange", "(x []int64, previous, step int64) (low, high int64)", func() { findRange(deltas()) })
	function("subtractLine", "(residuals, x []int64, start, step int64)", func() {
		transform("x", "residuals", aboveLine())
	})
	function("subtractDeltas", "(residuals, x []int64, previous, step int64)", func() {
		transform("x", "residuals", deltas())
	})
	function("zigzagDeltas", "(residuals, x []int64, previous, step int64) uint64", zigzagDeltas)
}

// aboveLine returns code that subtracts the line of the parameters start and step from successive vectors.
func aboveLine() func(VecVirtual) {
	l := newLine(integer("start"), integer("step"))
	return func(z VecVirtual) {
		VPSUBQ(l.points, z, z)
		l.advance()
	}
}

// predecessors returns code that gives each lane of successive vectors the element
// before it. The first gets the parameter previous.
func predecessors() func(VecVirtual) VecVirtual { return following(broadcast(integer("previous"))) }

// following is predecessors with the last lane of last for the first. It keeps the latest vector in last.
func following(last VecVirtual) func(VecVirtual) VecVirtual {
	return func(z VecVirtual) VecVirtual {
		before := ZMM()
		VALIGNQ(U8(lanes-1), last, z, before)
		VMOVDQA64(z, last)
		return before
	}
}

// deltas returns code that subtracts from each element the one before it, and the parameter step.
func deltas() func(VecVirtual) {
	before, step := predecessors(), broadcast(integer("step"))
	return func(z VecVirtual) {
		VPSUBQ(before(z), z, z)
		VPSUBQ(step, z, z)
	}
}

func findRange(residuals func(VecVirtual)) {
	x, low, high := address("x"), constant(1<<63-1), constant(1<<63)
	forEach("loop", length("x"), []Register{x}, func(m mask) {
		z := m.load(at(x))
		residuals(z)
		m.apply(VPMINSQ, z, low, low)
		m.apply(VPMAXSQ, z, high, high)
	})
	Store(reduce(VPMINSQ, low), Return("low"))
	Store(reduce(VPMAXSQ, high), Return("high"))
}

func zigzagDeltas() {
	const mostCounted = 1 << 58
	x, residuals := address("x"), address("residuals")
	subtract, most, sum := deltas(), constant(mostCounted), zero()
	forEach("loop", length("x"), []Register{x, residuals}, func(m mask) {
		z, sign := m.load(at(x)), ZMM()
		subtract(z)
		VPSRAQ(U8(63), z, sign)
		VPADDQ(z, z, z)
		VPXORQ(sign, z, z)
		m.store(z, at(residuals))
		VPMINUQ(most, z, z)
		m.apply(VPADDQ, z, sum, sum)
	})
	Store(reduce(VPADDQ, sum), ReturnIndex(0))
}

func followsLine() {
	x, left, l := address("x"), length("x"), newLine(integer("start"), integer("step"))
	count, differing := length("x"), K()
	forEach("loop", left, []Register{x}, func(m mask) {
		m.apply(VPCMPQ, notEqual, m.load(at(x)), l.points, differing)
		KORTESTB(differing, differing)
		JNZ(LabelRef("differs"))
		l.advance()
	})
	JMP(LabelRef("end"))

	Label("differs")
	lane := GP64()
	KMOVB(differing, lane.As32())
	TZCNTQ(lane, lane)
	SUBQ(left, count)
	ADDQ(lane, count)
	Label("end")
	Store(count, ReturnIndex(0))
}

func rises() {
	x, before, falls := address("x"), predecessors(), K()
	KXORB(falls, falls, falls)
	forEach("loop", length("x"), []Register{x}, func(m mask) {
		z, fall := m.load(at(x)), K()
		m.apply(VPCMPQ, lessOrEqual, before(z), z, fall)
		KORB(fall, falls, falls)
	})
	result := GP8()
	KORTESTB(falls, falls)
	SETEQ(result)
	Store(result, ReturnIndex(0))
}
