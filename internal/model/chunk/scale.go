package chunk

import (
	"math"

	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/vector"
)

// A Scale says which float each integer of a chunk stands for. The scales 0 to 22
// mean the integer divided by that power of ten. On any scale but FloatBits, a
// greater integer never stands for a lesser value.
//
// Its low byte is the chunk's scale byte, and the rest is the multiplier of a multiplied scale.
type Scale uint32

const (
	// FloatBits means that the integer is the float's IEEE 754 bits.
	FloatBits Scale = 0xFF

	decimalsMask Scale = 0x1F
	// maxDecimals is the largest exponent whose power of ten a float64 holds exactly.
	maxDecimals Scale = 22
	// multiplied, in a decimal scale, multiplies the integer by a factor
	// such as 0.01, as a gateway does with a register.
	multiplied Scale = 0x40
	// narrowed, in a decimal scale, rounds the factor and the result to a float32.
	narrowed Scale = 0x80

	maxMultiplier = 1<<24 - 1
)

// times returns the multiplied scale whose factor is multiplier over s's power of ten.
func (s Scale) times(multiplier int64) Scale { return s | multiplied | Scale(multiplier)<<8 }

func (s Scale) multiplier() uint64 { return uint64(s >> 8) }

func (s Scale) isMultiplied() bool { return s.multiplier() > 0 }

// divisor returns a decimal scale's power of ten.
func (s Scale) divisor() float64 { return math.Pow10(int(s & decimalsMask)) }

// factor returns what a multiplied scale multiplies by.
func (s Scale) factor() float64 { return s.narrow(float64(s.multiplier()) / s.divisor()) }

func (s Scale) narrow(v float64) float64 {
	if s&narrowed != 0 {
		return float64(float32(v))
	}
	return v
}

// Floats returns what the integers stand for, in the integers' own memory.
func (s Scale) Floats(integers []int64) []float64 {
	values := asFloats(integers)
	s.floats(values, integers)
	return values
}

// floats sets values, which may be the integers' own memory, to what the integers stand for.
func (s Scale) floats(values []float64, integers []int64) {
	switch {
	case s == FloatBits:
		// Samples.Summarize comes here with samples that other goroutines may be reading.
		if len(integers) > 0 && &values[0] != &asFloats(integers)[0] {
			copy(values, asFloats(integers))
		}
		return
	case s == 0:
		vector.Multiply(values, integers, 1)
	case s.isMultiplied():
		vector.Multiply(values, integers, s.factor())
	default:
		vector.Divide(values, integers, s.divisor())
	}
	if s&narrowed != 0 {
		vector.Narrow(values)
	}
}

// integers is the reverse of floats, for the values that the scale can hold.
// For any other it gives an integer that stands for something else.
func (s Scale) integers(integers []int64, values []float64) {
	switch {
	case s == FloatBits:
		copy(asFloats(integers), values)
	case s == 0:
		vector.Truncate(integers, values)
	case s.isMultiplied():
		vector.Round(integers, values, 1/s.factor())
	default:
		vector.Round(integers, values, s.divisor())
	}
}

func asIntegers(values []float64) []int64 { return unsafecast.Slice[int64](values)[:len(values)] }
func asFloats(x []int64) []float64        { return unsafecast.Slice[float64](x)[:len(x)] }
