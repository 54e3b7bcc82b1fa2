package zstdframe

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/parquet-go/bitpack/unsafecast"
)

const (
	// maxMatchedBytes is the size of a block whose places fit 16 bits.
	maxMatchedBytes = 1 << 16
	slotBits        = 13
	golden          = 0x9E3779B97F4A7C15
)

// A matcher splits a block into literals and matches. It takes the first match that it finds.
// Its loops avoid branches on what they find, since those would be as likely to go one way as the other.
type matcher struct {
	// places has, by the hash of some bytes, where they last were.
	places    [1 << slotBits]uint16
	literals  []byte
	sequences []sequence
}

func (m *matcher) reset() {
	clear(m.places[:])
	m.literals, m.sequences = m.literals[:0], m.sequences[:0]
}

// add appends a match, and the literals before it.
func (m *matcher) add(literals []byte, length, offset int) {
	if len(literals) > 0 {
		m.literals = append(m.literals, literals...)
	}
	m.sequences = append(m.sequences, sequence{uint32(len(literals)), uint32(length), uint32(offset)})
}

// parseBytes looks for a match at any byte.
func (m *matcher) parseBytes(p []byte) {
	const least, glance = 6, 24
	slot := func(word uint64) *uint16 { return &m.places[word*(golden<<(64-8*least)%(1<<64))>>(64-slotBits)] }
	done := 0
	for at := 1; at+glance <= len(p); {
		here := (*[glance]byte)(p[at:])
		word := le.Uint64(here[:])
		place := slot(word)
		earlier := int(*place)
		*place = uint16(at)
		there := (*[glance]byte)(p[earlier:])
		first := sameBits(here[:], there[:])
		if first < 8*least {
			at += 1 + (at-done)>>8 // ever faster through what does not repeat
			continue
		}
		second, third := sameBits(here[8:], there[8:]), sameBits(here[16:], there[16:])
		length := (first + (second+third&-(second>>6))&-(first>>6)) >> 3
		*slot(word >> 8), *slot(word >> 16), *slot(le.Uint64(here[4:])) = uint16(at+1), uint16(at+2), uint16(at+4)
		if length == glance {
			length = commonPrefix(p[earlier:], p[at:])
		}
		m.add(p[done:at], length, at-earlier)
		at += length
		done = at
	}
	m.literals = append(m.literals, p[done:]...)
}

// sameBits counts the bits with which the first words of a and b begin alike.
func sameBits(a, b []byte) int { return bits.TrailingZeros64(le.Uint64(a) ^ le.Uint64(b)) }

// commonPrefix counts the bytes with which b and the longer a begin alike, but for b's last few.
func commonPrefix(a, b []byte) (n int) {
	const stride = 64 // which the library compares as vectors
	for n+stride <= len(b) && bytes.Equal(a[n:n+stride], b[n:n+stride]) {
		n += stride
	}
	for ; n+8 <= len(b); n += 8 {
		if same := sameBits(a[n:], b[n:]); same < 64 {
			return n + same/8
		}
	}
	return n
}

// parseWords matches each word of 8 bytes with the last that had the same low half.
// A match takes their low bytes, and the high bytes of the words before them.
func (m *matcher) parseWords(p []byte) {
	const least = 4
	words := unsafecast.Slice[uint64](p)
	literals := slices.Grow(m.literals, len(p)+8)[:len(p)+8]
	sequences := slices.Grow(m.sequences, len(words)+1)[:len(words)+1]
	// waiting counts the last of the literals, which no sequence has yet.
	filled := copy(literals, p[:min(len(p), 16)])
	count, waiting, latest := 0, filled, 0
	for i := 2; i < len(words); i++ {
		word, before := words[i], words[i-1]
		place := &m.places[word<<32*golden>>(64-slotBits)]
		earlier := max(int(*place), 1)
		*place = uint16(i)
		if word == before {
			earlier = i - 1
		}
		ahead := bits.TrailingZeros64(word^words[earlier]) >> 3
		behind := min(bits.LeadingZeros64(before^words[earlier-1])>>3, waiting)
		found := (least - 1 - ahead - behind) >> 63 // all ones, or none
		ahead, behind = ahead&found, behind&found
		if offset := 8 * (i - earlier); waiting|(offset^latest) == 0 && found != 0 {
			sequences[count-1].length += uint32(ahead)
		} else {
			sequences[count] = sequence{uint32(waiting - behind), uint32(ahead + behind), uint32(offset)}
			count, latest = count-found, offset
		}
		le.PutUint64(literals[filled-behind:], word>>(8*ahead&63))
		filled, waiting = filled-behind+8-ahead, waiting&^found+8-ahead
	}
	literals = append(literals[:filled], p[min(len(p), 8*max(len(words), 2)):]...)
	m.literals, m.sequences = literals, sequences[:count]
}

// parseEcho compares p only with before, which lies offset bytes back.
func (m *matcher) parseEcho(p, before []byte, offset int) {
	const least = 8
	done := 0
	for at := 0; at < len(p); at++ {
		length := commonPrefix(before[at:], p[at:])
		if length >= least {
			m.add(p[done:at], length, offset)
			done = at + length
		}
		at += length
	}
	m.literals = append(m.literals, p[done:]...)
}
