package parquet

import (
	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/vector"
)

const (
	windowIntegers = 1 << 16
	// findRows is how many integers find takes at a time.
	findRows = 4
	// everyShort has a 1 in each 16 bits of a word.
	everyShort = 0x0001_0001_0001_0001
)

// An integerWindow finds a dictionary's indices by a chunk's integers, for a range of them at one scale.
// Neighbouring series of a metric use a small part of it, which stays in the fastest cache.
type integerWindow struct {
	scale chunk.Scale
	first int64
	// indices has one more than each index, at the integer's low bits. 0 means that it has not come yet.
	indices [windowIntegers]uint16
}

// open puts an empty window around a piece, and reports whether that fits.
func (w *integerWindow) open(integers []int64, scale chunk.Scale) bool {
	low, high := vector.LineRange(integers, 0, 0)
	w.scale, w.first = scale, low+(high-low)/2-windowIntegers/2
	return uint64(high-low) < windowIntegers-1
}

func (w *integerWindow) holds(integers []int64) bool {
	return uint64(integers[0]-w.first) < windowIntegers && vector.Spread(integers, w.first) < windowIntegers
}

func (w *integerWindow) get(integer int64) (index uint16, found bool) {
	return w.indices[uint16(integer)] - 1, w.indices[uint16(integer)] > 0
}

func (w *integerWindow) set(integer int64, index uint16) {
	w.indices[uint16(integer)] = index + 1
}

// find fills in findRows indices at a time for as long as they are all known, and returns how many it did.
// It stores them as one word, which takes a little-endian processor.
func (w *integerWindow) find(indices []uint16, integers []int64) (found int) {
	const topBits = everyShort << 15
	fours := unsafecast.Slice[[findRows]int64](integers)
	out, known := unsafecast.Slice[uint64](indices)[:len(fours)], &w.indices
	for i := range fours {
		x := &fours[i]
		word := uint64(known[uint16(x[0])]) | uint64(known[uint16(x[1])])<<16 |
			uint64(known[uint16(x[2])])<<32 | uint64(known[uint16(x[3])])<<48
		if (word-everyShort)&^word&topBits != 0 { // some quarter is 0
			return findRows * i
		}
		out[i] = word - everyShort
	}
	return findRows * len(fours)
}

func (w *integerWindow) renumber(moved []uint16) {
	fours := unsafecast.Slice[[4]uint16](w.indices[:])
	for i := range fours {
		if fours[i] == [4]uint16{} {
			continue
		}
		for j, entry := range fours[i] {
			if entry > 0 {
				fours[i][j] = moved[entry-1] + 1
			}
		}
	}
}
