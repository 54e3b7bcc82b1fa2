package gate

import (
	"net"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/socket"
)

const (
	// maxHold leaves most of Prometheus's timeout of 30 s for the request itself.
	maxHold = 10 * time.Second
	// heldBytes covers a socket that takes in nothing, and an answer of up to maxHeldAnswer.
	heldBytes, maxHeldAnswer = 6 << 10, 1 << 10
	// Half of the senders that have not come back are forgotten each returnTime.
	returnTime = 100 * time.Millisecond
)

// heldAnswers paces a herd of more senders than the gate has room for. Those must wait somewhere, and in the
// kernel's backlog each probe would wait behind them all. But a sender comes back only once it has its answer.
// So the answer waits, in a bare socket that costs a fortieth of a connection, until a slot is free for the next request.
type heldAnswers struct {
	gate *Gate

	mu       sync.Mutex
	queue    []heldAnswer // oldest first
	expected int          // senders that have their answers, and have not connected again
	timer    *time.Timer  // set while either of those is not zero
}

type heldAnswer struct {
	socket *net.TCPConn
	bytes  []byte // as they go on the wire
	since  time.Time
	memory *flow.Reservation
}

// send cannot block, since the socket has room for so few bytes.
func (a heldAnswer) send() {
	_, _ = a.socket.Write(a.bytes) // a sender without an answer sends again
	_ = a.socket.Close()
	a.memory.Release()
}

// add takes over a socket, which it closes after sending answer.
func (h *heldAnswers) add(tcp *net.TCPConn, answer []byte) {
	a := heldAnswer{socket: tcp, bytes: answer, since: time.Now()}
	_ = tcp.SetWriteDeadline(time.Time{})
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.queue) > 0 || !h.hasRoom() {
		a.memory, _ = h.gate.cfg.Ledger.Reserve(flow.Answers, heldBytes)
	}
	if a.memory == nil {
		a.send()
		return
	}
	socket.LimitReceived(tcp, maxHeldAnswer)
	h.queue = append(h.queue, a)
	if h.timer == nil {
		h.timer = time.AfterFunc(returnTime, h.tick)
	}
}

// hasRoom reports whether one more sender would find a slot. If others have the slots, no wait would free one.
func (h *heldAnswers) hasRoom() bool {
	g := h.gate
	spare := max(1, g.Slots()/16)
	return g.Open()+h.expected < g.Slots()-spare || int(g.writers.Load())+h.expected < spare || g.closed.Err() != nil
}

// sendDue sends the answers for whose senders there is room, and those that can wait no longer.
func (h *heldAnswers) sendDue() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for len(h.queue) > 0 && (h.hasRoom() || time.Since(h.queue[0].since) >= maxHold) {
		h.queue[0].send()
		h.queue[0], h.queue = heldAnswer{}, h.queue[1:]
		h.expected++
	}
}

// areLate reports whether an answer has waited for a good part of maxHold.
func (h *heldAnswers) areLate() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.queue) > 0 && time.Since(h.queue[0].since) > maxHold/4
}

// noteArrival takes a new connection for that of an expected sender.
func (h *heldAnswers) noteArrival() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.expected = max(0, h.expected-1)
}

func (h *heldAnswers) tick() {
	defer h.sendDue()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.expected /= 2; len(h.queue) == 0 && h.expected == 0 {
		h.timer = nil
	} else {
		h.timer.Reset(returnTime)
	}
}
