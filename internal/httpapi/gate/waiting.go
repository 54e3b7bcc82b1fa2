package gate

import (
	"bufio"
	"bytes"
	"container/list"
	"net"
	"net/http"
	"sync"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/socket"
)

// A waitingRoom holds the connections of a herd while they wait for a slot, so that a health probe need not wait behind
// them all. The kernel's backlog would keep their order, and 6,000 senders that connect at once take 11 s to pass.
//
// The room accepts them as bare sockets, which cost a twentieth of a slot, and looks at their first bytes without reading.
// Those are a plain request's method, or the length of a TLS ClientHello, which differs from program to program.
// A herd is many clients of one program, so its connections begin alike, and stand in one queue. The queues take turns.
// Each serves its oldest and its newest connection by turns. So even a probe that looks like a sender passes
// at once unless further senders follow it, and nobody waits for ever.
//
// The order is all that the first bytes decide. A herd that exceeds the room's memory waits on in the kernel.
type waitingRoom struct {
	listener net.Listener
	ledger   *flow.Ledger
	isSecure bool

	mu       sync.Mutex
	queues   map[opening]*waitingQueue
	rotation []*waitingQueue // the same queues, of which none is empty
	isClosed bool
}

// An opening is the first bytes that a client has sent. It is zero while the client is silent.
type opening [5]byte

type waitingQueue struct {
	opening    opening
	sockets    list.List // of *waitingSocket, oldest first
	newestNext bool
}

type waitingSocket struct {
	*net.TCPConn
	memory *flow.Reservation
}

// helloBytes covers a ClientHello. A client sends nothing more until the server has answered that.
const helloBytes = 2 << 10

func (r *waitingRoom) isEmpty() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.rotation) == 0
}

// fill takes in the kernel's backlog, if more wait there than there are free slots, or some wait here already.
// It leaves a quarter of its pool to the heldAnswers, which end a herd.
func (r *waitingRoom) fill(freeSlots int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	backlog := socket.Backlog(r.listener)
	if r.isClosed || len(r.rotation) == 0 && backlog <= freeSlots {
		return
	}
	for ; backlog > 0 && r.ledger.Free(flow.Answers) > r.ledger.Limit(flow.Answers)/4; backlog-- {
		memory, err := r.ledger.Reserve(flow.Answers, kernelBytes)
		if err != nil {
			return
		}
		accepted, err := r.listener.Accept() // which cannot block
		if err != nil {
			memory.Release()
			return
		}
		r.file(&waitingSocket{accepted.(*net.TCPConn), memory})
	}
}

// file puts a socket into the queue of its opening.
func (r *waitingRoom) file(s *waitingSocket) {
	var (
		key    opening
		buffer [helloBytes]byte
	)
	first := socket.Peek(s, buffer[:])
	copy(key[:], first)
	if expected, isKnown := r.expectedBytes(first); isKnown {
		// The kernel counts what it spends on each segment too.
		if room := 2 * max(expected, socket.Unread(s)); room < socketBytes && int64(heldBytes+room) < s.memory.Bytes() {
			socket.LimitReceived(s, room)
			_ = s.memory.Resize(int64(heldBytes + room)) // shrinking cannot fail
		}
	}
	q := r.queues[key]
	if q == nil {
		q = &waitingQueue{opening: key}
		r.queues[key], r.rotation = q, append(r.rotation, q)
	}
	q.sockets.PushBack(s)
}

// expectedBytes returns how much a client sends before it waits for the server, if its first bytes say so.
func (r *waitingRoom) expectedBytes(first []byte) (_ int, isKnown bool) {
	if r.isSecure {
		return helloBytes, true
	}
	request, err := http.ReadRequest(bufio.NewReaderSize(bytes.NewReader(first), len(first)))
	if err != nil || request.ContentLength < 0 || request.ContentLength > socketBytes {
		return 0, false
	}
	return helloBytes + int(request.ContentLength), true
}

// next returns the connection whose turn it is, or nil if none waits.
func (r *waitingRoom) next() *net.TCPConn {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.rotation) > 0 {
		q := r.rotation[0]
		end := q.sockets.Front()
		if q.newestNext {
			end = q.sockets.Back()
		}
		s := q.sockets.Remove(end).(*waitingSocket)
		now := q.opening
		if now == (opening{}) {
			socket.Peek(s, now[:])
		}
		hasSpoken := now != q.opening
		switch q.newestNext = !q.newestNext; {
		case q.sockets.Len() == 0:
			r.rotation = r.rotation[1:]
			delete(r.queues, q.opening)
		case !hasSpoken:
			r.rotation = append(r.rotation[1:], q)
		}
		if hasSpoken {
			r.file(s)
			continue
		}
		if s.memory.Bytes() < kernelBytes {
			socket.LimitReceived(s, socketBytes)
		}
		s.memory.Release()
		return s.TCPConn
	}
	return nil
}

// close hangs up on those who wait, as the kernel does when a listener closes.
func (r *waitingRoom) close() {
	r.mu.Lock()
	r.isClosed = true
	r.mu.Unlock()
	for c := r.next(); c != nil; c = r.next() {
		_ = c.Close()
	}
}
