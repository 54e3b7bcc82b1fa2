package chunk

import (
	"math"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// Scaled is a run of samples as a chunk has them: its values are integers, and
// evenly spaced times need not be listed.
type Scaled struct {
	// Times is nil if they lie Step apart, from First on.
	Times       []int64
	First, Step int64

	Integers []int64
	Scale    Scale
	// Table is set by DecodeScaled if the chunk has one.
	Table *Table
}

// A Table lists a run's distinct values, of which there are at most MaxEntries. Sample i has Values[Indexes[i]].
type Table struct {
	Values  []float64
	Indexes []int64
}

// Len returns the number of samples.
func (s *Scaled) Len() int { return len(s.Integers) }

// Time returns the time of sample i.
func (s *Scaled) Time(i int) int64 {
	if s.Times != nil {
		return s.Times[i]
	}
	return s.First + int64(i)*s.Step
}

// Keep drops all but samples i up to j.
func (s *Scaled) Keep(i, j int) {
	s.First, s.Integers, s.Table = s.First+int64(i)*s.Step, s.Integers[i:j], nil
	if s.Times != nil {
		s.Times = s.Times[i:j]
	}
}

// ListTimes sets s.Times, if it is nil, in the memory of space.
func (s *Scaled) ListTimes(space []int64) {
	if s.Times == nil {
		s.Times = space[:s.Len()]
		vector.FillLine(s.Times, s.First-s.Step, s.Step)
	}
}

// Summarize describes s, which must not be empty. Like Scale.Floats, it leaves the
// values' bits in place of the integers.
func (s *Scaled) Summarize() Summary {
	summary := s.SummarizeInto(asFloats(s.Integers))
	s.Scale = FloatBits
	return summary
}

// SummarizeInto describes s, and leaves what its integers stand for in values.
func (s *Scaled) SummarizeInto(values []float64) Summary {
	summary := Summary{Count: s.Len(), MinTime: s.Time(0), MaxTime: s.Time(s.Len() - 1)}
	if s.Scale <= maxDecimals {
		summary.Sum = vector.DivideAndSum(values, s.Integers, s.Scale.divisor(), s.Times, s.First-s.Step, s.Step)
		return summary
	}
	s.Scale.floats(values, s.Integers)
	sum, hasNaN := vector.Sum(values, s.Times, s.First-s.Step, s.Step)
	if !hasNaN {
		summary.Sum = sum
		return summary
	}
	for i, v := range values {
		t, bits := s.Time(i), math.Float64bits(v)
		if vector.IsNaN(bits) {
			summary.NaNSum += series.Term(t, bits)
			summary.Contested = summary.Contested || bits == series.ContestedNaN
			bits = series.PlainNaN
		}
		summary.Sum += series.Term(t, bits)
	}
	return summary
}
