package prom

import "kestrelgrid.example/sluice/internal/base/flow"

// A block is bytes, pooled if they are few enough. The zero block is empty.
type block struct {
	bytes  []byte
	pooled *flow.Buffer
	// memory covers bytes, unless something else does.
	memory *flow.Reservation
}

// blockSize returns the memory that a block for n bytes takes.
func blockSize(n int) int64 {
	if n > flow.MaxBuffer {
		return int64(n)
	}
	return int64(flow.BufferSize(n))
}

// grow makes room for n bytes in all.
func (b *block) grow(n int) {
	if n <= cap(b.bytes) {
		return
	}
	old := *b
	if n > flow.MaxBuffer {
		b.bytes, b.pooled = make([]byte, 0, n), nil
	} else {
		b.pooled = flow.NewBuffer(n)
		b.bytes = b.pooled.Bytes
	}
	b.bytes = append(b.bytes, old.bytes...)
	old.memory = nil
	old.release()
}

func (b *block) size() int64 { return int64(cap(b.bytes)) }

// detach takes b's bytes out of it, and leaves it its reservation.
func (b *block) detach() block {
	bytes := block{bytes: b.bytes, pooled: b.pooled}
	b.bytes, b.pooled = nil, nil
	return bytes
}

// release may be called again.
func (b *block) release() {
	if b.pooled != nil {
		b.pooled.Release()
	}
	b.memory.Release()
	*b = block{}
}
