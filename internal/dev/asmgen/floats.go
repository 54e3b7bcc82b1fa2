package main

import (
	"math"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// floatLoops writes the twins of vector/floats.go.
func floatLoops() {
	function("divide", "(values []float64, x []int64, divisor float64)", func() {
		divisor := float("divisor")
		transform("x", "values", func(z VecVirtual) {
			VCVTQQ2PD(z, z)
			VDIVPD(divisor, z, z)
		})
	})
	function("multiply", "(values []float64, x []int64, factor float64)", func() {
		factor := float("factor")
		transform("x", "values", func(z VecVirtual) {
			VCVTQQ2PD(z, z)
			VMULPD(factor, z, z)
		})
	})
	function("narrow", "(values []float64)", func() {
		transform("values", "values", func(z VecVirtual) {
			VCVTPD2PS(z, z.AsY())
			VCVTPS2PD(z.AsY(), z)
		})
	})
	function("splitBytes", "(dst []byte, values []float64)", splitBytes)
	function("truncate", "(x []int64, values []float64)", func() {
		transform("values", "x", func(z VecVirtual) { VCVTTPD2QQ(z, z) })
	})
	function("round", "(x []int64, values []float64, factor float64)", func() {
		factor, pusher := float("factor"), constant(math.Float64bits(3<<51))
		transform("values", "x", func(z VecVirtual) {
			VMULPD(factor, z, z)
			VADDPD(pusher, z, z)
			VPSUBQ(pusher, z, z)
		})
	})
}

// splitBytes takes 64 values at a time. Dealing the bytes of eight vectors out to two halves,
// three times over, leaves a plane in each. The last values go one by one.
func splitBytes() {
	values, left, dst, planeBytes := address("values"), length("values"), address("dst"), length("values")
	orders := [2]VecVirtual{
		byteTable("evenBytes", func(i int) int { return 2 * i }), byteTable("oddBytes", func(i int) int { return 2*i + 1 }),
	}
	eachPlane := func(store func(plane int, to Mem)) {
		to := GP64()
		MOVQ(dst, to)
		for plane := range lanes {
			store(plane, at(to))
			ADDQ(planeBytes, to)
		}
	}

	Label("loop")
	CMPQ(left, U8(vectorBytes))
	JL(LabelRef("rest"))
	var z [lanes]VecVirtual
	for i := range z {
		z[i] = mask{}.load(at(values).Offset(i * vectorBytes))
	}
	for range 3 {
		from := z
		for i := range z {
			z[i] = ZMM()
			VMOVDQA64(orders[i/4], z[i])
			VPERMI2B(from[i%4*2+1], from[i%4*2], z[i])
		}
	}
	eachPlane(func(plane int, to Mem) { VMOVDQU64(z[plane], to) })
	ADDQ(U32(lanes*vectorBytes), values)
	ADDQ(U8(vectorBytes), dst)
	SUBQ(U8(vectorBytes), left)
	JMP(LabelRef("loop"))

	Label("rest")
	SUBQ(U8(1), left)
	JL(LabelRef("done"))
	eachPlane(func(plane int, to Mem) {
		b := GP8()
		MOVB(at(values).Offset(plane), b)
		MOVB(b, to)
	})
	ADDQ(U8(8), values)
	INCQ(dst)
	JMP(LabelRef("rest"))
	Label("done")
}
