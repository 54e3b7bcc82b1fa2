package labelfilter

import (
	"math/bits"
	"sync/atomic"
)

// A bloom is a split-block Bloom filter of hashes. A hash sets one bit in each word of one block,
// so a test costs one cache miss. One goroutine may add while others test.
type bloom []block

type block [8]atomic.Uint64

const (
	blockBytes = 64
	// labelBytes lets about one absent label in 10,000 through.
	labelBytes = 3
	// usualDensity is the share of the bits that are then set.
	usualDensity = 0.29
)

// newBloom returns a filter of about so many bytes, and no more than the larger of that and one block.
func newBloom(bytes int64) bloom {
	blocks := uint64(max(bytes/blockBytes, 1))
	halvings := max(bits.Len64(blocks)-4, 0) // a multiple of a large power of two can be halved often
	return make(bloom, blocks>>halvings<<halvings)
}

func (b bloom) bytes() int64 { return int64(len(b)) * blockBytes }

// locate takes the block from a hash's upper bits. The result's lower 48 bits choose the bits within that block.
func (b bloom) locate(hash uint64) (*block, uint64) {
	const odd = 0x9E3779B97F4A7C15
	i, _ := bits.Mul64(hash, uint64(len(b)))
	return &b[i], hash * odd >> 16
}

func (b bloom) add(hash uint64) {
	words, choice := b.locate(hash)
	for i := range words {
		if bit := uint64(1) << (choice >> (6 * i) & 63); words[i].Load()&bit == 0 {
			words[i].Or(bit)
		}
	}
}

func (b bloom) mayHave(hash uint64) bool {
	words, choice := b.locate(hash)
	for i := range words {
		if words[i].Load()>>(choice>>(6*i)&63)&1 == 0 {
			return false
		}
	}
	return true
}

func (b bloom) canHalve() bool { return len(b)%2 == 0 }

// halved returns a filter of half the size with the same hashes. Blocks 2i and 2i+1 hold the hashes of its block i.
func (b bloom) halved() bloom {
	half := make(bloom, len(b)/2)
	for i := range half {
		for w := range half[i] {
			half[i][w].Store(b[2*i][w].Load() | b[2*i+1][w].Load())
		}
	}
	return half
}

// isSparse reports whether half the size would do.
func (b bloom) isSparse() bool {
	set := 0
	for i := range b {
		for w := range b[i] {
			set += bits.OnesCount64(b[i][w].Load())
		}
	}
	unset := 1 - float64(set)/float64(8*b.bytes())
	return 1-unset*unset <= usualDensity
}
