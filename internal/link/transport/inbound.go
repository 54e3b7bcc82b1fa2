package transport

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A Frame is a run of whole records. Its receiver releases the buffer.
type Frame struct {
	*flow.Buffer
	// Starved is how long the sender waited for its own inputs since the frame before.
	Starved time.Duration
	number  uint32
}

// An Inbound is the receiving end of a stream. None of its methods waits.
type Inbound struct {
	link  *link
	id    uint64
	ready chan struct{}
	ended chan struct{}

	mu      sync.Mutex
	credit  int
	frames  []Frame // by number; connections may deliver them out of order
	next    uint32
	last    uint32 // the number of frames in all, once outcome is set
	outcome error  // io.EOF, or what went wrong
	endedAt time.Time
	sparse  time.Duration
	closed  bool

	needFrame uint32
	needBytes int
	probedAt  time.Time // zero unless a probe is unanswered
	heardThen uint64    // the link's count at probedAt
	waitsFor  string
	work      uint32
}

// Open asks a node for a stream. The request carries the first credit.
func (n *Network) Open(to *topology.Node, request []byte, first flow.Grant) *Inbound {
	l := n.linkTo(to, false)
	in := &Inbound{link: l, id: l.newID(), credit: first.Bytes}
	in.ready, in.ended = make(chan struct{}, 1), make(chan struct{})
	l.add(in.id, in)
	l.outbox.put(message{header: grantHeader(kindOpen, in.id, first), payload: request})
	return in
}

// Ready signals that Poll or Need may have news.
func (in *Inbound) Ready() <-chan struct{} { return in.ready }

// Poll returns the next frame, if it has come. After the last frame it returns
// io.EOF if the sender ended the stream whole, and another error in any other case.
func (in *Inbound) Poll() (frame Frame, ok bool, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.frames) > 0 && in.frames[0].number == in.next {
		frame = in.frames[0]
		in.frames = slices.Delete(in.frames, 0, 1)
		in.next++
		in.waitsFor = ""
		return frame, true, nil
	}
	if in.next >= in.last {
		return Frame{}, false, in.outcome
	}
	return Frame{}, false, nil
}

// Need returns, once, the size of a next frame that the sender's credit does not cover.
func (in *Inbound) Need() (bytes int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.needFrame == in.next {
		bytes, in.needBytes = in.needBytes, 0
	}
	return bytes
}

// The range of delays for which a grant is held back.
const (
	minLeeway = 5 * time.Millisecond
	maxLeeway = 100 * time.Millisecond
)

// Grant sends credit. Slow streams on one link send theirs together, so that the
// peer wakes once for them all, and answers with one write.
func (in *Inbound) Grant(g flow.Grant) {
	in.mu.Lock()
	in.credit += g.Bytes
	over := in.outcome != nil
	in.mu.Unlock()
	m := message{header: grantHeader(kindCredit, in.id, g)}
	switch {
	case over:
	case g.Leeway >= minLeeway && in.link.isShared():
		in.link.outbox.putWithin(m, min(g.Leeway, maxLeeway))
	default:
		in.link.outbox.put(m)
	}
}

// Probe asks the sender what it is waiting for, unless the last probe is unanswered.
func (in *Inbound) Probe() {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.probedAt.IsZero() {
		in.probedAt, in.heardThen = time.Now(), in.link.heard.Load()
		in.link.send(kindProbe, in.id, 0, 0)
	}
}

// Liveness is what is known about the sender of a stream that is quiet.
type Liveness struct {
	// Heard counts all messages from that node. It stands still if the node does.
	Heard uint64
	// Unanswered is how long ago a probe or a handshake began, if nothing has been heard since.
	Unanswered time.Duration
	// RoundTrip is the shortest one seen, or zero until the node has been reached.
	RoundTrip time.Duration
	// Work changes while the sender, or the node that it waits for, works with nothing to send.
	Work uint32
	// WaitsFor is the descendant that the sender last said it was waiting for.
	WaitsFor string
	// EndedAt is when the stream ended or broke, if it has.
	EndedAt time.Time
}

// Liveness returns the sender's signs of life.
func (in *Inbound) Liveness() Liveness {
	in.mu.Lock()
	defer in.mu.Unlock()
	p := Liveness{
		Heard: in.link.heard.Load(), RoundTrip: time.Duration(in.link.roundTrip.Load()),
		Work: in.work, WaitsFor: in.waitsFor, EndedAt: in.endedAt,
	}
	if p.RoundTrip == 0 {
		p.Unanswered = time.Since(in.link.began)
	} else if !in.probedAt.IsZero() && p.Heard == in.heardThen {
		p.Unanswered = time.Since(in.probedAt)
	}
	return p
}

// Sparse returns what the sender gave to Outbound.Sparse, once the stream has ended.
func (in *Inbound) Sparse() time.Duration {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.sparse
}

// LinkBytes counts the bytes that have come over the stream's link, for any stream.
func (in *Inbound) LinkBytes() uint64 { return in.link.received.Load() }

// Close drops the stream and its frames. The channel closes once the sender
// has let go of it too, or the link has broken.
func (in *Inbound) Close() <-chan struct{} {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, f := range in.frames {
		f.Release()
	}
	in.frames, in.closed = nil, true
	if in.outcome == nil {
		in.link.send(kindCancel, in.id, 0, 0)
	} else {
		in.link.remove(in.id)
	}
	return in.ended
}

func (in *Inbound) receive(h header, r *reader) error {
	if h.kind == kindData {
		return in.receiveFrame(h, r)
	}
	payload, err := r.payload(h)
	if err != nil {
		return err
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	switch h.kind {
	case kindEnd:
		if in.outcome != nil { // another connection has broken the link, and may have taken frames with it
			return nil
		}
		in.last, in.sparse = h.a, time.Duration(h.b)*time.Second
		if len(payload) == 0 {
			in.end(io.EOF)
		} else {
			in.end(decodeError(payload))
		}
		if in.closed {
			in.link.remove(in.id)
		}
	case kindNeed:
		if h.b > flow.MaxBuffer {
			return unexpected(h)
		}
		in.needFrame, in.needBytes = h.a, int(h.b)
		flow.Signal(in.ready)
	case kindStatus:
		if !in.probedAt.IsZero() {
			in.link.observeRoundTrip(time.Since(in.probedAt))
		}
		in.probedAt, in.work, in.waitsFor = time.Time{}, h.a, string(payload)
	default:
		return unexpected(h)
	}
	return nil
}

var errOverdrawn = errors.New("the peer sent a frame without credit")

func (in *Inbound) receiveFrame(h header, r *reader) error {
	in.mu.Lock()
	in.credit -= flow.BufferSize(h.length)
	overdrawn, closed := in.credit < 0, in.closed
	in.mu.Unlock()
	switch {
	case overdrawn:
		return errOverdrawn
	case closed:
		return r.skip(h)
	}
	frame := Frame{flow.NewBuffer(h.length), time.Duration(h.b) * time.Microsecond, h.a}
	frame.Bytes = frame.Bytes[:h.length]
	err := r.fill(h, frame.Bytes)

	in.mu.Lock()
	defer in.mu.Unlock()
	if err != nil || in.closed {
		frame.Release()
		return err
	}
	at := len(in.frames)
	for at > 0 && in.frames[at-1].number > frame.number {
		at--
	}
	in.frames = slices.Insert(in.frames, at, frame)
	flow.Signal(in.ready)
	return nil
}

func (in *Inbound) broken(err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.outcome != nil && in.next+uint32(len(in.frames)) == in.last {
		return // everything had arrived
	}
	in.last = 0
	in.end(err)
}

func (in *Inbound) end(outcome error) {
	if in.outcome == nil {
		in.endedAt = time.Now()
		close(in.ended)
	}
	in.outcome = outcome
	flow.Signal(in.ready)
}
