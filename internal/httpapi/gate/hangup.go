package gate

import (
	"net/http"

	"kestrelgrid.example/sluice/internal/base/socket"
)

// HasHungUp asks the kernel whether r's client has left. The end of r's context says
// so only a moment later, which is enough for a server that thaws to carry r out.
func HasHungUp(r *http.Request) bool {
	c, ok := r.Context().Value(connKey{}).(*conn)
	return ok && socket.HasHungUp(c.TCPConn)
}
