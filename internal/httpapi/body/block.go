package body

import "kestrelgrid.example/sluice/internal/base/flow"

// A Block is a run of bytes, which come from a pool if they are few enough. The zero Block is empty.
type Block struct {
	Bytes  []byte
	pooled *flow.Buffer
	// Memory covers Bytes, unless a reservation of the caller does.
	Memory *flow.Reservation
}

// BlockSize returns the memory that a block for n bytes takes.
func BlockSize(n int) int64 {
	if n > flow.MaxBuffer {
		return int64(n)
	}
	return int64(flow.BufferSize(n))
}

// grow makes room for n bytes in all.
func (b *Block) grow(n int) {
	if n <= cap(b.Bytes) {
		return
	}
	old := *b
	if n > flow.MaxBuffer {
		b.Bytes, b.pooled = make([]byte, 0, n), nil
	} else {
		b.pooled = flow.NewBuffer(n)
		b.Bytes = b.pooled.Bytes
	}
	b.Bytes = append(b.Bytes, old.Bytes...)
	old.Memory = nil
	old.Release()
}

// Size returns the memory that b takes.
func (b *Block) Size() int64 { return int64(cap(b.Bytes)) }

// Detach takes b's bytes out of it, and leaves it its reservation.
func (b *Block) Detach() Block {
	bytes := Block{Bytes: b.Bytes, pooled: b.pooled}
	b.Bytes, b.pooled = nil, nil
	return bytes
}

// Release frees the bytes and their reservation. It may be called again.
func (b *Block) Release() {
	if b.pooled != nil {
		b.pooled.Release()
	}
	b.Memory.Release()
	*b = Block{}
}
