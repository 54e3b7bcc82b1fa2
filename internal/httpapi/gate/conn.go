package gate

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/socket"
)

// grace is the least that a hurried read waits, so that a request that is
// arriving is not cut short.
const grace = 50 * time.Millisecond

// A conn is a socket that holds a slot. It lies below TLS, so a handshake counts
// as part of the first request.
type conn struct {
	*net.TCPConn
	gate     *Gate
	closing  sync.Once
	batching *socket.Batching // between it and TLS, if there is any
	// isMute fails all further writes. As it closes, TLS would otherwise send close_notify, which tells the client
	// that the response has ended in good order. And it would wait for seconds to do so, if the client has stalled.
	isMute atomic.Bool
	// isAdmitted is set for a request for data, until net/http has sent the last of its answer.
	isAdmitted atomic.Bool

	// These belong to the goroutine that serves the connection.
	hasSlot, hasLargeHead bool
	served, capped        bool
	headBytes             int
	unaccepted            time.Duration // how long the connection lay in the backlog
	endRent               func()        // set while the ledger pays for the connection between requests
	// expired marks a client that used up its patience in the backlog. It gets no
	// grace unless it has sent something, or such a backlog would take long to clear.
	expired bool

	mu       sync.Mutex
	owes     bool      // the server waits for a request's head
	hurried  bool      // and gives up once the client has used up its patience
	since    time.Time // when the client could have sent it
	deadline time.Time // for reads, as net/http set it
	queue    sendQueue
	// writingSince is zero unless a write is under way.
	writingSince time.Time
	// answer gathers what is written while keepsAnswer is set. Close passes it to the gate's heldAnswers.
	answer      []byte
	keepsAnswer bool

	owesBody  bool          // the server has not seen the end of the request's body
	backlog   time.Duration // how long the first request waited to be accepted
	allowance time.Duration // how much further the body may fall behind
	dropped   bool          // for a slow body, or by the guard; every read fails from then on
}

func newConn(g *Gate, tcp *net.TCPConn) *conn {
	waited := socket.Age(tcp)
	return &conn{
		TCPConn: tcp, gate: g, hasSlot: true, since: time.Now().Add(-waited), backlog: waited,
		unaccepted: waited, expired: waited > g.siege.patience(),
	}
}

// enter follows net/http from state to state.
func (c *conn) enter(state http.ConnState) {
	owes := state == http.StateNew || state == http.StateIdle
	if !owes {
		c.gate.watch(c, false)
		c.gate.siege.forget(c)
	}
	c.mu.Lock()
	if c.hurried {
		_ = c.TCPConn.SetReadDeadline(c.deadline)
	}
	c.owes, c.hurried = owes, false
	if owes && c.owesBody { // net/http has read the body itself
		c.owesBody = false
		_ = c.applyDeadline()
	}
	c.slowDown()
	if state == http.StateIdle {
		c.since, c.headBytes, c.served = time.Now(), 0, true
		c.isAdmitted.Store(false)
	}
	c.mu.Unlock()
	if owes && c.endRent != nil {
		c.hurry()
	} else if owes {
		c.gate.watch(c, true)
	}

	if state != http.StateActive {
		c.releaseLargeHead()
	}
	if state == http.StateClosed || state == http.StateHijacked {
		c.releaseSlot()
		if c.endRent != nil {
			c.endRent()
		}
	}
}

// waited returns the age of the present request.
func (c *conn) waited() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.since)
}

func (c *conn) releaseSlot() {
	if c.hasSlot {
		c.hasSlot = false
		<-c.gate.slots
		c.gate.answers.sendDue()
	}
}

func (c *conn) releaseLargeHead() {
	if c.hasLargeHead {
		c.hasLargeHead = false
		<-c.gate.largeHeads
	}
}

func (c *conn) hurry() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hurried = true
	_ = c.applyDeadline()
}

func (c *conn) applyDeadline() error {
	var early time.Time
	switch {
	case c.dropped:
		early = c.since // in the past
	case c.hurried && !c.served:
		early = time.Now().Add(max(grace, c.gate.siege.patience()-time.Since(c.since)))
	case c.hurried:
		early = time.Now().Add(max(grace, patience-time.Since(c.since)))
	case c.owesBody:
		early = time.Now().Add(max(grace, c.allowance))
	}
	if early.IsZero() || !c.deadline.IsZero() && c.deadline.Before(early) {
		return c.TCPConn.SetReadDeadline(c.deadline)
	}
	return c.TCPConn.SetReadDeadline(early)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deadline = t
	return c.applyDeadline()
}

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	owes, owesBody := c.owes, c.owesBody
	c.mu.Unlock()
	if owesBody {
		return c.readBody(p)
	}
	if !owes {
		return c.TCPConn.Read(p)
	}

	if c.headBytes >= smallHead && !c.hasLargeHead {
		c.hasLargeHead = c.gate.acquire(c.gate.largeHeads, nil)
		if !c.hasLargeHead {
			return 0, net.ErrClosed
		}
	}
	c.mu.Lock()
	if c.hurried {
		_ = c.applyDeadline() // a new grace
	}
	c.mu.Unlock()

	n, err := 0, os.ErrDeadlineExceeded
	if !c.expired || socket.Pending(c) {
		n, err = c.TCPConn.Read(p)
	}
	c.expired = false

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.headBytes == 0 && n > 0 && c.served {
		c.since = time.Now()
	}
	c.headBytes += n
	if c.headBytes == 0 && !c.served && c.gate.cfg.TLS == nil && errors.Is(err, os.ErrDeadlineExceeded) {
		c.answerUnasked()
		c.served = true
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	if c.isMute.Load() {
		return 0, net.ErrClosed
	}
	if !c.isAdmitted.Load() {
		defer c.dropIfStalled()()
	}
	n, err := c.write(p)
	if err != nil {
		c.isMute.Store(true)
	}
	return n, err
}

func (c *conn) write(p []byte) (int, error) {
	c.mu.Lock()
	if c.owes {
		c.since = time.Now() // this is the server's part of a handshake
	}
	c.pace(len(p))
	if c.keepsAnswer && !c.owesBody && len(c.answer)+len(p) <= maxHeldAnswer {
		c.answer = append(c.answer, p...)
		c.mu.Unlock()
		return len(p), nil
	}
	kept := c.answer
	c.answer, c.keepsAnswer, c.writingSince = nil, false, time.Now()
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.writingSince = time.Time{}
	}()
	if len(kept) > 0 {
		if _, err := c.TCPConn.Write(kept); err != nil {
			return 0, err
		}
	}
	return c.TCPConn.Write(p)
}

// answerLast makes w the connection's last answer.
func (c *conn) answerLast(kind Kind, w http.ResponseWriter) {
	w.Header().Set("Connection", "close")
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keepsAnswer = kind == Write
}

func (c *conn) Close() (err error) {
	c.closing.Do(func() {
		c.mu.Lock()
		answer := c.answer
		c.answer, c.keepsAnswer = nil, false
		c.mu.Unlock()
		if len(answer) > 0 {
			c.gate.answers.add(c.TCPConn, answer)
		} else {
			err = c.TCPConn.Close()
		}
	})
	return err
}

// answerUnasked leaves an answer for the request that never came. It is a 503, which
// readers and writers both retry.
func (c *conn) answerUnasked() {
	const body = `{"error":{"code":"memory_budget","message":"no request came on this connection in time; retry"}}` +
		"\n"
	_, _ = fmt.Fprintf(c.TCPConn, "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\n"+
		"Retry-After: 1\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}
