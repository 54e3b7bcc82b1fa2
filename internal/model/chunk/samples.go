package chunk

import "slices"

// Replicas must cut a series into chunks at the same places, so that equal data
// can be confirmed without being decoded: at each multiple of Window, and then
// after every MaxSamples samples.
const (
	Window     int64 = 24 * 60 * 60 * 1000
	MaxSamples       = 1536
)

// WindowStart returns the start of the window that holds t.
func WindowStart(t int64) int64 { return t - (t%Window+Window)%Window }

// Samples is a run of samples of one series, in strictly rising time order.
type Samples struct {
	Times  []int64
	Values []float64
}

// Len returns the number of samples.
func (s Samples) Len() int { return len(s.Times) }

// Reset empties s and keeps its memory.
func (s *Samples) Reset() { s.Times, s.Values = s.Times[:0], s.Values[:0] }

// Append adds one sample.
func (s *Samples) Append(t int64, v float64) {
	s.Times, s.Values = append(s.Times, t), append(s.Values, v)
}

// AppendUnion adds the samples of a and b, which must all lie after those of s.
// Where both have one for the same time, it takes b's.
func (s *Samples) AppendUnion(a, b Samples) {
	j := 0
	for i, t := range a.Times {
		for ; j < b.Len() && b.Times[j] < t; j++ {
			s.Append(b.Times[j], b.Values[j])
		}
		if j == b.Len() || b.Times[j] != t {
			s.Append(t, a.Values[i])
		}
	}
	s.Times, s.Values = append(s.Times, b.Times[j:]...), append(s.Values, b.Values[j:]...)
}

// Slice returns samples i up to j, sharing s's memory.
func (s Samples) Slice(i, j int) Samples { return Samples{s.Times[i:j], s.Values[i:j]} }

// Between returns the samples from start to end, both inclusive, sharing s's memory.
func (s Samples) Between(start, end int64) Samples {
	i, _ := slices.BinarySearch(s.Times, start)
	j, found := slices.BinarySearch(s.Times, end)
	if found {
		j++
	}
	return s.Slice(i, max(i, j))
}

// Cut splits s, which must not be empty, at its first chunk border.
func (s Samples) Cut() (first, rest Samples) {
	n, _ := slices.BinarySearch(s.Times, WindowStart(s.Times[0])+Window)
	n = min(n, MaxSamples)
	return s.Slice(0, n), s.Slice(n, s.Len())
}

// Spacing returns the step between times, if there are several and it is the same throughout.
func Spacing(times []int64) (step int64, even bool) {
	if len(times) < 2 || runLen(times) < len(times) {
		return 0, false
	}
	return times[1] - times[0], true
}

// A Summary describes a run of samples well enough to tell whether two replicas
// hold the same run.
type Summary struct {
	Count            int
	MinTime, MaxTime int64
	// Sum is the run's share of its series' checksum.
	Sum uint64
	// NaNSum tells apart the NaNs that Sum treats alike. It is 0 if there are none.
	NaNSum uint64
	// Contested says that some value is series.ContestedNaN.
	Contested bool
}

// Summarize describes s, which must not be empty.
func (s Samples) Summarize() Summary {
	scaled := s.bits()
	return scaled.Summarize()
}

// bits returns s with its values' bits as the integers, sharing s's memory.
func (s Samples) bits() Scaled {
	return Scaled{Times: s.Times, Integers: asIntegers(s.Values), Scale: FloatBits}
}

// Join makes s, which may be empty, also describe the run that follows it.
func (s *Summary) Join(next Summary) {
	if s.Count == 0 {
		s.MinTime = next.MinTime
	}
	s.Count, s.MaxTime = s.Count+next.Count, next.MaxTime
	s.Sum, s.NaNSum, s.Contested = s.Sum+next.Sum, s.NaNSum+next.NaNSum, s.Contested || next.Contested
}
