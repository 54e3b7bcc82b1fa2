// Package quiet uses sockets without waking the Go runtime's monitor thread.
//
// An ordinary system call wakes that thread, which then polls until the process is
// idle again. A node that wakes for one small message spends more on that than on
// the message. A call on a non-blocking socket cannot hang, and needs no monitor.
//
// But the monitor also preempts long work, and reads the network meanwhile. So
// whoever may compute for long without a system call must call [KeepMonitorAwake] now and then.
package quiet

import (
	"net"
	"sync/atomic"
	"time"
)

// A Conn can also send several buffers at once. One goroutine may read while another writes.
type Conn interface {
	net.Conn
	// WriteBuffers writes all of parts, none of which is empty, and may change the list.
	WriteBuffers(parts *net.Buffers) error
}

// An ordinary is a connection that is not a bare socket, or not on Linux.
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

func notePoll() { polled.Store(int64(time.Since(epoch))) }

// KeepMonitorAwake wakes the monitor, unless the process has just looked at the network.
func KeepMonitorAwake() {
	if time.Since(epoch)-time.Duration(polled.Load()) > unwatched {
		WakeMonitor()
	}
}
