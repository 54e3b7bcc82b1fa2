package varint

// A Reader takes fields off the front of bytes that need not be trusted.
// After a failure it returns zeros, so a caller need look at Failed only once.
type Reader struct {
	Rest   []byte
	Failed bool
}

// Fail marks the bytes as malformed, and drops the rest.
func (r *Reader) Fail() { r.Rest, r.Failed = nil, true }

// Uvarint returns the next unsigned number.
func (r *Reader) Uvarint() uint64 {
	if len(r.Rest) > 0 && r.Rest[0] < 0x80 { // most are, and the next field then need not wait for this one's size
		x := r.Rest[0]
		r.Rest = r.Rest[1:]
		return uint64(x)
	}
	x, size := Read(r.Rest)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.Rest = r.Rest[size:]
	return x
}

// Varint returns the next signed number.
func (r *Reader) Varint() int64 { return Unzigzag(r.Uvarint()) }

// Bytes returns the next n bytes, without copying them, or nil if there are fewer.
func (r *Reader) Bytes(n uint64) []byte {
	if n > uint64(len(r.Rest)) {
		r.Fail()
		return nil
	}
	front := r.Rest[:n]
	r.Rest = r.Rest[n:]
	return front
}
