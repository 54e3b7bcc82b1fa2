package main

import (
	"math"

	. "github.com/mmcloughlin/avo/build"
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
