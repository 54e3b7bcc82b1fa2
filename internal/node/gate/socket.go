package gate

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// A reader is fast while it takes paceBytes within paceTime. A few such readers
// may have fastQueueBytes waiting in the kernel, which keeps a long path full
// between the server's wake-ups.
const (
	paceBytes      = 8 << 20
	paceTime       = 500 * time.Millisecond
	fastQueueBytes = 1 << 20
	// The kernel passes the mark by up to one 64 KiB segment.
	slowQueueBytes = socketBytes - 64<<10
)

// A sendQueue is the state of a socket's send buffer.
type sendQueue struct {
	fast  bool
	bytes int // written since the pace was last judged
	since time.Time
}

// capBuffers stops the kernel from growing a client's buffers to megabytes. For
// sending, it limits only the bytes that wait: those in flight are as many as the
// path needs, where SO_SNDBUF would cap the rate.
func (c *conn) capBuffers() {
	if !c.capped {
		c.capped = true
		_ = c.SetReadBuffer(socketBytes / 2) // Linux doubles it
		c.limitQueue(slowQueueBytes)
	}
}

// pace notes that n bytes are being written. The caller holds c.mu.
func (c *conn) pace(n int) {
	q := &c.queue
	if q.bytes += n; q.bytes < paceBytes || !c.capped {
		return
	}
	if time.Since(q.since) > paceTime {
		c.slowDown()
	} else if !q.fast {
		select {
		case c.gate.fastQueues <- struct{}{}:
			q.fast = true
			c.limitQueue(fastQueueBytes)
		default:
		}
	}
	q.bytes, q.since = 0, time.Now()
}

func (c *conn) slowDown() {
	if c.queue.fast {
		c.limitQueue(slowQueueBytes)
		<-c.gate.fastQueues
	}
	c.queue = sendQueue{since: time.Now()}
}

func (c *conn) limitQueue(bytes int) {
	control(c.TCPConn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

// pending reports whether a read would return at once.
func pending(socket *net.TCPConn) (ok bool) {
	control(socket, func(fd int) {
		_, _, err := unix.Recvfrom(fd, make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
		ok = !errors.Is(err, unix.EAGAIN)
	})
	return ok
}

// control runs f on a socket's descriptor, unless the socket is closed.
func control(socket *net.TCPConn, f func(fd int)) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}
