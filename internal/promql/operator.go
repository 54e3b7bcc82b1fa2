package promql

import (
	"fmt"
	"math"
	"slices"

	loops "kestrelgrid.example/sluice/internal/model/vector"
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

var comparisons = map[operator]loops.Relation{
	"==": loops.Equal, "!=": loops.Less | loops.Greater | loops.Unordered,
	"<": loops.Less, "<=": loops.Less | loops.Equal,
	">": loops.Greater, ">=": loops.Greater | loops.Equal,
}

func (op operator) isKnown() bool { return arithmetic[op] != nil || comparisons[op] != 0 }

// UnmarshalText refuses the operators of later releases.
func (op *operator) UnmarshalText(text []byte) error {
	if *op = operator(text); !op.isKnown() {
		return fmt.Errorf("unknown operator %.64q", text)
	}
	return nil
}

// apply sets dst, which may be left or right, to the result at each step at which both have a point.
func (op operator) apply(dst, left, right []float64, v verdict) {
	switch holds := comparisons[op]; {
	case op == "+", op == "-", op == "*", op == "/":
		loops.Compute(dst, left, right, op[0])
	case holds == 0:
		loops.ComputeWith(dst, left, right, arithmetic[op])
	case v == asBool:
		loops.Compare(dst, left, right, onesBlock, holds, 0)
	case v == keepRight:
		loops.Compare(dst, left, right, right, holds, absent)
	default:
		loops.Compare(dst, left, right, left, holds, absent)
	}
}

var onesBlock = slices.Repeat([]float64{1}, blockSteps)
