package number

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/parquet-go/bitpack/unsafecast"
)

// AppendFloats appends each of values as AppendFloat does, after a comma. It stops
// before the first that is not finite, and returns how many it did.
func AppendFloats(dst []byte, values []float64) (_ []byte, done int) {
	dst = slices.Grow(dst, (len(values)+1)*MaxBytes)
	texts := groupTexts()
	for ; ; done++ {
		var short int
		dst, short = texts.appendShort(dst, values[done:])
		done += short
		if done == len(values) || !(math.Abs(values[done]) <= math.MaxFloat64) {
			return dst, done
		}
		dst = AppendFloat(append(dst, ','), values[done])
	}
}

// groups has the text of each group of three digits, by its place in a number. A
// word's lowest bytes are the text, and its highest is the length.
type groups struct {
	first, later [1000]uint32
	fraction     [1000]uint64
}

var groupTexts = sync.OnceValue(func() *groups {
	g := new(groups)
	for i := range g.first {
		digits := strconv.Itoa(1000 + i)[1:]
		g.first[i] = uint32(word(strconv.Itoa(i), 4))
		g.later[i] = uint32(word(digits, 4))
		g.fraction[i] = word(strings.TrimRight("."+strings.TrimRight(digits, "0"), "."), 8)
	}
	return g
})

func word(text string, size int) uint64 {
	var w [8]byte
	w[size-1] = byte(copy(w[:], text))
	return binary.LittleEndian.Uint64(w[:])
}

// appendShort is AppendFloats for values below 1e12 with three decimals at most, which
// are exact by the argument in AppendFloat. It calls nothing, and so stays in registers.
func (g *groups) appendShort(dst []byte, values []float64) (_ []byte, done int) {
	const pusher = 3 << 51 // rounds by pushing the fraction out of the mantissa
	words := unsafecast.Slice[uint64](values)[:len(values)]
	le, text, end := binary.LittleEndian, dst[:cap(dst)], len(dst)
	for i, v := range values {
		rounded := float64(v*1e3) + pusher - pusher
		signed := int64(rounded)
		scaled := uint64(max(signed, -signed))
		if rounded/1e3 != v || scaled >= 1e15 || words[i] == negativeZero {
			return text[:end], i
		}
		out := (*[2 * MaxBytes]byte)(text[end : end+2*MaxBytes])
		out[0], out[1] = ',', '-'
		n, whole := 1+uint64(signed)>>63, scaled/1e3
		fraction := g.fraction[scaled%1e3]
		put := func(group uint32) {
			le.PutUint32(out[n%MaxBytes:], group)
			n += uint64(group >> 24)
		}
		switch {
		case whole < 1e3:
			put(g.first[whole])
		case whole < 1e6:
			put(g.first[whole/1e3])
			put(g.later[whole%1e3])
		case whole < 1e9:
			put(g.first[whole/1e6])
			put(g.later[whole/1e3%1e3])
			put(g.later[whole%1e3])
		default:
			put(g.first[whole/1e9])
			put(g.later[whole/1e6%1e3])
			put(g.later[whole/1e3%1e3])
			put(g.later[whole%1e3])
		}
		le.PutUint64(out[n%MaxBytes:], fraction)
		end += int(n + fraction>>56)
	}
	return text[:end], len(values)
}
