package flow

import "sync"

// Credit is the sender's half of flow control: what the receiver has granted,
// and what the sender still holds on its way out.
type Credit struct {
	changed chan struct{}

	mu     sync.Mutex
	bytes  int
	frame  int
	queued int
}

// NewCredit returns the credit of a stream that was opened with first.
func NewCredit(first Grant) *Credit {
	return &Credit{changed: make(chan struct{}, 1), bytes: first.Bytes, frame: first.Frame}
}

// Changed signals that State may have more to offer.
func (c *Credit) Changed() <-chan struct{} { return c.changed }

// State returns the unspent credit with the frame size wanted, and the bytes of
// frames that have not left this process yet.
func (c *Credit) State() (available Grant, queued int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Grant{Bytes: c.bytes, Frame: c.frame}, c.queued
}

// Add takes in a grant.
func (c *Credit) Add(g Grant) {
	c.mu.Lock()
	c.bytes, c.frame = c.bytes+g.Bytes, g.Frame
	c.mu.Unlock()
	Signal(c.changed)
}

// Spend pays for a frame, which counts as queued until Sent.
func (c *Credit) Spend(frame *Buffer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes -= BufferSize(len(frame.Bytes))
	c.queued += cap(frame.Bytes)
}

// Sent notes that the sender no longer holds a frame.
func (c *Credit) Sent(frame *Buffer) {
	c.mu.Lock()
	c.queued -= cap(frame.Bytes)
	c.mu.Unlock()
	Signal(c.changed)
}

// Signal wakes the receiver of a channel of capacity one, without waiting.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// IsClosed reports whether a channel that never carries a value has been closed.
func IsClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
