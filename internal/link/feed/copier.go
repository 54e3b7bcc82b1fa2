package feed

import (
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/vector"
)

const (
	// A frame below minDeferredFrame is not worth waking another core for, and its reader is slow anyway.
	minDeferredFrame = 256 << 10
	// A record below minDeferredRecord is in the cache once its key has been compared.
	minDeferredRecord = 512
)

// A copier lets a pump's goroutine only decide the order of records. The pump leaves a hole in its
// frame for each record. When the frame is full, another goroutine fills the holes and sends it.
//
// Those records lie in buffers that the source may finish with sooner. The copier holds such a
// buffer on Elastic memory, so the source grants its credit again at once, and never waits for a copy.
//
// All methods belong to the pump's goroutine.
type copier struct {
	account *flow.Account

	holes  []hole        // of the frame being filled
	begun  int64         // frames handed to other goroutines
	copied atomic.Int64  // how many of those are whole, counting from the first
	sent   chan struct{} // closed once the last of those has been sent; nil if there is none
	held   []heldBuffer  // oldest first
}

// A hole is a place in a frame, and the record that belongs there.
type hole struct {
	place  []byte
	record stream.Record
}

// A heldBuffer is needed until so many frames have been copied.
type heldBuffer struct {
	*flow.Buffer
	until int64
}

// leaveHole extends frame by the size of record, which must stay valid until its buffer is passed to release.
func (c *copier) leaveHole(frame *flow.Buffer, record stream.Record) {
	at := len(frame.Bytes)
	frame.Bytes = frame.Bytes[:at+len(record)]
	c.holes = append(c.holes, hole{frame.Bytes[at:], record})
}

// finish sends the frame that was being filled once it is whole, and all earlier ones have been sent.
func (c *copier) finish(out Outlet, frame *flow.Buffer, starved time.Duration) {
	if len(c.holes) == 0 && c.isIdle() {
		out.Send(frame, starved)
		return
	}
	holes, earlier, sent := c.holes, c.sent, make(chan struct{})
	c.holes, c.sent = make([]hole, 0, len(holes)+len(holes)/8), sent
	c.begun++
	go func() {
		defer close(sent)
		fill(holes)
		if earlier != nil {
			<-earlier
		}
		c.copied.Add(1)
		out.Send(frame, starved)
	}()
}

func fill(holes []hole) {
	for i, h := range holes {
		if i+1 < len(holes) {
			vector.Prefetch(holes[i+1].record)
		}
		copy(h.place, h.record)
	}
}

func (c *copier) isIdle() bool { return c.sent == nil || flow.IsClosed(c.sent) }

// release frees one of the source's buffers once no hole needs it.
// Without memory to hold it, it finishes the copies now.
func (c *copier) release(buffer *flow.Buffer) {
	c.reclaim()
	until := c.begun
	if len(c.holes) > 0 {
		until++
	}
	if until > c.copied.Load() {
		if c.account.Borrow(cap(buffer.Bytes)) {
			c.held = append(c.held, heldBuffer{buffer, until})
			return
		}
		c.drain()
	}
	buffer.Release()
}

// reclaim frees the held buffers whose records have all been copied.
func (c *copier) reclaim() { c.releaseHeld(c.copied.Load()) }

// drain fills every hole, waits until all finished frames have been sent, and frees all held buffers.
func (c *copier) drain() {
	fill(c.holes)
	c.holes = nil
	if c.sent != nil {
		<-c.sent
	}
	c.releaseHeld(c.begun + 1)
}

func (c *copier) releaseHeld(copied int64) {
	n, bytes := 0, 0
	for ; n < len(c.held) && c.held[n].until <= copied; n++ {
		bytes += cap(c.held[n].Bytes)
		c.held[n].Release()
	}
	c.held = slices.Delete(c.held, 0, n)
	c.account.Borrow(-bytes)
}
