// Package oracle computes what a PromQL query must give, from the manual's rules and with its own arithmetic.
//
// A write in doubt may or may not show, so a point can be unknown, and so is every point that depends on it.
//
// For example, if a write of one meter at 12:00 got no answer, [Evaluate] gives its feeder's sum at 12:00 as unknown,
// and all other sums to the bit.
package oracle

import (
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

// A State says whether a series has a point at a step.
type State uint8

// The states of a point.
const (
	Absent State = iota
	Present
	Unknown
)

// A Point is what a series has at one step.
type Point struct {
	State State
	Value float64
}

func present(value float64) Point { return Point{Present, value} }

// Bits returns the value as ndjson shows it, where NaNs have no payload.
func (p Point) Bits() uint64 {
	if math.IsNaN(p.Value) {
		return wire.NaN
	}
	return math.Float64bits(p.Value)
}

// A Series has a point for every step.
type Series struct {
	Labels wire.Labels
	Points []Point
}

// An Expr is an expression whose value is a vector. String gives its text.
type Expr interface {
	String() string
	eval(Input) []Series
}

// A Stored series is what the cluster may hold under some labels.
type Stored struct {
	Labels wire.Labels
	// Window appends the values between two times, both inclusive, and reports whether they are certain.
	Window func(dst []uint64, first, last int64) (values []uint64, certain bool)
}

// Input is the data and the steps of a query.
type Input struct {
	Select           func(wire.Selector) []Stored
	Start, End, Step int64
}

func (in Input) steps() int { return int((in.End-in.Start)/in.Step) + 1 }

// Evaluate returns an expression's series in label order. Some may have no point.
func Evaluate(expr Expr, in Input) []Series {
	result := expr.eval(in)
	sortByLabels(result)
	return result
}

func sortByLabels(series []Series) {
	slices.SortFunc(series, func(a, b Series) int { return a.Labels.Compare(b.Labels) })
}

// only returns the labels that have one of the names.
func only(labels wire.Labels, names []string) wire.Labels {
	return slices.DeleteFunc(append(wire.Labels{}, labels...), func(l wire.Label) bool {
		return !slices.Contains(names, l.Name)
	})
}

func withoutName(labels wire.Labels) wire.Labels {
	return slices.DeleteFunc(slices.Clone(labels), func(l wire.Label) bool { return l.Name == "__name__" })
}

// groupBy returns the series that agree in some labels, each group in label order.
func groupBy(series []Series, names []string) map[string][]Series {
	sortByLabels(series)
	groups := map[string][]Series{}
	for _, s := range series {
		key := only(s.Labels, names).String()
		groups[key] = append(groups[key], s)
	}
	return groups
}
