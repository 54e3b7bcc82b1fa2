package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// The constants of synthetic/random.go and synthetic/wave.go.
const (
	weyl      = 0xA0761D6478BD642F
	scrambler = 0xE7037ED1A0B428DB
	point     = 10
)

// waveLoop writes the twin of synthetic's fillBatches. A batch is one vector.
func waveLoop() {
	const signature = "(x []int64, curve []int32, line, slope, swing int64, base, noise uint64, powers *[8]uint64)"
	function("fillBatches", signature, func() {
		base := integer("base")
		factor := broadcast(base)
		SHRQ(U8(32), base)
		JNZ(LabelRef("wideBase"))
		fillBatches("narrow", shortHighProduct(factor))
		JMP(LabelRef("end"))
		Label("wideBase")
		fillBatches("wide", highProduct(factor))
		Label("end")
	})
}

func fillBatches(name string, firstDigit func(VecVirtual)) {
	x, left, noise := address("x"), length("x"), integer("noise")
	powers, numbers := mask{}.load(at(integer("powers"))), mask{}.load(laneNumbers)
	increment, key := scalar(weyl), scalar(scrambler)
	curve, straight, slope, swing := address("curve"), integer("line"), integer("slope"), integer("swing")
	height := func() VecVirtual {
		h := GP64()
		MOVLQSX(at(curve), h)
		IMULQ(swing, h)
		SARQ(U8(point), h)
		ADDQ(straight, h)
		return broadcast(h)
	}
	start := height()

	Label(name)
	CMPQ(left, U8(lanes))
	JL(LabelRef(name + "Done"))

	// Digit i of a fraction is the first digit of the fraction times base to the power of i.
	low, high := GP64(), GP64()
	ADDQ(increment, noise)
	MOVQ(noise, RDX)
	XORQ(key, RDX)
	MULXQ(noise, low, high)
	XORQ(high, low)
	z := broadcast(low)
	VPMULLQ(powers, z, z)
	firstDigit(z)

	ADDQ(U8(4*lanes), curve)
	ADDQ(slope, straight)
	end, rise := height(), ZMM()
	VPSUBQ(start, end, rise)
	VPSRAQ(U8(3), rise, rise)
	VPMULLQ(numbers, rise, rise)
	VPADDQ(start, z, z)
	VPADDQ(rise, z, z)
	VMOVDQA64(end, start)

	VMOVDQU64(z, at(x))
	ADDQ(U8(vectorBytes), x)
	SUBQ(U8(lanes), left)
	JMP(LabelRef(name))
	Label(name + "Done")
}

// shortHighProduct is highProduct for a factor of 32 bits.
func shortHighProduct(factor VecVirtual) func(VecVirtual) {
	return func(z VecVirtual) {
		carry := ZMM()
		VPMULUDQ(factor, z, carry)
		VPSRLQ(U8(32), carry, carry)
		VPSRLQ(U8(32), z, z)
		VPMULUDQ(factor, z, z)
		VPADDQ(carry, z, z)
		VPSRLQ(U8(32), z, z)
	}
}

// highProduct returns code that replaces each lane by the high half of its 128-bit product with factor.
func highProduct(factor VecVirtual) func(VecVirtual) {
	factorHigh, lowHalf := ZMM(), constant(1<<32-1)
	VPSRLQ(U8(32), factor, factorHigh)
	return func(z VecVirtual) {
		high, carry, cross, other := ZMM(), ZMM(), ZMM(), ZMM()
		VPSRLQ(U8(32), z, high)
		VPMULUDQ(factor, z, carry)
		VPMULUDQ(factor, high, cross)
		VPMULUDQ(factorHigh, z, other)
		VPMULUDQ(factorHigh, high, z)

		VPSRLQ(U8(32), carry, carry)
		VPADDQ(carry, cross, cross)
		VPANDQ(lowHalf, cross, carry)
		VPADDQ(carry, other, other)
		for _, middle := range []VecVirtual{cross, other} {
			VPSRLQ(U8(32), middle, middle)
			VPADDQ(middle, z, z)
		}
	}
}
