package promql

import (
	"math"
	"slices"
)

// A scalar is an expression with one number at each step. Any node can evaluate it,
// a block at a time. It is time() unless one of Values and Operator is set.
type scalar struct {
	Grid grid
	// Values holds a constant, or the result of scalar() at each step. They are bits, since JSON has no NaN.
	Values      []uint64 `json:",omitempty"`
	Operator    operator `json:",omitempty"`
	Left, Right *scalar  `json:",omitempty"`
	// IsCall marks min_of and max_of. A node that lacks them checks no Operator, but refuses this field.
	IsCall bool `json:",omitempty"`

	// block holds the values of the block that was last asked for.
	block []float64
	first int
}

func constant(g grid, v float64) *scalar {
	return &scalar{Grid: g, Values: []uint64{math.Float64bits(v)}}
}

// scalarBytes returns the memory that the scalars and their operands hold once they are evaluated.
func scalarBytes(scalars ...*scalar) (bytes int) {
	for _, s := range scalars {
		if s != nil {
			bytes += s.Grid.columnBytes() + 8*len(s.Values) + scalarBytes(s.Left, s.Right)
		}
	}
	return bytes
}

// varies reports whether s may differ from step to step.
func (s *scalar) varies() bool {
	if s.Operator != "" {
		return s.Left.varies() || s.Right.varies()
	}
	return len(s.Values) == 0 || slices.ContainsFunc(s.Values, func(bits uint64) bool { return bits != s.Values[0] })
}

// column returns the values of the block that begins at first. The caller must not change them.
func (s *scalar) column(first int) []float64 {
	if len(s.Values) == 1 && len(s.block) >= s.Grid.blockLen(first) {
		return s.block[:s.Grid.blockLen(first)]
	}
	if s.block != nil && s.first == first {
		return s.block
	}
	s.block, s.first = blank(s.block, s.Grid.blockLen(first)), first
	if s.Operator != "" {
		s.Operator.apply(s.block, s.Left.column(first), s.Right.column(first), asBool)
		return s.block
	}
	for i := range s.block {
		if len(s.Values) == 0 {
			s.block[i] = float64(s.Grid.Time(first+i)) / 1000
		} else {
			s.block[i] = math.Float64frombits(s.Values[min(first+i, len(s.Values)-1)])
		}
	}
	return s.block
}

func (s *scalar) at(step int) float64 { return s.column(blockOf(step))[step%blockSteps] }

// each calls f with each of s's values, or once if s is a constant.
func (s *scalar) each(env *Env, f func(float64) error) error {
	for step := range s.Grid.Steps {
		if err := f(s.at(step)); err != nil || len(s.Values) == 1 {
			return err
		}
		if step%blockSteps == 0 {
			if err := env.Working(); err != nil {
				return err
			}
		}
	}
	return nil
}

// columns returns s as the one series without labels.
func (s *scalar) columns(env *Env) columns {
	return func(emit func(column) error) error {
		var values []float64
		for first := 0; first < s.Grid.Steps; first += blockSteps {
			values = append(values[:0], s.column(first)...)
			if err := env.Working(); err != nil {
				return err
			}
			if err := emit(column{first: first, values: values}); err != nil {
				return err
			}
		}
		return nil
	}
}
