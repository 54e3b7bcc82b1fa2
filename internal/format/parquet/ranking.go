package parquet

import (
	"math"
	"math/bits"
	"slices"
)

// A ranking gives a dictionary's most frequent values the indices with the fewest ones.
//
// zstd's Huffman codes see bytes, and a packed index lies across bytes in many ways. In the order of first use, or of
// size, those bytes look like noise. In this order every bit is more often 0 than 1, wherever it lies. A code for
// bytes then comes within a few tenths of a bit of one for whole indices. See journal/parquet-near-its-entropy.md.
type ranking struct {
	// The indices below span, a power of two or zero, are given out by their ones. last is the latest.
	span, last uint

	counts         []uint32 // scratch space
	ranked, moving []uint16
}

// next returns the index for a new value, given how many there are.
func (r *ranking) next(values int) uint16 {
	switch {
	case uint(values) >= r.span:
		return uint16(values)
	case r.last == 0:
		r.last = 1
		return 1
	}
	// This is the next number with as many ones (Hacker's Delight, section 2-1).
	ripple := r.last + r.last&-r.last
	next := ripple | (r.last^ripple)>>2>>(bits.TrailingZeros(r.last)&63)
	if next >= r.span {
		next = 2<<bits.OnesCount(r.last) - 1
	}
	r.last = next
	return uint16(next)
}

// rank returns a new index, of the same width, for each of those below values.
// It goes by how often they are among rows.
func (r *ranking) rank(rows []uint16, values int) (moved []uint16) {
	counts := slices.Grow(r.counts[:0], values)[:values]
	clear(counts)
	for _, index := range rows {
		counts[index]++
	}
	// Sort by counting. A float's first bits are a logarithm, here in eighths of an octave.
	var places [256]uint16
	for index, count := range counts {
		rarity := ^uint8((math.Float32bits(float32(count+1)) - math.Float32bits(1)) >> 20)
		counts[index] = uint32(rarity)
		places[rarity]++
	}
	var before uint16
	for rarity, count := range places {
		places[rarity], before = before, before+count
	}
	ranked, moved := slices.Grow(r.ranked[:0], values)[:values], slices.Grow(r.moving[:0], values)[:values]
	for index, rarity := range counts {
		ranked[places[uint8(rarity)]] = uint16(index)
		places[uint8(rarity)]++
	}
	r.span, r.last = 1<<bits.Len(uint(values-1)), 0
	moved[ranked[0]] = 0
	for rank := 1; rank < values; rank++ {
		moved[ranked[rank]] = r.next(rank)
	}
	r.counts, r.ranked, r.moving = counts, ranked, moved
	return moved
}
