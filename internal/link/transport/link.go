package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/priority"
	"kestrelgrid.example/sluice/internal/base/quiet"
	"kestrelgrid.example/sluice/internal/base/socket"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// An exchange is one end of a stream or a call.
type exchange interface {
	// receive reads or skips the payload of a message for this exchange. It never
	// waits for anything else. An error breaks the link.
	receive(h header, r *reader) error
	// broken says that the link is gone.
	broken(err error)
}

// A link joins a node that dialled to one that listens. It has one connection,
// and more while it carries a lot. If any of them fails, the whole link does.
type link struct {
	network *Network
	peer    *topology.Node
	token   string
	calls   bool              // it was dialled from here, for calls
	called  bool              // it was dialled from there, for calls
	memory  *flow.Reservation // nil unless this side rents it
	ctx     context.Context
	cancel  context.CancelCauseFunc
	outbox  *outbox
	began   time.Time
	// connected ends once a dial from here has succeeded.
	connected    context.Context
	setConnected context.CancelFunc

	// These belong to the network's lock.
	forget  func() // removes the link from its network
	callers int    // calls under way from this side
	rented  bool   // by the listening side
	favored bool   // its peer is, so that it is not closed to make room

	heard     atomic.Uint64 // signs of life: whole messages, and good parts of long ones
	askedAt   atomic.Int64  // the time since began from which an Answer is due, or 0
	received  atomic.Uint64 // bytes received
	roundTrip atomic.Int64  // the shortest seen
	near      atomic.Bool   // its path is short
	// receipt is when the last one came.
	receipt atomic.Pointer[time.Time]

	watch watch

	mu        sync.Mutex
	exchanges map[uint64]exchange
	lastID    uint64
	keepalive keepalive
	stripes   stripes
	begun     callTally
	chains    [][]*x509.Certificate // what the peer has presented on each connection
}

// caller returns the node that has dialled an accepted link, as the topology has it now. A link lasts for as long as
// it is used, and meanwhile this node may first hear of the caller, or of its new seat. Of a caller that the topology
// lacks, only the name is known.
func (l *link) caller() *topology.Node {
	return cmp.Or(l.network.cfg.Topology.Snapshot().Node(l.peer.Name), l.peer)
}

func newLink(n *Network, peer *topology.Node, token string, forget func()) *link {
	l := &link{network: n, peer: peer, token: token, forget: forget, began: time.Now()}
	l.outbox, l.exchanges = newOutbox(n.cfg.Ledger), make(map[uint64]exchange)
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	l.connected, l.setConnected = context.WithCancel(context.Background())
	return l
}

func (l *link) connect() {
	l.noteFavor()
	conn, err := l.dial(false)
	if err != nil {
		l.fail(err)
		return
	}
	l.setConnected()
	l.report(Answer{From: l.peer, Delay: time.Since(l.began), IsHandshake: true})
	if l.ctx.Err() != nil { // its calls may have been told that they were never sent
		_ = conn.Close()
		return
	}
	l.serve(conn, true)
}

const (
	// unsentBytes limits what waits in the kernel, since an urgent message cannot overtake that.
	unsentBytes = 256 << 10
	// nearBytes is each of a socket's buffers on a short path.
	// Linux would grow them until they held whole windows a second time.
	nearBytes = 512 << 10
)

// serve runs one of l's connections until the link breaks.
func (l *link) serve(plain net.Conn, first bool) {
	socket.LimitUnsent(plain, unsentBytes)
	if socket.IsNear(plain) {
		socket.LimitReceived(plain, nearBytes)
		socket.LimitSent(plain, nearBytes)
		l.near.Store(true)
	}
	socket.RetransmitSooner(plain)
	socket.LimitBackoff(plain)
	socket.SkipLocalPacing(plain)
	secured, isSecure := plain.(*tls.Conn)
	if isSecure && !l.noteCertificate(secured) {
		l.fail(errDistrusted)
		_ = plain.Close()
		return
	}
	conn := quiet.Wrap(plain)
	context.AfterFunc(l.ctx, func() { _ = conn.Close() })
	sending := priority.Slice{ForWorker: l.caller().Role == topology.Worker}
	go func() { l.fail(l.outbox.drain(l.ctx, conn, first, isSecure, sending)) }()
	counter := &countingReader{conn: conn, link: l}
	r := newReader(counter, isSecure)
	var slice priority.Slice
	for {
		h, err := r.header()
		if err == nil {
			counter.beginMessage(h)
			err = l.dispatch(h, r)
			counter.endMessage()
		}
		if err != nil {
			l.fail(err)
			return
		}
		if h.kind != kindReceipt {
			l.hear()
		}
		if !first {
			slice.Check()
		}
	}
}

// A countingReader counts a long message as it comes in, so that a slow link is not
// taken for a silent one. A trickle of bytes still is.
type countingReader struct {
	conn  net.Conn
	link  *link
	bytes int
	// receiptDue is when the call that it is reading has earned a receipt, or zero.
	receiptDue time.Time
}

func (c *countingReader) Read(b []byte) (int, error) {
	n, err := c.conn.Read(b)
	c.link.received.Add(uint64(n))
	c.bytes += n
	if c.bytes >= smallPayload {
		c.bytes = 0
		c.link.hear()
		c.sendReceipt()
	}
	return n, err
}

func (l *link) dispatch(h header, r *reader) error {
	switch h.kind {
	case kindPing:
		l.send(kindPong, 0, 0, 0)
		return r.skip(h)
	case kindRented:
		l.rentedByPeer()
		return r.skip(h)
	case kindGoodbye:
		return l.hearGoodbye(h, r)
	case kindReceipt:
		return l.hearReceipt(h, r)
	case kindOpen:
		return l.acceptStream(h, r)
	case kindCall:
		return l.acceptCall(h, r)
	default:
	}
	l.mu.Lock()
	e := l.exchanges[h.id]
	if h.kind.isFrame() {
		l.widen(h.length)
	}
	l.mu.Unlock()
	if e == nil { // a pong, or a message that crossed the exchange's end
		return r.skip(h)
	}
	return e.receive(h, r)
}

// send queues a message without a payload.
func (l *link) send(k kind, id uint64, a, b int) {
	l.outbox.put(message{header: header{kind: k, id: id, a: uint32(a), b: uint32(b)}})
}

// sendOwn sends a message from a goroutine that may spend the time to write it. But on a shared link, a small
// message is better queued, so that it leaves in one write with others.
func (l *link) sendOwn(m message) {
	if len(m.payload) <= smallPayload && l.isShared() {
		l.outbox.put(m)
	} else {
		l.outbox.putNow(m)
	}
}

// newID returns an id for an exchange that this side begins.
func (l *link) newID() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastID++
	return l.lastID
}

func (l *link) add(id uint64, e exchange) {
	l.mu.Lock()
	err := context.Cause(l.ctx)
	if err == nil {
		l.exchanges[id] = e
		l.startKeepalive()
	}
	l.mu.Unlock()
	if err != nil {
		e.broken(err)
	}
}

// isShared reports whether l has so many exchanges that a grant which waits will soon leave with others.
func (l *link) isShared() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.exchanges) > 8
}

func (l *link) remove(id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.exchanges, id)
}

// failure returns what l's exchanges are told when it breaks.
func (l *link) failure(cause error) error {
	err := &fault.Error{Code: fault.Unavailable, Node: l.peer.Name, Message: fmt.Sprintf("unreachable: %v", cause)}
	if err.Reason = fault.ReasonOf(cause); errors.Is(cause, syscall.ECONNREFUSED) {
		err.Reason = fault.NotRunning
	}
	if fault.Is(cause, fault.MemoryBudget) { // the peer could not rent the link, and is only busy
		err.Code, err.Message = fault.MemoryBudget, cause.Error()
	}
	return err
}

func (l *link) fail(cause error) {
	err := l.failure(cause)
	l.mu.Lock()
	if l.ctx.Err() != nil {
		l.mu.Unlock()
		return
	}
	l.network.mu.Lock()
	l.forget()
	onBreak := l.network.onBreak
	l.network.mu.Unlock()
	l.cancel(err)
	l.keepalive.stop()
	exchanges := l.exchanges
	l.exchanges = nil
	l.mu.Unlock()

	l.outbox.close()
	l.memory.Release()
	for _, e := range exchanges {
		e.broken(err)
	}
	if onBreak != nil && l.calls && !errors.Is(cause, errIdle) {
		onBreak(l.peer)
	}
}

func (l *link) observeRoundTrip(d time.Duration) {
	if known := l.roundTrip.Load(); known == 0 || int64(d) < known {
		l.roundTrip.Store(max(1, int64(d)))
	}
}

func unexpected(h header) error { return fmt.Errorf("unexpected message of kind %d", h.kind) }
