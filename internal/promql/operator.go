package promql

import (
	"fmt"
	"math"
)

// An operator is an arithmetic or a comparison operator, as PromQL spells it.
type operator string

// A verdict says what a comparison gives where it holds.
type verdict uint8

const (
	keepLeft verdict = iota
	keepRight
	asBool // 1, and 0 where it does not hold
)

var arithmetic = map[operator]func(a, b float64) float64{
	"+":     func(a, b float64) float64 { return a + b },
	"-":     func(a, b float64) float64 { return a - b },
	"*":     func(a, b float64) float64 { return a * b },
	"/":     func(a, b float64) float64 { return a / b },
	"%":     math.Mod,
	"^":     math.Pow,
	"atan2": math.Atan2,
	// These two are functions of scalars.
	"min_of": math.Min,
	"max_of": math.Max,
}

var comparisons = map[operator]func(a, b float64) bool{
	"==": func(a, b float64) bool { return a == b },
	"!=": func(a, b float64) bool { return a != b },
	"<":  func(a, b float64) bool { return a < b },
	"<=": func(a, b float64) bool { return a <= b },
	">":  func(a, b float64) bool { return a > b },
	">=": func(a, b float64) bool { return a >= b },
}

func (op operator) isKnown() bool { return arithmetic[op] != nil || comparisons[op] != nil }

// UnmarshalText refuses the operators of later releases.
func (op *operator) UnmarshalText(text []byte) error {
	if *op = operator(text); !op.isKnown() {
		return fmt.Errorf("unknown operator %.64q", text)
	}
	return nil
}

// apply sets dst, which may be left or right, to the result at each step at which both have a point.
func (op operator) apply(dst, left, right []float64, v verdict) {
	left, right = left[:len(dst)], right[:len(dst)]
	switch holds := comparisons[op]; {
	case op == "*": // these two are the commonest, and a call for each step would double their cost
		applyEach(dst, left, right, func(a, b float64) float64 { return a * b })
	case op == "/":
		applyEach(dst, left, right, func(a, b float64) float64 { return a / b })
	case holds == nil:
		applyEach(dst, left, right, arithmetic[op])
	default:
		applyEach(dst, left, right, func(a, b float64) float64 { return v.of(holds(a, b), a, b) })
	}
}

// applyEach is short enough to be inlined, and its function with it.
func applyEach(dst, left, right []float64, compute func(a, b float64) float64) {
	for i, a := range left {
		if b := right[i]; isAbsent(a) || isAbsent(b) {
			dst[i] = absent
		} else {
			dst[i] = compute(a, b)
		}
	}
}

func (v verdict) of(holds bool, left, right float64) float64 {
	switch {
	case v == asBool && holds:
		return 1
	case v == asBool:
		return 0
	case !holds:
		return absent
	case v == keepRight:
		return right
	}
	return left
}
