package transport

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/stack"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A StreamHandler serves one stream, and returns nil only if it sent all of it.
// Its context ends when the receiver cancels or falls silent, or the link breaks. After an error, frames that have not left are dropped.
type StreamHandler func(ctx context.Context, out *Outbound, request []byte) error

// HandleStreams registers the handler that runs, on its own goroutine, for each stream.
func (n *Network) HandleStreams(h StreamHandler) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.streams = h
}

// An Outbound is the sending end of a stream. Only its handler uses it.
type Outbound struct {
	link        *link
	id          uint64
	credit      *flow.Credit
	cancel      context.CancelCauseFunc
	frames      uint32
	packs       bool
	isEnding    bool
	waitsFor    atomic.Value // a string
	work        atomic.Uint32
	sparse      atomic.Uint32 // seconds
	sparseTail  atomic.Uint32 // seconds
	overrides   stream.OverrideSet
	unconfirmed stream.ShardSet
	sentNotes   Notes
}

// Receiver returns the node that has asked for the stream.
func (out *Outbound) Receiver() *topology.Node { return out.link.caller() }

// Credit returns what may be sent.
func (out *Outbound) Credit() *flow.Credit { return out.credit }

// Send queues a frame on which credit has been spent, and releases it once it is written.
func (out *Outbound) Send(frame *flow.Buffer, starved time.Duration) {
	out.sendNotes()
	h := header{kind: kindData, id: out.id, a: out.frames, b: uint32(min(starved.Microseconds(), math.MaxUint32))}
	if size := len(frame.Bytes); out.packs && starved == 0 { // a packed frame has its size in the place of that
		if frame.Bytes = stream.PackWithNames(frame.Bytes); len(frame.Bytes) < size {
			h.kind, h.b = kindPacked, uint32(size)
		}
	}
	m := message{header: h, payload: frame.Bytes, frame: frame, credit: out.credit}
	if !out.isEnding || !out.link.outbox.putWithNext(m) {
		out.link.sendOwn(m)
	}
	out.frames++
}

// ExpectEnd says that the handler returns after one more frame at most. That may then leave in one write with the end.
func (out *Outbound) ExpectEnd() { out.isEnding = true }

// Need tells the receiver that the next frame cannot be smaller than bytes.
func (out *Outbound) Need(bytes int) { out.link.send(kindNeed, out.id, int(out.frames), bytes) }

// WaitsFor sets the answer to probes: a node's name, or nothing while working.
func (out *Outbound) WaitsFor(node string) { out.waitsFor.Store(node) }

// Worked makes the next answer to a probe show that the stream is being worked on.
func (out *Outbound) Worked() { out.work.Add(1) }

func (out *Outbound) receive(h header, r *reader) error {
	if _, err := r.payload(h); err != nil {
		return err
	}
	switch h.kind {
	case kindCredit:
		grant, err := grantOf(h)
		if err != nil {
			return err
		}
		out.credit.Add(grant)
	case kindProbe:
		out.answerProbe()
	case kindCancel:
		out.cancel(context.Canceled)
	default:
		return unexpected(h)
	}
	return nil
}

func (out *Outbound) broken(err error) { out.cancel(err) }

func grantHeader(k kind, id uint64, g flow.Grant) header {
	return header{kind: k, id: id, a: uint32(g.Bytes), b: uint32(g.Frame)}
}

func grantOf(h header) (flow.Grant, error) {
	if frame := int(h.b); frame > flow.MaxBuffer || frame != flow.BufferSize(frame) {
		return flow.Grant{}, unexpected(h)
	}
	return flow.Grant{Bytes: int(h.a), Frame: int(h.b)}, nil
}

func (l *link) acceptStream(h header, r *reader) error {
	n := l.network
	grant, err := grantOf(h)
	if err != nil {
		return err
	}
	out := &Outbound{link: l, id: h.id, credit: flow.NewCredit(grant)}
	// Heads are a tenth of a replica's data, and all of its digests. On one machine, bytes cost less than packing.
	out.packs = n.cfg.Self.Role == topology.Storage && l.caller().Host() != n.cfg.Self.Host()
	n.mu.Lock()
	handler := n.streams
	n.mu.Unlock()
	if handler == nil {
		out.end(fault.New(fault.Unavailable, "nothing serves streams here").Because(fault.Unserved))
		return r.skip(h)
	}
	memory, err := n.cfg.Ledger.Reserve(flow.Large, int64(h.length+exchangeBytes))
	if err != nil { // only the handler can tell whether it is a small query
		memory, err = n.cfg.Ledger.Reserve(flow.Small, int64(h.length+exchangeBytes))
	}
	if err != nil {
		out.end(err)
		return r.skip(h)
	}
	request, err := r.payload(h)
	if err != nil {
		memory.Release()
		return err
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	out.cancel = cancel
	l.add(h.id, out)
	go func() {
		stack.Grow()
		err := fault.Contain(func() error {
			if h.id&watchedBit != 0 && !n.cfg.Unwatched {
				defer l.onSilence(func() { cancel(l.paused(fault.Cancelled)) })()
			}
			return handler(ctx, out, request)
		})
		l.remove(h.id)
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		if err != nil && l.withdraw(h.id) {
			out.frames = 0 // so the receiver waits for none
		}
		cancel(nil)
		memory.Release()
		out.end(err)
	}()
	return nil
}

// end sends the end message. It counts the frames, so a lost one cannot go unnoticed.
func (out *Outbound) end(err error) {
	if err == nil {
		out.sendNotes()
	}
	payload := encodeError(err, out.link.network.cfg.Self.Name)
	h := header{kind: kindEnd, id: out.id, a: out.frames, b: out.sparse.Load()}
	out.link.sendOwn(message{header: h, payload: payload})
}
