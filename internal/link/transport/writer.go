package transport

import (
	"net"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/quiet"
)

// A writer puts messages on one connection.
type writer struct {
	conn     quiet.Conn
	eager    *quiet.EagerWriter // may be nil
	isSecure bool

	// These belong to the outbox's lock. isHandedOver says that a sender has left rest or err to the connection's goroutine.
	isBusy, isHandedOver bool

	// These belong to whoever has made the writer busy.
	batch []message
	rest  []byte
	err   error
	parts net.Buffers
	space [4][]byte // for parts
}

// flush writes w's batch, or what a sender has left. It waits for the peer.
func (w *writer) flush() (err error) {
	rest := w.rest
	switch w.rest = nil; {
	case w.err != nil:
		return w.err
	case len(rest) > 0:
		return w.eager.WriteRest(rest)
	}
	_, err = w.write(w.batch, false)
	return err
}

// write sends a batch in one system call, copying only its small payloads. If it is eager, it may leave a rest.
func (w *writer) write(batch []message, isEager bool) (rest []byte, err error) {
	size := 0
	for i := range batch {
		size += headerBytes + len(batch[i].prefix)
		if n := len(batch[i].payload); n <= smallPayload {
			size += n
		}
	}
	scratch := flow.NewBuffer(size)
	defer scratch.Release()

	parts, copied := w.space[:0], scratch.Bytes
	for i := range batch {
		m := &batch[i]
		copied = m.appendHead(copied, w.isSecure)
		if len(m.payload) <= smallPayload {
			copied = append(copied, m.payload...)
			continue
		}
		parts, copied = append(parts, copied, m.payload), copied[len(copied):]
	}
	if len(copied) > 0 {
		parts = append(parts, copied)
	}
	defer clear(w.space[:])
	if w.parts = parts; isEager {
		return w.eager.Write(&w.parts)
	}
	return nil, w.conn.WriteBuffers(&w.parts)
}
