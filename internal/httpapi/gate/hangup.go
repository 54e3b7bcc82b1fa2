package gate

import (
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/base/socket"
)

// HasHungUp asks the kernel whether r's client has left. The end of r's context says
// so only a moment later, which is enough for a server that thaws to carry r out.
func HasHungUp(r *http.Request) bool {
	c, ok := r.Context().Value(connKey{}).(*conn)
	return ok && socket.HasHungUp(c.TCPConn)
}

// TimeUnread returns how long r has waited for this server, by the kernel's clock. It must be called before the body is read.
func TimeUnread(r *http.Request) time.Duration {
	c, ok := r.Context().Value(connKey{}).(*conn)
	if !ok {
		return 0
	}
	unread := socket.SinceReceived(c.TCPConn)
	if r.TLS != nil && !c.served { // its sender has held it back until the handshake was answered
		return max(unread, c.unaccepted)
	}
	return unread
}
