package segment

import "math/bits"

// A Filter is a Bloom filter of a segment's keys. It spares the write of a new
// series a search in every segment. A key sets five bits of one word, so a test
// is one cache miss. The empty Filter may contain anything.
type Filter []byte

// filterBytesPerKey lets about one absent key in 250 through.
const filterBytesPerKey = 2

func newFilter(keys, maxBytes int64) Filter {
	return make(Filter, min(keys*filterBytesPerKey, maxBytes)/8*8+8)
}

func (f Filter) locate(hash uint64) (word []byte, mask uint64) {
	i, _ := bits.Mul64(hash, uint64(len(f)/8))
	for range 5 {
		mask |= 1 << (hash & 63)
		hash >>= 6
	}
	return f[i*8:], mask
}

func (f Filter) add(hash uint64) {
	word, mask := f.locate(hash)
	le.PutUint64(word, le.Uint64(word)|mask)
}

// MayContain is false only if the segment lacks the key with the given digest.Hash.
func (f Filter) MayContain(hash uint64) bool {
	if len(f) < 8 {
		return true
	}
	word, mask := f.locate(hash)
	return le.Uint64(word)&mask == mask
}

// ReadFilter reads the segment's filter into memory.
func (s *Segment) ReadFilter() (Filter, error) { return s.Filter.Read(s.file, nil) }
