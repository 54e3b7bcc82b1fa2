// Package quiet uses sockets and cached files without waking the Go runtime's monitor thread.
//
// An ordinary system call wakes that thread, which then polls until the process is
// idle again. A node that wakes for one small message spends more on that than on
// the message. A call on a non-blocking socket, or a read from the page cache, cannot hang, and needs no monitor.
//
// But the monitor also preempts long work, and reads the network meanwhile. So
// whoever may compute for long without a system call must call [KeepMonitorAwake] now and then.
//
// Every fast path here has the ordinary call as its fallback, so only speed depends on it:
//
//	conn := quiet.Wrap(accepted)
package quiet

import (
	"net"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/socket"
)

// A Conn can also send several buffers at once. One goroutine may read while another writes.
type Conn interface {
	net.Conn
	// WriteBuffers writes all of parts, none of which is empty, and may change the list.
	WriteBuffers(parts *net.Buffers) error
}

// Wrap returns a quiet form of conn, if it is a bare socket or has one below its TLS.
// Its owner must always drain it.
func Wrap(conn net.Conn) Conn {
	below := socket.BatchingBelow(conn)
	if below == nil {
		return wrapSocket(conn)
	}
	below.Conn, below.ReadAhead = wrapSocket(below.Conn), true
	return secure{conn, below}
}

// A secure is a TLS connection that sends the records of one write together.
type secure struct {
	net.Conn
	below *socket.Batching
}

func (c secure) WriteBuffers(parts *net.Buffers) error {
	total := 0
	for _, part := range *parts {
		total += len(part)
	}
	c.below.Expect(total)
	_, err := parts.WriteTo(c.Conn)
	return err
}

// An ordinary is a connection that is not a socket, or not on Linux.
type ordinary struct{ net.Conn }

func (c ordinary) WriteBuffers(parts *net.Buffers) error {
	_, err := parts.WriteTo(c.Conn)
	return err
}

// unwatched is how long the process may work without the monitor, which itself
// preempts and polls no more often.
const unwatched = 10 * time.Millisecond

// polled is when a socket last woke its reader. Like the monitor, it belongs to the process.
var (
	polled atomic.Int64
	epoch  = time.Now()
)

func notePoll() {
	polled.Store(int64(time.Since(epoch)))
	tries.Store(0)
}

// KeepMonitorAwake wakes the monitor, unless the process has just looked at the network.
func KeepMonitorAwake() {
	if needsMonitor() {
		WakeMonitor()
	}
}

func needsMonitor() bool { return time.Since(epoch)-time.Duration(polled.Load()) > unwatched }
