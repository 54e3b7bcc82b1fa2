package chunk

import (
	"encoding/binary"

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
	if b := r.bytes(1); b != nil {
		return b[0]
	}
	return 0
}

func (r *reader) uvarint() uint64 {
	v, n := binary.Uvarint(r.src)
	if n <= 0 {
		r.fail("cut short, or a number overflows")
		return 0
	}
	r.src = r.src[n:]
	return v
}

func (r *reader) varint() int64 {
	v := r.uvarint()
	return int64(v>>1) ^ -int64(v&1)
}
