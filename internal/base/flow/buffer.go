package flow

import (
	"math/bits"
	"weak"

	"kestrelgrid.example/sluice/internal/base/invariants"
	"kestrelgrid.example/sluice/internal/base/reuse"
)

// The range of buffer sizes. Each is a power of two.
const (
	MinBuffer = 1 << 10
	MaxBuffer = 1 << 20
)

// A Buffer is pooled memory for one frame. Its holder has reserved cap(Bytes).
type Buffer struct {
	Bytes []byte
	self  weak.Pointer[Buffer]
}

// A BufferPool holds idle buffers, usually of one size, until the collector wants them back.
type BufferPool struct{ idle reuse.Pool[Buffer] }

var bufferPools [21]BufferPool

func poolFor(size int) *BufferPool { return &bufferPools[bits.TrailingZeros(uint(size))] }

// Get returns an empty buffer whose capacity is size.
func (p *BufferPool) Get(size int) *Buffer {
	b := p.idle.Take()
	for b.Bytes != nil && cap(b.Bytes) != size { // it is left to the collector
		b = p.idle.Take()
	}
	if b.Bytes == nil {
		b.Bytes, b.self = make([]byte, 0, size), weak.Make(b)
	}
	return b
}

// Put takes b back. Nothing may use its bytes afterwards.
func (p *BufferPool) Put(b *Buffer) {
	invariants.Poison(b.Bytes[:cap(b.Bytes)])
	b.Bytes = b.Bytes[:0]
	p.idle.PutWeak(b.self)
}

// BufferSize returns the capacity of the buffer that holds n bytes. Credit is
// counted in these sizes, since they are what a frame really occupies.
func BufferSize(n int) int { return 1 << bits.Len(uint(max(n, MinBuffer)-1)) }

// NewBuffer returns an empty buffer with room for n bytes, at most MaxBuffer.
func NewBuffer(n int) *Buffer {
	size := BufferSize(n)
	return poolFor(size).Get(size)
}

// Detach moves b's bytes to a new buffer, without copying them, and leaves b empty and as large as it was.
func (b *Buffer) Detach() *Buffer {
	other := NewBuffer(cap(b.Bytes))
	other.Bytes, b.Bytes = b.Bytes, other.Bytes
	return other
}

// Release returns a buffer of NewBuffer's to its pool. Nothing may use its bytes afterwards.
func (b *Buffer) Release() { poolFor(cap(b.Bytes)).Put(b) }
