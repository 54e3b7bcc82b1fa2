package transport

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/inflight"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A Frame is a run of whole records. Its receiver releases the buffer.
type Frame struct {
	*flow.Buffer
	// Starved is how long the sender waited for its own inputs since the frame before.
	Starved time.Duration
	number  uint32
	notes   *Notes // in place of Buffer, in a frame that Poll does not return
}

// An Inbound is the receiving end of a stream. None of its methods waits.
type Inbound struct {
	link  *link
	id    uint64
	ready chan struct{}
	ended chan struct{}
	// limited is set from the first large grant on. Its lock comes before mu.
	limited atomic.Pointer[inflight.Stream]

	mu      sync.Mutex
	request []byte
	opened  bool // request has been sent
	credit  int
	frames  []Frame // by number; connections may deliver them out of order
	next    uint32
	last    uint32 // the number of frames in all, once outcome is set
	outcome error  // io.EOF, or what went wrong
	endedAt time.Time
	notes   Notes // until they are taken
	closed  bool
	linkErr error

	needFrame uint32
	needBytes int
	probedAt  time.Time // zero unless a probe is unanswered
	// heardThen is the link's count of messages at probedAt.
	heardThen uint64
	sampling  bool // that probe is the limiter's
	waitsFor  string
	work      uint32
}

// Open asks a node for a stream. The request carries the first credit, and waits with that if it is large.
// The node ends the stream, with the reason fault.CallerPaused, if this one falls silent.
func (n *Network) Open(to *topology.Node, request []byte, first flow.Grant) *Inbound {
	return n.openStream(to, request, first, watchedBit)
}

// OpenUnwatched is Open for a stream that outlasts this node's pauses, for as long as its link does.
func (n *Network) OpenUnwatched(to *topology.Node, request []byte, first flow.Grant) *Inbound {
	return n.openStream(to, request, first, 0)
}

func (n *Network) openStream(to *topology.Node, request []byte, first flow.Grant, idBits uint64) *Inbound {
	l := n.linkTo(to, false)
	in := &Inbound{link: l, id: l.newID() | idBits, request: request}
	in.ready, in.ended = make(chan struct{}, 1), make(chan struct{})
	l.add(in.id, in)
	in.Grant(first)
	return in
}

// Ready signals that Poll or Need may have news.
func (in *Inbound) Ready() <-chan struct{} { return in.ready }

// Signal makes Ready signal, for a caller that stops polling while frames may be left.
func (in *Inbound) Signal() { flow.Signal(in.ready) }

// Poll returns the next frame, if it has come. After the last frame it returns
// io.EOF if the sender ended the stream whole, and another error in any other case.
func (in *Inbound) Poll() (frame Frame, ok bool, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for len(in.frames) > 0 && in.frames[0].number == in.next {
		frame = in.frames[0]
		in.frames = slices.Delete(in.frames, 0, 1)
		in.next++
		if frame.notes != nil {
			in.notes = *frame.notes
			continue
		}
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

// LinkBytes counts the bytes that have come over the stream's link, for any stream.
func (in *Inbound) LinkBytes() uint64 { return in.link.received.Load() }

// Close drops the stream, its request and its frames. The channel closes once the sender
// has let go of it too, or the link has broken.
func (in *Inbound) Close() <-chan struct{} {
	in.leaveLimiter()
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, f := range in.frames {
		if f.notes == nil {
			f.Release()
		}
	}
	in.request, in.frames, in.closed = nil, nil, true
	if !in.opened || in.link.withdraw(in.id) { // the sender has never heard of it
		in.end(context.Canceled)
	}
	if in.outcome == nil {
		in.link.expectAnswer()
		in.link.send(kindCancel, in.id, 0, 0)
	} else {
		in.link.remove(in.id)
	}
	return in.ended
}

func (in *Inbound) isClosed() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.closed
}

func (in *Inbound) receive(h header, r *reader) error {
	if h.kind.isFrame() {
		return in.receiveFrame(h, r)
	}
	payload, err := r.payload(h)
	if err != nil {
		return err
	}
	switch h.kind {
	case kindStatus:
		in.receiveStatus(h, payload)
		return nil
	case kindEnd:
		in.leaveLimiter()
	default:
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	switch h.kind {
	case kindEnd:
		if in.outcome != nil { // another connection has broken the link, and may have taken frames with it
			return nil
		}
		in.last = h.a
		in.notes.Sparse = max(in.notes.Sparse, time.Duration(h.b)*time.Second)
		if len(payload) == 0 {
			in.end(io.EOF)
		} else {
			in.end(decodeError(payload))
		}
		if in.closed {
			in.link.remove(in.id)
		}
	case kindNotes:
		notes := new(Notes)
		if err := json.Unmarshal(payload, notes); err != nil {
			return unexpected(h)
		}
		if !in.closed {
			in.insert(Frame{number: h.a, notes: notes})
		}
	case kindNeed:
		if h.b > flow.MaxBuffer {
			return unexpected(h)
		}
		in.needFrame, in.needBytes = h.a, int(h.b)
		flow.Signal(in.ready)
	default:
		return unexpected(h)
	}
	return nil
}

var (
	errOverdrawn  = errors.New("the peer sent a frame without credit")
	errBadPacking = errors.New("a packed frame does not unpack to its size")
)

func (in *Inbound) receiveFrame(h header, r *reader) error {
	size, starved := h.length, time.Duration(h.b)*time.Microsecond
	if h.kind == kindPacked {
		if size, starved = int(h.b), 0; size < h.length || size > flow.MaxBuffer {
			return errBadPacking
		}
	}
	in.mu.Lock()
	in.credit -= flow.BufferSize(size)
	overdrawn, closed := in.credit < 0, in.closed
	in.mu.Unlock()
	switch {
	case overdrawn:
		return errOverdrawn
	case closed:
		return r.skip(h)
	}
	frame := Frame{Buffer: flow.NewBuffer(size), Starved: starved, number: h.a}
	frame.Bytes = frame.Bytes[:size]
	payload := frame.Bytes[size-h.length:]
	err := r.fill(h, payload)
	if err == nil && h.kind == kindPacked && !stream.Unpack(frame.Bytes, payload) {
		err = errBadPacking
	}
	if limited := in.limited.Load(); limited != nil {
		limited.Arrived(cap(frame.Bytes))
	}

	in.mu.Lock()
	defer in.mu.Unlock()
	if err != nil || in.closed {
		frame.Release()
		return err
	}
	in.insert(frame)
	return nil
}

func (in *Inbound) insert(frame Frame) {
	at := len(in.frames)
	for at > 0 && in.frames[at-1].number > frame.number {
		at--
	}
	in.frames = slices.Insert(in.frames, at, frame)
	flow.Signal(in.ready)
}

func (in *Inbound) broken(err error) {
	in.leaveLimiter()
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.outcome != nil && in.next+uint32(len(in.frames)) == in.last {
		return // everything had arrived
	}
	in.last, in.linkErr = 0, err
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

// IsDrained reports whether Poll has returned the last frame of a stream that has ended whole.
func (in *Inbound) IsDrained() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.next >= in.last && errors.Is(in.outcome, io.EOF)
}
