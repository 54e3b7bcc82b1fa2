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
		x, left, noise := address("x"), length("x"), integer("noise")
		powers, digits := mask{}.load(at(integer("powers"))), highProduct(integer("base"))
		increment, key := scalar(weyl), scalar(scrambler)
		curve, straight, slope, swing := address("curve"), integer("line"), integer("slope"), integer("swing")
		height := func() Register {
			h := GP64()
			MOVLQSX(at(curve), h)
			IMULQ(swing, h)
			SARQ(U8(point), h)
			ADDQ(straight, h)
			return h
		}
		start := height()

		Label("loop")
		CMPQ(left, U8(lanes))
		JL(LabelRef("done"))

		// Digit i of a fraction is the first digit of the fraction times base to the power of i.
		ADDQ(increment, noise)
		low, high := GP64(), GP64()
		MOVQ(noise, RDX)
		XORQ(key, RDX)
		MULXQ(noise, low, high)
		XORQ(high, low)
		z := broadcast(low)
		VPMULLQ(powers, z, z)
		digits(z)

		ADDQ(U8(4*lanes), curve)
		ADDQ(slope, straight)
		end, step := height(), GP64()
		MOVQ(end, step)
		SUBQ(start, step)
		SARQ(U8(3), step)
		rise := broadcast(step)
		VPMULLQ(laneNumbers, rise, rise)
		VPADDQ(broadcast(start), rise, rise)
		VPADDQ(rise, z, z)
		MOVQ(end, start)

		VMOVDQU64(z, at(x))
		ADDQ(U8(vectorBytes), x)
		SUBQ(U8(lanes), left)
		JMP(LabelRef("loop"))
		Label("done")
	})
}

// highProduct returns code that replaces each lane by the high half of its 128-bit product with factor.
func highProduct(factor Register) func(VecVirtual) {
	factorLow, factorHigh, lowHalf := broadcast(factor), ZMM(), constant(1<<32-1)
	VPSRLQ(U8(32), factorLow, factorHigh)
	return func(z VecVirtual) {
		high, carry, cross, other := ZMM(), ZMM(), ZMM(), ZMM()
		VPSRLQ(U8(32), z, high)
		VPMULUDQ(factorLow, z, carry)
		VPMULUDQ(factorLow, high, cross)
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
