package flow

import (
	"math/bits"
	"sync"
	"weak"

	"kestrelgrid.example/sluice/internal/base/invariants"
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

// A pool holds idle buffers of one size, until the collector wants them back.
// A sync.Pool would keep one for each processor that the others cannot take, so a
// stream's memory would creep up for as long as its goroutines move about.
type pool struct {
	mu   sync.Mutex
	idle []weak.Pointer[Buffer]
}

var pools [21]pool

func poolFor(size int) *pool { return &pools[bits.TrailingZeros(uint(size))] }

func (p *pool) take() (b *Buffer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for b == nil && len(p.idle) > 0 {
		last := len(p.idle) - 1
		b, p.idle = p.idle[last].Value(), p.idle[:last]
	}
	return b
}

// BufferSize returns the capacity of the buffer that holds n bytes. Credit is
// counted in these sizes, since they are what a frame really occupies.
func BufferSize(n int) int { return 1 << bits.Len(uint(max(n, MinBuffer)-1)) }

// NewBuffer returns an empty buffer with room for n bytes, at most MaxBuffer.
func NewBuffer(n int) *Buffer {
	size := BufferSize(n)
	if b := poolFor(size).take(); b != nil {
		return b
	}
	b := &Buffer{Bytes: make([]byte, 0, size)}
	b.self = weak.Make(b)
	return b
}

// Detach moves b's bytes to a new buffer, without copying them, and leaves b empty and as large as it was.
func (b *Buffer) Detach() *Buffer {
	other := NewBuffer(cap(b.Bytes))
	other.Bytes, b.Bytes = b.Bytes, other.Bytes
	return other
}

// Release returns b to the pool. Nothing may use its bytes afterwards.
func (b *Buffer) Release() {
	invariants.Poison(b.Bytes[:cap(b.Bytes)])
	b.Bytes = b.Bytes[:0]
	p := poolFor(cap(b.Bytes))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, b.self)
}
