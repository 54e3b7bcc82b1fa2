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

// surplus returns what b has reserved beyond its bytes.
func (b *block) surplus() int64 { return b.memory.Bytes() - int64(cap(b.bytes)) }

// shrink gives up b's bytes, and all of its reservation beyond the given size.
func (b *block) shrink(size int64) {
	memory := b.memory
	b.memory = nil
	b.release()
	b.memory = memory
	_ = memory.Resize(min(size, memory.Bytes())) // shrinking cannot fail
}

// release may be called again.
func (b *block) release() {
	if b.pooled != nil {
		b.pooled.Release()
	}
	b.memory.Release()
	*b = block{}
}
