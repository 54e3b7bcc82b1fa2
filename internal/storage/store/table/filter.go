package table

import (
	"math/bits"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A Filter is a Bloom filter of a file's series. It spares a new series a search in every
// file. A series sets five bits of one word, so a test is one cache miss. The empty Filter
// may contain anything.
type Filter []byte

// filterBytesPerKey lets about one absent series in 250 through.
const filterBytesPerKey = 2

func newFilter(keys, maxBytes int64) Filter {
	return make(Filter, min(keys*filterBytesPerKey, maxBytes)/8*8+8)
}

func (f Filter) locate(id series.ID) (word []byte, mask uint64) {
	i, _ := bits.Mul64(id.Hi, uint64(len(f)/8))
	for hash := range 5 {
		mask |= 1 << (id.Lo >> (6 * hash) & 63)
	}
	return f[i*8:], mask
}

func (f Filter) add(id series.ID) {
	word, mask := f.locate(id)
	le.PutUint64(word, le.Uint64(word)|mask)
}

// MayContain is false only if the file lacks the series.
func (f Filter) MayContain(id series.ID) bool {
	if len(f) < 8 {
		return true
	}
	word, mask := f.locate(id)
	return le.Uint64(word)&mask == mask
}

// ReadFilter reads the file's filter into memory.
func (f *File) ReadFilter() (Filter, error) {
	return f.Filter.Read(f.Disk, make([]byte, f.Filter.Size))
}
