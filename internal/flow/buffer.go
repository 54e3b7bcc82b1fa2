package flow

import (
	"math/bits"
	"sync"
)

// The range of buffer sizes. Each is a power of two.
const (
	MinBuffer = 1 << 10
	MaxBuffer = 1 << 20
)

// A Buffer is pooled memory for one frame. Its holder has reserved cap(Bytes).
type Buffer struct{ Bytes []byte }

var pools [21]sync.Pool

// BufferSize returns the capacity of the buffer that holds n bytes. Credit is
// counted in these sizes, since they are what a frame really occupies.
func BufferSize(n int) int { return 1 << bits.Len(uint(max(n, MinBuffer)-1)) }

// NewBuffer returns an empty buffer with room for n bytes, at most MaxBuffer.
func NewBuffer(n int) *Buffer {
	size := BufferSize(n)
	if b, ok := pools[bits.TrailingZeros(uint(size))].Get().(*Buffer); ok {
		return b
	}
	return &Buffer{make([]byte, 0, size)}
}

// Release returns b to the pool. Nothing may use its bytes afterwards.
func (b *Buffer) Release() {
	b.Bytes = b.Bytes[:0]
	pools[bits.TrailingZeros(uint(cap(b.Bytes)))].Put(b)
}
