package resample

import (
	"math"

	"github.com/prometheus/prometheus/util/kahansum"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// An operation is a stream.Agg in a form that is quick to switch on.
type operation uint8

const (
	opNewest operation = iota // no aggregation
	opMin
	opMax
	opAvg
	opSum
	opCount
	opLast
)

func operationOf(agg stream.Agg) (op operation, known bool) {
	for op, name := range [...]stream.Agg{opMin: "min", opMax: "max", opAvg: "avg", opSum: "sum", opCount: "count", opLast: "last"} {
		if name == agg {
			return operation(op), true
		}
	}
	return 0, false
}

// Knows reports whether agg is empty, or names an aggregation.
func Knows(agg stream.Agg) bool {
	_, known := operationOf(agg)
	return known
}

// An aggregate combines the samples of one step. It does the same floating-point
// operations in the same order as PromQL's *_over_time, so the bits agree.
type aggregate struct {
	count        float64
	value        float64
	compensation float64 // what rounding has dropped from value
	// overflowed says that an average's sum passed the largest float, and that
	// value has been the running mean since.
	overflowed bool
}

// add takes the next sample. Like a range selector, it ignores staleness markers.
func (a *aggregate) add(op operation, v float64) {
	if series.IsStale(v) {
		return
	}
	a.count++
	switch {
	case op == opSum:
		a.value, a.compensation = kahansum.Inc(v, a.value, a.compensation)
	case a.count == 1, op == opLast,
		op == opMin && (v < a.value || math.IsNaN(a.value)),
		op == opMax && (v > a.value || math.IsNaN(a.value)):
		a.value = v
	case op == opAvg:
		a.average(v)
	}
}

func (a *aggregate) average(v float64) {
	if !a.overflowed {
		if sum, compensation := kahansum.Inc(v, a.value, a.compensation); !math.IsInf(sum, 0) {
			a.value, a.compensation = sum, compensation
			return
		}
		a.overflowed = true
		a.value /= a.count - 1
		a.compensation /= a.count - 1
	}
	weight := (a.count - 1) / a.count
	a.value, a.compensation = kahansum.Inc(v/a.count, weight*a.value, weight*a.compensation)
}

// result requires that at least one sample was counted.
func (a *aggregate) result(op operation) float64 {
	switch {
	case op == opCount:
		return a.count
	case op == opSum && !math.IsInf(a.value, 0), op == opAvg && a.overflowed:
		return a.value + a.compensation
	case op == opAvg:
		return a.value/a.count + a.compensation/a.count
	default:
		return a.value
	}
}
