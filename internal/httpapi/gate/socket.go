package gate

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/socket"
)

// A reader is fast while it takes paceBytes within paceTime. A few such readers
// may have fastQueueBytes in the kernel. What waits to be sent keeps the path full
// between the server's wake-ups, and more would only let one stripe fall behind the others.
const (
	paceBytes       = 8 << 20
	paceTime        = 500 * time.Millisecond
	fastQueueBytes  = 1 << 20
	fastUnsentBytes = 256 << 10
	// The kernel exceeds the limit by up to one 64 KiB segment.
	slowQueueBytes = socketBytes - 64<<10
)

// A sendQueue is the state of a socket's send buffer.
type sendQueue struct {
	fast  bool
	meter flow.Meter
}

// capBuffers stops the kernel from growing a client's buffers to megabytes.
func (c *conn) capBuffers() {
	if !c.capped {
		c.capped = true
		socket.LimitReceived(c, socketBytes)
		socket.LimitUnsent(c, slowQueueBytes)
	}
}

// pace notes that n bytes are being written. The caller holds c.mu.
func (c *conn) pace(n int) {
	q := &c.queue
	took, complete := q.meter.Add(time.Now(), n, paceBytes)
	if !complete || !c.capped {
		return
	}
	if took > paceTime {
		c.slowDown()
	} else if !q.fast {
		select {
		case c.gate.fastQueues <- struct{}{}:
			q.fast = true
			socket.RetransmitSooner(c)
			socket.LimitUnsent(c, fastUnsentBytes)
			if socket.IsNear(c) {
				socket.LimitSent(c, 2*fastUnsentBytes)
			}
		default:
		}
	}
}

// Expect tells the connection of the request with the given context that n more bytes are about to be
// written and flushed. Under TLS, a fast reader then gets them in few system calls.
func Expect(ctx context.Context, n int) {
	c, ok := ctx.Value(connKey{}).(*conn)
	if !ok || c.batching == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.queue.fast { // whose share of memory covers the batch
		c.batching.Expect(n)
	}
}

func (c *conn) slowDown() {
	if c.queue.fast {
		socket.LimitUnsent(c, slowQueueBytes)
		<-c.gate.fastQueues
	}
	c.queue = sendQueue{meter: flow.Meter{Began: time.Now()}}
}
