package value

import (
	"encoding/binary"
	"math"

	"kestrelgrid.example/sluice/internal/base/varint"
	"kestrelgrid.example/sluice/internal/model/chunk"
)

// A Scaled is a value as an integer: its digits, or if its Places are raw, its bits.
type Scaled struct {
	Integer int64
	Places  Places
}

// Places counts the decimal places among a value's digits, or is raw.
type Places uint8

// maxDigits bounds the digits of a decimal. Up to it they are exact as a float64, so equal fractions give equal values.
const maxDigits = 1<<52 - 1

// Scale returns the scale of a chunk whose integers have p places.
func (p Places) Scale() chunk.Scale {
	if p == raw {
		return chunk.FloatBits
	}
	return chunk.Scale(p)
}

// Scale returns v with the fewest places that hold it.
func Scale(v float64) Scaled {
	for places, power := range &powers {
		scaled := math.RoundToEven(v * power)
		if !(math.Abs(scaled) <= maxDigits) {
			break
		}
		digits := int64(scaled)
		if math.Float64bits(float64(digits)/power) == math.Float64bits(v) {
			return Scaled{digits, Places(places)}
		}
	}
	return Scaled{int64(math.Float64bits(v)), raw}
}

// ReadScaled decodes a value whose Size is len(src).
func ReadScaled(src []byte) Scaled {
	var word uint64
	switch {
	case len(src) <= varint.WordBytes && cap(src) >= varint.WordBytes:
		word, _ = varint.FromWord(binary.LittleEndian.Uint64(src[:varint.WordBytes]))
	case src[0]&7 == raw:
		return Scaled{int64(binary.LittleEndian.Uint64(src[1:])), raw}
	default:
		word, _ = binary.Uvarint(src)
	}
	return Scaled{varint.Unzigzag(word >> 3), Places(word & 7)}
}

// Float returns the value that v stands for.
func (v Scaled) Float() float64 {
	if v.Places == raw {
		return math.Float64frombits(uint64(v.Integer))
	}
	return float64(v.Integer) / powers[v.Places]
}

// A shift gives digits more places.
type shift struct {
	factor int64
	below  uint64 // it suits the digits whose zigzag is below this
}

// shifts has that from p to q places at 8×p+q.
var shifts = func() (all [64]shift) {
	for p := range raw {
		for q := p; q < raw; q++ {
			factor := int64(powers[q-p])
			all[8*p+q] = shift{factor, uint64(maxDigits/factor*2 + 1)}
		}
	}
	return all
}()

// WithDecimals is With, but makes no decimal raw.
func (v Scaled) WithDecimals(places Places) (integer int64, ok bool) {
	s := &shifts[(8*v.Places+places)%64]
	if varint.Zigzag(v.Integer) < s.below {
		return v.Integer * s.factor, true
	}
	return v.Integer, v.Places == places
}

// With returns v's integer for other places, if it has one.
func (v Scaled) With(places Places) (integer int64, ok bool) {
	if places == raw {
		return int64(math.Float64bits(v.Float())), true
	}
	return v.WithDecimals(places)
}

// Unite returns places that suit v and some integers with other places, and changes the integers to them.
func Unite(integers []int64, places Places, v Scaled) Places {
	united := max(places, v.Places)
	_, suits := v.With(united)
	if suits && united == places {
		return places
	}
	for i := 0; suits && i < len(integers); i++ {
		_, suits = Scaled{integers[i], places}.With(united)
	}
	if !suits {
		united = raw
	}
	for i, integer := range integers {
		integers[i], _ = Scaled{integer, places}.With(united)
	}
	return united
}
