package aggregate

import (
	"fmt"
	"math"

	"kestrelgrid.example/sluice/internal/base/fault"
	loops "kestrelgrid.example/sluice/internal/model/vector"
)

// A Reducer says how the series of one group combine. It is an aggregation's name, or one of those below.
type Reducer string

const (
	// Unique allows one point at each step. It is for series that came to have the same labels.
	Unique Reducer = ""
	// Only is scalar(): the value of the one series, and NaN if there are several.
	Only Reducer = "scalar"
)

// IsKnown reports whether this release has r.
func (r Reducer) IsKnown() bool {
	switch r {
	case Unique, Only, "min", "max", "sum", "avg", "count", "group", "stddev", "stdvar":
		return true
	}
	return false
}

// UnmarshalText refuses the reducers of later releases.
func (r *Reducer) UnmarshalText(text []byte) error {
	if *r = Reducer(text); !r.IsKnown() {
		return fmt.Errorf("unknown aggregation %.64q", text)
	}
	return nil
}

// A quantity is what a column of a partial holds. The numbers travel between nodes.
type quantity uint8

const (
	quantityValue quantity = iota
	quantityCount
	quantityMin
	quantityMax
	// These five are exact sums, and may take several columns each. See sum.go.
	quantitySum
	quantityHugeSum
	quantitySquares
	quantityHugeSquares
	quantityTinySquares
	// quantityNonFinite is the plain sum of the infinities and NaNs.
	quantityNonFinite
	quantities
)

// A Partial is what is known of one group at one block of steps. Reset gives it its steps.
type Partial struct {
	steps   int
	columns []partialColumn
}

type partialColumn struct {
	quantity quantity
	values   []float64
}

// Reset empties p for a block of so many steps, and keeps its memory.
func (p *Partial) Reset(steps int) { p.steps, p.columns = steps, p.columns[:0] }

// Steps returns the length of p's block.
func (p *Partial) Steps() int { return p.steps }

// IsEmpty reports whether nothing has been added since Reset.
func (p *Partial) IsEmpty() bool { return len(p.columns) == 0 }

// Values returns the points that Unique has gathered, or nil if p is of another reducer.
func (p *Partial) Values() []float64 { return p.find(quantityValue, 0) }

// Bytes returns the memory that p holds.
func (p *Partial) Bytes() int { return cap(p.columns)*32 + len(p.columns)*(p.steps*9+8) }

// find returns the level-th column of a quantity, or nil.
func (p *Partial) find(q quantity, level int) []float64 {
	for _, c := range p.columns {
		if c.quantity != q {
			continue
		}
		if level == 0 {
			return c.values
		}
		level--
	}
	return nil
}

// column is find, but adds the column if it is missing.
func (p *Partial) column(q quantity, level int) []float64 {
	if values := p.find(q, level); values != nil {
		return values
	}
	n := len(p.columns)
	if n < cap(p.columns) {
		p.columns = p.columns[:n+1]
	} else {
		p.columns = append(p.columns, partialColumn{})
	}
	c := &p.columns[n]
	c.quantity, c.values = q, blank(c.values, p.steps)
	return c.values
}

// Add adds one series of the group. It fails only for Unique.
func (p *Partial) Add(r Reducer, values []float64) error {
	switch r {
	case Unique:
		return p.merge(quantityValue, 0, values)
	case "min":
		return p.merge(quantityMin, 0, values)
	case "max":
		return p.merge(quantityMax, 0, values)
	case "sum":
		return p.merge(quantitySum, 0, values)
	}
	loops.CountPoints(p.column(quantityCount, 0), values)
	switch r {
	case Only:
		return p.merge(quantityMax, 0, values)
	case "stddev", "stdvar":
		p.addSquares(values)
		fallthrough
	case "avg":
		return p.merge(quantitySum, 0, values)
	}
	return nil
}

// Absorb adds another partial of the same block, which is of no use afterwards.
func (p *Partial) Absorb(other *Partial) error {
	if p.IsEmpty() {
		p.columns, other.columns = other.columns, nil
		return nil
	}
	low := other.find(quantitySum, 1)
	for i, high := range other.find(quantitySum, 0) {
		if low != nil && isAbsent(high) {
			low[i] = absent // or its zero would give the step a point
		}
	}
	for _, c := range other.columns {
		if err := p.merge(c.quantity, 0, c.values); err != nil {
			return err
		}
	}
	return nil
}

func orZero(v float64) float64 {
	if isAbsent(v) {
		return 0
	}
	return v
}

var errDuplicate = fault.New(fault.BadRequest, "vector cannot contain metrics with the same labelset")

// merge adds a column of another partial, which begins at the step offset of the block.
func (p *Partial) merge(q quantity, offset int, values []float64) error {
	switch q {
	case quantitySum:
		p.addTerms(offset, values)
		return nil
	case quantityMin:
		loops.KeepLeast(p.column(q, 0)[offset:], values)
		return nil
	case quantityMax:
		loops.KeepGreatest(p.column(q, 0)[offset:], values)
		return nil
	case quantityHugeSum, quantitySquares, quantityHugeSquares, quantityTinySquares:
		for i, v := range values {
			if !isAbsent(v) {
				p.cascade(q, offset+i, v)
			}
		}
		return nil
	}
	held := p.column(q, 0)[offset:]
	for i, v := range values {
		switch old := held[i]; {
		case isAbsent(v):
		case isAbsent(old):
			held[i] = v
		case q == quantityValue:
			return errDuplicate
		default:
			held[i] = old + v
		}
	}
	return nil
}

// Finish returns the group's values, in the memory of dst.
func (p *Partial) Finish(r Reducer, dst []float64) []float64 {
	dst = blank(dst, p.steps)
	switch r {
	case Unique:
		copy(dst, p.find(quantityValue, 0))
	case "min":
		copy(dst, p.find(quantityMin, 0))
	case "max":
		copy(dst, p.find(quantityMax, 0))
	case "sum":
		p.roundSums(dst)
	default:
		if r == "avg" {
			p.roundSums(dst)
		}
		for i, count := range p.find(quantityCount, 0) {
			if !isAbsent(count) {
				dst[i] = p.finishStep(r, i, count, dst[i])
			}
		}
	}
	// Which of several NaNs comes out would depend on their order.
	for i, v := range dst {
		if math.IsNaN(v) && !isAbsent(v) && r != Unique {
			dst[i] = math.NaN()
		}
	}
	return dst
}

func (p *Partial) finishStep(r Reducer, step int, count, sum float64) float64 {
	switch {
	case r == "count":
		return count
	case r == "group":
		return 1
	case r == "avg":
		return p.mean(step, count, sum)
	case r == "stdvar":
		return p.variance(step, count)
	case r == "stddev":
		return math.Sqrt(p.variance(step, count))
	case count == 1:
		return p.find(quantityMax, 0)[step]
	}
	return math.NaN()
}
