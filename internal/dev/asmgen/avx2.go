package main

import (
	"math"
	"math/bits"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// Processors without AVX-512 get only the dearest loops in AVX2. Those take whole strides, and Go does the rest.
// The checksum stops at a stride with a NaN or an integer beyond 2^51.
const (
	narrowLanes = 4
	narrowWays  = 4
	narrowBytes = 32
)

// avx2Loops writes the functions that vector/avx2_amd64.go calls for the checksum.
func avx2Loops() {
	c := newNarrowConstants()
	const times = "times []int64, salts *[4]uint64, stride uint64) (total uint64, done int)"

	routine("sumAVX2", "(values []float64, "+times, func() {
		values := address("values")
		c.sumTerms(length("values"), func(terms []VecVirtual, at func(Register, int) Mem) {
			nans, nan := YMM(), YMM()
			for i, y := range terms {
				VMOVDQU(at(values, i), y)
			}
			VCMPPD(unordered, terms[0], terms[1], nans)
			VCMPPD(unordered, terms[2], terms[3], nan)
			VPOR(nan, nans, nans)
			VTESTPD(nans, nans)
			JNZ(LabelRef("end"))
		})
	})

	routine("divideAndSumAVX2", "(values []float64, x []int64, divisor float64, "+times, func() {
		values, x, divisor := address("values"), address("x"), YMM()
		VBROADCASTSD(Load(Param("divisor"), XMM()), divisor)
		c.sumTerms(length("x"), func(terms []VecVirtual, at func(Register, int) Mem) {
			// An integer added to the pusher's bits gives the float that is that much greater,
			// unless it is so large that the exponent changes.
			pusher, changed, difference := YMM(), YMM(), YMM()
			VMOVDQU(c.pusher, pusher)
			VPXOR(changed, changed, changed)
			for i, y := range terms {
				VPADDQ(at(x, i), pusher, y)
				VPXOR(pusher, y, difference)
				VPOR(difference, changed, changed)
			}
			VPTEST(c.exponent, changed)
			JNZ(LabelRef("end"))
			for i, y := range terms {
				VSUBPD(pusher, y, y)
				VDIVPD(divisor, y, y)
				VMOVDQU(y, at(values, i))
			}
		})
	})
}

// narrowConstants are vectors in memory, since AVX2 has too few registers for them.
type narrowConstants struct {
	pusher, exponent, highHalf Mem
	golden                     narrowFactor
	multiples                  []narrowFactor
}

// A narrowFactor is a number, and the same with its halves exchanged.
type narrowFactor struct{ plain, swapped Mem }

func newNarrowConstants() narrowConstants {
	table, size := GLOBL("narrowConstants", RODATA|NOPTR), 0
	define := func(v uint64) Mem {
		for range narrowLanes {
			DATA(size, U64(v))
			size += 8
		}
		return table.Offset(size - narrowBytes)
	}
	factor := func(v uint64) narrowFactor { return narrowFactor{define(v), define(bits.RotateLeft64(v, 32))} }
	return narrowConstants{
		pusher: define(math.Float64bits(3 << 51)), exponent: define(0xFFF << 52), highHalf: define(0xFFFFFFFF << 32),
		golden: factor(golden), multiples: []narrowFactor{factor(firstMultiple), factor(secondMultiple)},
	}
}

// multiply makes the 64-bit product, which AVX2 lacks, from three of 32 bits.
func (c narrowConstants) multiply(y VecVirtual, f narrowFactor) {
	cross, shifted := YMM(), YMM()
	VPMULLD(f.swapped, y, cross)
	VPMULUDQ(f.plain, y, y)
	VPSLLQ(U8(32), cross, shifted)
	VPAND(c.highHalf, cross, cross)
	VPADDQ(shifted, y, y)
	VPADDQ(cross, y, y)
}

// sumTerms adds up the terms of the values that load yields, a stride at a time, and returns the function's results.
func (c narrowConstants) sumTerms(n Register, load func(terms []VecVirtual, at func(Register, int) Mem)) {
	times, listed, done := address("times"), length("times"), scalar(0)
	total, salts, stride := YMM(), YMM(), YMM()
	VPXOR(total, total, total)
	VMOVDQU(at(integer("salts")), salts)
	VMOVQ(integer("stride"), stride.AsX())
	VPBROADCASTQ(stride.AsX(), stride)
	element := func(slice Register, way int) Mem {
		return Mem{Base: slice, Index: done, Scale: 8, Disp: way * narrowBytes}
	}
	terms := make([]VecVirtual, narrowWays)
	for i := range terms {
		terms[i] = YMM()
	}
	ANDQ(I8(-narrowWays*narrowLanes), n)

	Label("loop")
	CMPQ(done, n)
	JGE(LabelRef("end"))
	load(terms, element)
	TESTQ(listed, listed)
	JZ(LabelRef("even"))
	for i, y := range terms {
		salt := YMM()
		VMOVDQU(element(times, i), salt)
		c.multiply(salt, c.golden)
		VPXOR(salt, y, y)
	}
	JMP(LabelRef("mix"))
	Label("even")
	for _, y := range terms {
		VPXOR(salts, y, y)
		VPADDQ(stride, salts, salts)
	}
	Label("mix")
	c.mix(terms)
	for _, y := range terms {
		VPADDQ(y, total, total)
	}
	ADDQ(U8(narrowWays*narrowLanes), done)
	JMP(LabelRef("loop"))

	Label("end")
	half, sum := XMM(), GP64()
	VEXTRACTI128(U8(1), total, half)
	VPADDQ(half, total.AsX(), total.AsX())
	VPUNPCKHQDQ(total.AsX(), total.AsX(), half)
	VPADDQ(half, total.AsX(), half)
	VMOVQ(half, sum)
	Store(sum, Return("total"))
	Store(done, Return("done"))
}

// mix applies series.Mix to every lane.
func (c narrowConstants) mix(terms []VecVirtual) {
	for round, shift := range mixShifts {
		for _, y := range terms {
			high := YMM()
			VPSRLQ(shift, y, high)
			VPXOR(high, y, y)
		}
		for _, y := range terms {
			if round < len(c.multiples) {
				c.multiply(y, c.multiples[round])
			}
		}
	}
}
