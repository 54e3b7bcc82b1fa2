package quiet

import "net"

// An EagerWriter writes to a connection without ever waiting for its peer. So a goroutine that must stay
// free to be cancelled can write for itself, and need not wake the one that may wait.
// It must not be used at the same time as its connection's own writes.
type EagerWriter struct {
	conn   Conn
	socket eagerSocket
}

// An eagerSocket keeps what it cannot write at once, between the calls of beginEager and endEager.
type eagerSocket interface {
	beginEager()
	endEager() (rest []byte)
	writeRest(rest []byte) error
}

// NewEagerWriter returns nil if conn, which Wrap has made, has no socket that allows this.
func NewEagerWriter(conn Conn) *EagerWriter {
	var below net.Conn = conn
	if c, isSecure := conn.(secure); isSecure {
		below = c.below.Conn
	}
	if socket, ok := below.(eagerSocket); ok {
		return &EagerWriter{conn, socket}
	}
	return nil
}

// Write is Conn.WriteBuffers, but returns a copy of the bytes for which the socket had no room.
// Those are encrypted already, and must go to WriteRest before anything else is written.
func (w *EagerWriter) Write(parts *net.Buffers) (rest []byte, err error) {
	w.socket.beginEager()
	err = w.conn.WriteBuffers(parts)
	return w.socket.endEager(), err
}

// WriteRest waits until the socket has taken rest.
func (w *EagerWriter) WriteRest(rest []byte) error { return w.socket.writeRest(rest) }
