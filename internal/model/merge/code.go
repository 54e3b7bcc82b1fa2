package merge

import (
	"encoding/binary"
	"math"
)

// A code places a key among those that are not before some base key: it is an offset-value code. Its top byte counts
// down with the first digit that differs from the base's, and the rest is that digit. It is 0 if none in the prefix does.
type code uint64

const (
	digitBytes   = 7
	prefixDigits = 18
	ended        = code(math.MaxUint64)
)

// A prefix is the start of a key, filled up with zeros. Its last byte only lets each digit be read as a word.
type prefix [prefixDigits*digitBytes + 1]byte

func (p *prefix) digit(i int) uint64 { return binary.BigEndian.Uint64(p[i*digitBytes:]) >> 8 }

// differ returns the first digit, from one on, in which two prefixes differ, or prefixDigits.
func differ(a, b *prefix, i int) int {
	for i < prefixDigits && a.digit(i) == b.digit(i) {
		i++
	}
	return i
}

func (p *prefix) codeAt(i int) code {
	if i == prefixDigits {
		return 0
	}
	return code(uint64(prefixDigits-i)<<56 | p.digit(i))
}

// replace makes p the prefix of key, and returns key's code against what p was.
// It reads a long key in place, since a read of the fresh copy would wait for the copying.
func (p *prefix) replace(key []byte) (_ code, isEarlier bool) {
	var next *prefix
	if len(key) >= len(p) {
		next = (*prefix)(key)
	} else {
		next = new(prefix)
		copy(next[:], key)
	}
	i := differ(p, next, 0)
	was, is := p.codeAt(i), next.codeAt(i)
	*p = *next
	return is, is < was
}

// known returns how many digits two keys with this code have in common for certain.
func (c code) known() int { return max(prefixDigits-int(c>>56), 0) }
