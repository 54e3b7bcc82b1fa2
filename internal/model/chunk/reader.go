package chunk

import (
	"encoding/binary"

	"kestrelgrid.example/sluice/internal/base/varint"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// A reader takes the fields of chunks from bytes that need not be trusted.
type reader struct {
	src     []byte // what is left
	version byte   // of the chunk being read
	problem string // the first one found; later reads return zeros
	ones    vector.Ones
}

func (r *reader) fail(problem string) {
	r.src = nil
	if r.problem == "" {
		r.problem = problem
	}
}

// bytes returns the next n bytes, or nil if there are fewer.
func (r *reader) bytes(n uint64) []byte {
	if n > uint64(len(r.src)) {
		r.fail("cut short")
		return nil
	}
	b := r.src[:n]
	r.src = r.src[n:]
	return b
}

func (r *reader) byte() byte {
	if len(r.src) == 0 {
		r.fail("cut short")
		return 0
	}
	b := r.src[0]
	r.src = r.src[1:]
	return b
}

// blockHeader reads a byte and two varints. Nearly always they lie within one word.
func (r *reader) blockHeader() (tag byte, offset, step int64) {
	if src := r.src; len(src) > 1+varint.WordBytes {
		word := binary.LittleEndian.Uint64(src[1:])
		first, firstSize := varint.FromWord(word)
		second, secondSize := varint.FromWord(word >> (8 * firstSize & 63))
		if size := firstSize + secondSize; size <= varint.WordBytes {
			r.src = src[1+size:]
			return src[0], varint.Unzigzag(first), varint.Unzigzag(second)
		}
	}
	return r.byte(), r.varint(), r.varint()
}

func (r *reader) uvarint() uint64 {
	v, n := varint.Read(r.src)
	if n <= 0 {
		r.fail("cut short, or a number overflows")
		return 0
	}
	r.src = r.src[n:]
	return v
}

func (r *reader) varint() int64 { return varint.Unzigzag(r.uvarint()) }
