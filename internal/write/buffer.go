package write

import "kestrelgrid.example/sluice/internal/base/flow"

// newBuffer returns a buffer of the given length. If it is small enough to be pooled, it may take twice that.
func newBuffer(size int) *flow.Buffer {
	if size > flow.MaxBuffer {
		return &flow.Buffer{Bytes: make([]byte, size)}
	}
	b := flow.NewBuffer(size)
	b.Bytes = b.Bytes[:size]
	return b
}

// recycle is for after a success. After a failure a call or a link may still be reading b, so the collector gets it.
func recycle(b *flow.Buffer) {
	if b != nil && len(b.Bytes) <= flow.MaxBuffer {
		b.Release()
	}
}
