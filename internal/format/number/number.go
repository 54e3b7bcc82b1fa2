// Package number writes timestamps and values as text, several times faster than
// strconv for the short decimals that most metrics are.
//
// Every finite value is written as the shortest decimal that parses to the same bits:
//
//	text = number.AppendFloat(text, 230.41)
package number

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"
)

// MaxBytes is the most that one call appends, or writes to beyond what it appends.
const MaxBytes = 32

const (
	zeros        = 0x3030303030303030 // "00000000"
	negativeZero = 1 << 63
)

// AppendInt appends i in decimal.
func AppendInt(dst []byte, i int64) []byte {
	if uint64(i) >= 1e16 {
		return strconv.AppendInt(dst, i, 10)
	}
	dst = slices.Grow(dst, MaxBytes)
	return dst[:len(dst)+putUint(room(dst), 0, uint64(i))]
}

// AppendTimes appends each of times in decimal, after a comma. Their leading digits
// change once in 27 hours, so those are worked out only then.
func AppendTimes(dst []byte, times []int64) []byte {
	dst = slices.Grow(dst, len(times)*MaxBytes)
	text, n := dst[:cap(dst)], len(dst)
	for len(times) > 0 {
		if times[0] < 1e8 || times[0] >= 1e15 {
			n, times = len(AppendInt(append(text[:n], ','), times[0])), times[1:]
			continue
		}
		lead := [MaxBytes]byte{','}
		width, base := putUint(&lead, 1, uint64(times[0]/1e8)), times[0]/1e8*1e8
		var done int
		n, done = putTimes(text, n, times, base, binary.LittleEndian.Uint64(lead[:]), width)
		times = times[done:]
	}
	return text[:n]
}

// putTimes writes times at text[n] for as long as they share base, whose leading
// digits are the first width bytes of lead. It returns where they end, and how many it did.
func putTimes(text []byte, n int, times []int64, base int64, lead uint64, width int) (end, done int) {
	for i, t := range times {
		if uint64(t-base) >= 1e8 {
			return n, i
		}
		out := (*[MaxBytes]byte)(text[n : n+MaxBytes])
		binary.LittleEndian.PutUint64(out[:], lead)
		binary.LittleEndian.PutUint64(out[width&15:], eightDigits(uint32(t-base))|zeros)
		n += width + 8
	}
	return n, len(times)
}

// AppendFloat appends the shortest decimal that parses to v's bits, as a JSON
// number. Values that are not finite become NaN, +Inf and -Inf.
func AppendFloat(dst []byte, v float64) []byte {
	abs := math.Abs(v)
	var whole, millionths uint64
	switch {
	case abs < 1e9:
		// Both operands of the division are exact, so it rounds just as a parser
		// does. And no two decimals of 15 digits or fewer are the same float.
		scaled := int64(abs*1e6 + 0.5)
		if float64(scaled)/1e6 != abs {
			return appendLong(dst, v)
		}
		whole, millionths = uint64(scaled)/1e6, uint64(scaled)%1e6
	case abs < 1e15 && float64(int64(abs)) == abs:
		whole = uint64(int64(abs))
	default:
		return appendLong(dst, v)
	}
	if math.Float64bits(v) == negativeZero {
		return append(dst, "-0.0"...) // many parsers read -0 as an integer, and lose its sign
	}

	dst = slices.Grow(dst, MaxBytes)
	out := room(dst)
	out[0] = '-'
	n := putUint(out, int(math.Float64bits(v)>>63), whole)
	// Shifted down, the first of the fraction's two leading zeros drops out, and the
	// second becomes the point. Trailing zeros, and a point before nothing, don't count.
	fraction := eightDigits(uint32(millionths)) >> 8
	binary.LittleEndian.PutUint64(out[n:], (fraction|zeros)^('0'^'.'))
	return dst[:len(dst)+n+(bits.Len64(fraction)+7)>>3]
}

func appendLong(dst []byte, v float64) []byte {
	if abs := math.Abs(v); abs < 1e-6 || abs >= 1e15 {
		return strconv.AppendFloat(dst, v, 'e', -1, 64)
	}
	return strconv.AppendFloat(dst, v, 'f', -1, 64)
}

func room(dst []byte) *[MaxBytes]byte { return (*[MaxBytes]byte)(dst[len(dst) : len(dst)+MaxBytes]) }

// putUint writes u, which is below 1e16, at out[n], and returns where it ends.
func putUint(out *[MaxBytes]byte, n int, u uint64) int {
	switch {
	case u < 1e4:
		return putLead(out, n, uint64(fourDigits[u])<<32)
	case u < 1e8:
		return putLead(out, n, eightDigits(uint32(u)))
	default:
		n = putLead(out, n, eightDigits(uint32(u/1e8)))
		binary.LittleEndian.PutUint64(out[n&15:], eightDigits(uint32(u%1e8))|zeros)
		return n + 8
	}
}

// putLead writes eight digits, less their leading zeros.
func putLead(out *[MaxBytes]byte, n int, digits uint64) int {
	skip := bits.TrailingZeros64(digits|1<<56) & 56
	binary.LittleEndian.PutUint64(out[n&15:], (digits|zeros)>>skip)
	return n + 8 - skip>>3
}

// eightDigits spreads the decimal digits of u over a word's bytes, the first lowest.
func eightDigits(u uint32) uint64 { return uint64(fourDigits[u/1e4]) | uint64(fourDigits[u%1e4])<<32 }

var fourDigits = func() (table [1e4]uint32) {
	for i := range uint32(len(table)) {
		table[i] = i/1000 | i/100%10<<8 | i/10%10<<16 | i%10<<24
	}
	return table
}()
