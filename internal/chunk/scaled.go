package chunk

import (
	"math"

	"kestrelgrid.example/sluice/internal/series"
)

// Scaled is a run of samples whose values are integers on a scale that is not
// narrowed. None may stand for a NaN.
type Scaled struct {
	Times, Integers []int64
	Scale           Scale
}

// Summarize describes s, which must not be empty. It converts each value on the
// way, so that the divisions overlap with the hashing.
func (s Scaled) Summarize() Summary {
	times, integers, sum := s.Times, s.Integers[:len(s.Times)], uint64(0)
	switch divisor := s.Scale.Divisor(); s.Scale {
	case FloatBits:
		for i, t := range times {
			sum += series.Term(t, uint64(integers[i]))
		}
	case 0:
		for i, t := range times {
			sum += series.Term(t, math.Float64bits(float64(integers[i])))
		}
	default:
		for i, t := range times {
			sum += series.Term(t, math.Float64bits(float64(integers[i])/divisor))
		}
	}
	return Summary{Count: len(times), MinTime: times[0], MaxTime: times[len(times)-1], Sum: sum}
}
