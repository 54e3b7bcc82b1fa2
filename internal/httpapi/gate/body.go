package gate

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"kestrelgrid.example/sluice/internal/base/socket"
)

// While the server is crowded, a request's body must come at minBodyRate. The client
// may fall behind that rate by bodyAllowance. Only time that the server spends
// waiting for the client counts, and any in the backlog in which the client could have sent.
const (
	minBodyRate   = 64 << 10 // bytes a second
	bodyAllowance = time.Second
)

// maxDiscard is more than any body that a node accepts.
const maxDiscard = 256 << 20

// watchBody returns r with a body that tells c when it has ended.
func (c *conn) watchBody(r *http.Request) *http.Request {
	if r.ContentLength == 0 {
		return r
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.TLS != nil || r.Header.Get("Expect") != "" { // it had to wait for the server
		c.backlog = 0
	}
	c.owesBody, c.allowance = true, max(grace, bodyAllowance-c.backlog)
	c.backlog = 0
	watched := *r // net/http looks at the type of the original's body
	watched.Body = &watchedBody{r.Body, c}
	return &watched
}

type watchedBody struct {
	io.ReadCloser
	conn *conn
}

func (b *watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if errors.Is(err, io.EOF) {
		b.conn.mu.Lock()
		defer b.conn.mu.Unlock()
		b.conn.owesBody = false
		_ = b.conn.applyDeadline()
	}
	return n, err
}

// readBody reads part of a body. It drops a client that has used up its allowance
// as soon as others need what it holds.
func (c *conn) readBody(p []byte) (int, error) {
	for {
		began := time.Now()
		c.mu.Lock()
		_ = c.applyDeadline() // which includes the allowance
		c.mu.Unlock()
		n, err := c.TCPConn.Read(p)
		waited, earned := time.Since(began), time.Duration(n)*time.Second/minBodyRate
		if waited > earned && (n > 0 || socket.Pending(c)) { // a busy server may be slow to look at what has come
			waited = max(0, waited-socket.SinceReceived(c))
		}
		crowded := c.gate.crowded()

		c.mu.Lock()
		c.allowance = max(0, min(bodyAllowance, c.allowance+earned-waited))
		if c.owesBody && c.allowance == 0 && crowded && !socket.Pending(c) {
			c.dropped = true
		}
		over := c.dropped || !c.deadline.IsZero() && !time.Now().Before(c.deadline)
		c.mu.Unlock()
		if over || !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
	}
}

// endRequest frees a dropped client's slot, on which net/http would linger for half a second.
func (c *conn) endRequest() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dropped {
		c.releaseSlot()
	}
}

// Discard reads what is left of r's body. Closing a socket with unread bytes
// resets it, and a client that is still sending would never see the answer.
func Discard(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength == 0 || r.Header.Get("Expect") != "" {
		return
	}
	controller := http.NewResponseController(w)
	_ = controller.SetReadDeadline(time.Now().Add(patience))
	if _, err := io.CopyN(io.Discard, r.Body, maxDiscard); errors.Is(err, io.EOF) {
		_ = controller.SetReadDeadline(time.Time{}) // net/http watches for a hang-up now
	}
}
