package transport

import (
	"context"
	"errors"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/quiet"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// exchangeBytes is reserved beside each request, for its goroutine.
const exchangeBytes = 8 << 10

// A CallHandler answers a call. It owns request. Its context ends when the
// caller gives up or the link breaks.
type CallHandler func(ctx context.Context, from *topology.Node, request []byte) ([]byte, error)

// Handle registers the handler of a method. Each call runs on its own goroutine.
func (n *Network) Handle(method string, h CallHandler) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.methods[method] = h
}

// Call runs a method on another node. Errors from there are *fault.Error, and an
// unreachable node gives fault.Unavailable. The caller reserves memory for the
// reply. After an error, request may still be on its way and must not change.
func (n *Network) Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error) {
	if len(request) > MaxCallBytes {
		return nil, tooLarge("a "+method+" request", request)
	}
	period, isWrite := WriteOf(ctx)
	l := n.linkFor(to, route{to.Name, true}, isWrite)
	defer n.releaseAfter(2*period, l)
	id, c := l.newID(), make(pendingCall, 1)
	l.add(id, c)
	defer l.remove(id)
	h := header{kind: kindCall, id: id, a: uint32(len(method))}
	l.sendOwn(message{header: h, prefix: method, payload: request})
	select {
	case r := <-c:
		if r.err != nil && l.isUnsent(id) {
			return nil, Unsent(r.err)
		}
		return r.payload, r.err
	case <-ctx.Done():
		if !l.withdraw(id) {
			l.send(kindCancel, id, 0, 0)
		}
		return nil, ctx.Err()
	}
}

// An unsentError is the failure of a call whose link broke before it was connected, or whose peer closed first.
type unsentError struct{ error }

func (e unsentError) Unwrap() error { return e.error }

// Unsent marks the error of a call that is sure not to have been served.
func Unsent(err error) error { return unsentError{err} }

// IsUnsent reports whether a call that failed with err is sure not to have been served.
func IsUnsent(err error) bool {
	_, unsent := errors.AsType[unsentError](err)
	return unsent
}

func tooLarge(what string, payload []byte) error {
	return fault.New(fault.Internal, "%s of %d bytes is over the limit of %d", what, len(payload), MaxCallBytes)
}

type reply struct {
	payload []byte
	err     error
}

// A pendingCall is the caller's end. It keeps the first outcome.
type pendingCall chan reply

func (c pendingCall) receive(h header, r *reader) error {
	if h.kind != kindReply {
		return unexpected(h)
	}
	payload, err := r.payload(h)
	switch {
	case err != nil:
		return err
	case h.a != 0:
		c.broken(decodeError(payload))
	default:
		c.answer(reply{payload: payload})
	}
	return nil
}

func (c pendingCall) broken(err error) { c.answer(reply{err: err}) }

func (c pendingCall) answer(r reply) {
	select {
	case c <- r:
	default:
	}
}

// A servedCall is the handler's end.
type servedCall context.CancelCauseFunc

func (c servedCall) receive(h header, r *reader) error {
	if h.kind != kindCancel {
		return unexpected(h)
	}
	c(context.Canceled)
	return r.skip(h)
}

func (c servedCall) broken(err error) { c(err) }

func (l *link) acceptCall(h header, r *reader) error {
	n := l.network
	if int(h.a) > h.length {
		return unexpected(h)
	}
	if !l.beginCall(h.id) {
		return r.skip(h)
	}
	memory, err := n.cfg.Ledger.Reserve(flow.Calls, int64(h.length+exchangeBytes))
	if err != nil {
		l.reply(h.id, nil, err, nil)
		return r.skip(h)
	}
	payload, err := r.payload(h)
	if err != nil {
		memory.Release()
		return err
	}
	method, request := payload[:h.a], payload[h.a:]
	n.mu.Lock()
	handler := n.methods[string(method)]
	n.mu.Unlock()
	if handler == nil {
		l.reply(h.id, nil, fault.New(fault.Unavailable, "nothing serves %.64q here", method).Because(fault.Unserved), memory)
		return nil
	}
	ctx, cancel := context.WithCancelCause(context.WithValue(context.Background(), linkKey{}, l))
	l.add(h.id, servedCall(cancel))
	go func() {
		defer cancel(nil)
		quiet.WakeMonitor() // the handler may compute for long
		var answer []byte
		err := fault.Contain(func() (err error) {
			answer, err = handler(ctx, l.caller(), request)
			return err
		})
		l.remove(h.id)
		l.reply(h.id, answer, err, memory)
	}()
	return nil
}

func (l *link) reply(id uint64, answer []byte, err error, memory *flow.Reservation) {
	if err == nil && len(answer) > MaxCallBytes {
		err = tooLarge("a reply", answer)
	}
	if size := int64(len(answer)); err == nil && size > memory.Bytes() { // the handler has given back what it reserved
		memory.Release()
		memory = l.network.cfg.Ledger.Charge(flow.Background, size)
	}
	h := header{kind: kindReply, id: id}
	m := message{header: h, payload: answer, memory: memory}
	if err != nil {
		m.a, m.payload = 1, encodeError(err, l.network.cfg.Self.Name)
	}
	l.sendOwn(m)
}
