package chunk

import (
	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/series"
)

// Scaled is a run of samples as a chunk has them: its values are integers, and
// evenly spaced times need not be listed.
type Scaled struct {
	// Times is nil if they lie Step apart, from First on.
	Times       []int64
	First, Step int64

	Integers []int64
	Scale    Scale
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
	if s.First, s.Integers = s.First+int64(i)*s.Step, s.Integers[i:j]; s.Times != nil {
		s.Times = s.Times[i:j]
	}
}

// ListTimes sets s.Times, if it is nil, in the memory of space.
func (s *Scaled) ListTimes(space []int64) {
	if s.Times == nil {
		s.Times = space[:s.Len()]
		fillRun(s.Times, s.First-s.Step, s.Step)
	}
}

// Summarize describes s, which must not be empty. Like Scale.Floats, it leaves the
// values' bits in place of the integers.
func (s *Scaled) Summarize() Summary {
	summary := Summary{Count: s.Len(), MinTime: s.Time(0), MaxTime: s.Time(s.Len() - 1)}
	// Loading the values as integers saves a slow move between register files.
	values := unsafecast.Slice[uint64](s.Integers)[:s.Len()]
	var sum uint64
	var done int
	if s.Scale <= maxDecimals && s.Len() > lead {
		s.Scale.Floats(s.Integers[:lead])
		if s.Times == nil {
			sum, done = divideAndSumEven(series.Salt(s.First), series.Salt(s.Step), values, s.Scale.divisor())
		} else {
			sum, done = divideAndSum(s.Times, values, s.Scale.divisor())
		}
		s.Scale.Floats(s.Integers[done+lead:])
	} else if s.Scale.Floats(s.Integers); s.Times == nil {
		sum, done = sumEvenNumbers(series.Salt(s.First), series.Salt(s.Step), values)
	} else {
		sum, done = sumNumbers(s.Times, values)
	}
	s.Scale = FloatBits

	for i := done; i < len(values); i++ {
		t, bits := s.Time(i), values[i]
		if isNaN(bits) {
			summary.NaNSum += series.Term(t, bits)
			summary.Contested = summary.Contested || bits == series.ContestedNaN
			bits = series.PlainNaN
		}
		sum += series.Term(t, bits)
	}
	summary.Sum = sum
	return summary
}

// The loops below add up terms four at a time, and return how many they did.

// sumNumbers stops at a NaN.
func sumNumbers(times []int64, values []uint64) (sum uint64, done int) {
	values = values[:len(times)]
	for i := 0; i < len(times)-3; i += 4 {
		a, b, c, d := values[i], values[i+1], values[i+2], values[i+3]
		if isNaN(a) || isNaN(b) || isNaN(c) || isNaN(d) {
			return sum, i
		}
		sum += series.Term(times[i], a) + series.Term(times[i+1], b) + series.Term(times[i+2], c) + series.Term(times[i+3], d)
	}
	return sum, len(times) &^ 3
}

// sumEvenNumbers is sumNumbers for even times, whose salts are even too.
func sumEvenNumbers(salt, step uint64, values []uint64) (sum uint64, done int) {
	for i := 0; i < len(values)-3; i += 4 {
		a, b, c, d := values[i], values[i+1], values[i+2], values[i+3]
		if isNaN(a) || isNaN(b) || isNaN(c) || isNaN(d) {
			return sum, i
		}
		sum, salt = sum+series.Mix(a^salt), salt+step
		sum, salt = sum+series.Mix(b^salt), salt+step
		sum, salt = sum+series.Mix(c^salt), salt+step
		sum, salt = sum+series.Mix(d^salt), salt+step
	}
	return sum, len(values) &^ 3
}

// lead is how many samples the divisions run ahead of the sum. They use another
// part of the processor, and cost almost nothing as long as no term waits for one.
const lead = 16

// divideAndSum takes lead values and then integers, which it turns into values. Decimals are never NaN.
func divideAndSum(times []int64, values []uint64, divisor float64) (sum uint64, done int) {
	ahead := unsafecast.Slice[float64](values[lead:])
	integers := unsafecast.Slice[int64](ahead)[:len(ahead)]
	times, values = times[:len(ahead)], values[:len(ahead)]
	for i := 0; i < len(ahead)-3; i += 4 {
		ahead[i], sum = float64(integers[i])/divisor, sum+series.Term(times[i], values[i])
		ahead[i+1], sum = float64(integers[i+1])/divisor, sum+series.Term(times[i+1], values[i+1])
		ahead[i+2], sum = float64(integers[i+2])/divisor, sum+series.Term(times[i+2], values[i+2])
		ahead[i+3], sum = float64(integers[i+3])/divisor, sum+series.Term(times[i+3], values[i+3])
	}
	return sum, len(ahead) &^ 3
}

func divideAndSumEven(salt, step uint64, values []uint64, divisor float64) (sum uint64, done int) {
	ahead := unsafecast.Slice[float64](values[lead:])
	integers := unsafecast.Slice[int64](ahead)[:len(ahead)]
	values = values[:len(ahead)]
	for i := 0; i < len(ahead)-3; i += 4 {
		ahead[i], sum, salt = float64(integers[i])/divisor, sum+series.Mix(values[i]^salt), salt+step
		ahead[i+1], sum, salt = float64(integers[i+1])/divisor, sum+series.Mix(values[i+1]^salt), salt+step
		ahead[i+2], sum, salt = float64(integers[i+2])/divisor, sum+series.Mix(values[i+2]^salt), salt+step
		ahead[i+3], sum, salt = float64(integers[i+3])/divisor, sum+series.Mix(values[i+3]^salt), salt+step
	}
	return sum, len(ahead) &^ 3
}

func isNaN(bits uint64) bool { return bits<<1 > 0x7FF<<53 }
