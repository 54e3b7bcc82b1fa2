package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// The constants of series.Salt and series.Mix.
const (
	golden         = 0x9E3779B97F4A7C15
	firstMultiple  = 0xBF58476D1CE4E5B9
	secondMultiple = 0x94D049BB133111EB
)

var mixShifts = []U8{30, 27, 31}

const (
	// ways is how many vectors take each step together, which hides the steps' latency.
	ways = 6
	// unordered is the predicate of VCMPPD that finds NaNs.
	unordered U8 = 3
)

// checksumLoops writes the twins of vector/checksum.go.
func checksumLoops() {
	function("sum", "(values []float64, times []int64, start, step int64) (total uint64, hasNaN bool)", func() {
		values, nans := address("values"), K()
		KXORB(nans, nans, nans)
		total := sumTerms(length("values"), []Register{values}, func(m mask, offset int) VecVirtual {
			z, nan := m.load(at(values).Offset(offset)), K()
			VCMPPD(unordered, z, z, nan)
			KORB(nan, nans, nans)
			return z
		})
		Store(total, Return("total"))
		hasNaN := GP8()
		KORTESTB(nans, nans)
		SETNE(hasNaN)
		Store(hasNaN, Return("hasNaN"))
	})

	const signature = "(values []float64, x []int64, divisor float64, times []int64, start, step int64) uint64"
	function("divideAndSum", signature, func() {
		values, x, divisor := address("values"), address("x"), float("divisor")
		total := sumTerms(length("x"), []Register{values, x}, func(m mask, offset int) VecVirtual {
			z := m.load(at(x).Offset(offset))
			VCVTQQ2PD(z, z)
			VDIVPD(divisor, z, z)
			m.store(z, at(values).Offset(offset))
			return z
		})
		Store(total, ReturnIndex(0))
	})
}

// A loader yields the vector that lies offset bytes after a loop's pointers.
type loader func(m mask, offset int) VecVirtual

// sumTerms adds up the terms of n values. It has one loop for listed times, and one for even times.
func sumTerms(n Register, pointers []Register, values loader) Register {
	s := summer{total: zero(), multiples: []VecVirtual{constant(firstMultiple), constant(secondMultiple)}}
	listed := length("times")
	TESTQ(listed, listed)
	JZ(LabelRef("evenSetup"))

	times, factor := address("times"), constant(golden)
	s.loop("listed", n, append(pointers, times), values, func(m mask, offset int, z VecVirtual) {
		salts := m.load(at(times).Offset(offset))
		VPMULLQ(factor, salts, salts)
		VPXORQ(salts, z, z)
	})
	JMP(LabelRef("end"))

	// The salts of even times are even too.
	Label("evenSetup")
	start, step := integer("start"), integer("step")
	IMULQ(scalar(golden), start)
	IMULQ(scalar(golden), step)
	salts := newLine(start, step)
	s.loop("even", n, pointers, values, func(_ mask, _ int, z VecVirtual) {
		VPXORQ(salts.points, z, z)
		salts.advance()
	})
	Label("end")
	return reduce(VPADDQ, s.total)
}

type summer struct {
	total     VecVirtual
	multiples []VecVirtual
}

func (s summer) loop(name string, n Register, pointers []Register, values loader, salt func(mask, int, VecVirtual)) {
	add := func(m mask, vectors int) {
		terms := make([]VecVirtual, vectors)
		for i := range terms {
			terms[i] = values(m, i*vectorBytes)
		}
		for i, z := range terms {
			salt(m, i*vectorBytes, z)
		}
		s.mix(terms)
		for _, z := range terms {
			m.apply(VPADDQ, z, s.total, s.total)
		}
	}
	Label(name + "Ways")
	CMPQ(n, U8(ways*lanes))
	JL(LabelRef(name))
	add(mask{}, ways)
	for _, p := range pointers {
		ADDQ(U32(ways*vectorBytes), p)
	}
	SUBQ(U8(ways*lanes), n)
	JMP(LabelRef(name + "Ways"))
	forEach(name, n, pointers, func(m mask) { add(m, 1) })
}

// mix applies series.Mix to every lane.
func (s summer) mix(terms []VecVirtual) {
	for round, shift := range mixShifts {
		for _, z := range terms {
			high := ZMM()
			VPSRLQ(shift, z, high)
			VPXORQ(high, z, z)
		}
		for _, z := range terms {
			if round < len(s.multiples) {
				VPMULLQ(s.multiples[round], z, z)
			}
		}
	}
}
