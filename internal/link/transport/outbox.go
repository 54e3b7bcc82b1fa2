package transport

import (
	"context"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/priority"
	"kestrelgrid.example/sluice/internal/base/quiet"
)

const (
	// smallPayload is the most that is sent ahead of bulk data, copied into a batch.
	smallPayload = 16 << 10
	batchBytes   = 128 << 10
)

// An outbox queues a link's messages. Its size needs no limit of its own: each
// payload is paid for by its sender's reservation until it is finished or withdrawn.
type outbox struct {
	ledger                         *flow.Ledger
	wakeFirst, wakeStripe, wakeAny chan struct{}

	mu     sync.Mutex
	closed bool
	// urgent keeps its order, and travels on the link's first connection.
	urgent []message
	// bulk travels on whichever connection is free. While bulk work yields, that is a stripe if there is one.
	bulk      []message
	hasStripe bool
	// writing has the payloads that a connection has taken, and not yet written.
	writing []writing
	// due is when the held messages among urgent must leave. It is zero if there are none.
	due   time.Time
	timer *time.Timer
}

// A writing is a payload that can no longer be dropped.
type writing struct {
	by    *writer
	id    uint64
	bytes int
	// charge pays for it once its sender has withdrawn it.
	charge *flow.Reservation
}

func newOutbox(ledger *flow.Ledger) *outbox {
	o := &outbox{ledger: ledger, wakeFirst: make(chan struct{}, 1), wakeStripe: make(chan struct{}, 1), wakeAny: make(chan struct{}, 1)}
	o.timer = time.AfterFunc(time.Hour, func() { flow.Signal(o.wakeFirst) })
	o.timer.Stop()
	return o
}

func (o *outbox) put(m message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.closed:
		m.finish()
	case len(m.payload) <= smallPayload || m.kind == kindOpen: // an open must precede its cancel
		o.urgent = append(o.urgent, m)
		flow.Signal(o.wakeFirst)
	default:
		o.bulk = append(o.bulk, m)
		flow.Signal(o.wakeAny)
	}
}

// putWithin queues a small message that leaves with the next one, or after delay.
func (o *outbox) putWithin(m message, delay time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return
	}
	o.urgent = append(o.urgent, m)
	if due := time.Now().Add(delay); o.due.IsZero() || due.Before(o.due) {
		o.due = due
		o.timer.Reset(delay)
	}
}

// putWithNext queues a small frame to leave with the next message, and counts it as sent. Nothing
// pays for it meanwhile, so it refuses unless the connection is free, and the frame fits its next batch.
func (o *outbox) putWithNext(m message) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed || cap(m.payload) > smallPayload || len(o.writing)+len(o.bulk) > 0 || len(o.urgent) >= batchBytes/smallPayload {
		return false
	}
	m.credit.Sent(m.frame)
	m.credit = nil
	o.urgent = append(o.urgent, m)
	return true
}

// withdraw drops an exchange's request or frames, and reports whether any were still queued.
// One that is being written is charged to the ledger until that ends.
func (o *outbox) withdraw(id uint64) (dropped bool) {
	drop := func(m message) bool {
		if m.id != id || !m.kind.isPaidBySender() {
			return false
		}
		m.finish()
		dropped = true
		return true
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.urgent, o.bulk = slices.DeleteFunc(o.urgent, drop), slices.DeleteFunc(o.bulk, drop)
	for i := range o.writing {
		if w := &o.writing[i]; w.id == id && w.charge == nil {
			w.charge = o.ledger.Charge(flow.Background, int64(w.bytes))
		}
	}
	return dropped
}

func (o *outbox) isWritingWithdrawn() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.ContainsFunc(o.writing, func(w writing) bool { return w.charge != nil })
}

func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, m := range slices.Concat(o.urgent, o.bulk) {
		m.finish()
	}
	o.closed, o.urgent, o.bulk = true, nil, nil
}

// take moves w's next batch to dst: urgent messages, then at most one large one.
func (o *outbox) take(dst []message, w *writer, first bool) []message {
	o.mu.Lock()
	defer o.mu.Unlock()
	if first {
		n := 0
		for size := 0; n < len(o.urgent) && size < batchBytes; n++ {
			size += headerBytes + len(o.urgent[n].payload)
		}
		dst = append(dst, o.urgent[:n]...)
		o.urgent = slices.Delete(o.urgent, 0, n)
		if !o.due.IsZero() {
			o.due = time.Time{}
			o.timer.Stop()
		}
	}
	if len(o.bulk) > 0 && first && o.hasStripe && priority.IsYielding() {
		flow.Signal(o.wakeStripe) // the signal on wakeAny may have gone to this connection
	} else if len(o.bulk) > 0 {
		dst = append(dst, o.bulk[0])
		o.bulk = slices.Delete(o.bulk, 0, 1)
		if len(o.bulk) > 0 {
			flow.Signal(o.wakeAny)
		}
	}
	for i := range dst {
		if m := &dst[i]; m.kind.isPaidBySender() {
			o.writing = append(o.writing, writing{by: w, id: m.id, bytes: cap(m.payload)})
		}
	}
	return dst
}

// beginsWithCall reports whether the next urgent message is a call or a reply. Those seldom have company.
func (o *outbox) beginsWithCall() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.urgent) > 0 && (o.urgent[0].kind == kindCall || o.urgent[0].kind == kindReply)
}

// finish lets go of a batch that w has written, or has failed to.
func (o *outbox) finish(batch []message, w *writer) {
	o.mu.Lock()
	o.writing = slices.DeleteFunc(o.writing, func(done writing) bool {
		if done.by == w {
			done.charge.Release()
		}
		return done.by == w
	})
	o.mu.Unlock()
	for i := range batch {
		batch[i].finish()
	}
	clear(batch)
}

// drain writes messages to conn until that fails or ctx ends.
func (o *outbox) drain(ctx context.Context, conn quiet.Conn, first, isSecure bool) error {
	var wakeFirst, wakeStripe <-chan struct{}
	if first {
		wakeFirst = o.wakeFirst
	} else {
		wakeStripe = o.wakeStripe
		o.mu.Lock()
		o.hasStripe = true
		o.mu.Unlock()
	}
	var batch []message
	var slice priority.Slice
	w := &writer{conn: conn, isSecure: isSecure}
	for {
		batch = o.take(batch[:0], w, first)
		if len(batch) == 0 {
			select {
			case <-wakeFirst:
				if !o.beginsWithCall() {
					runtime.Gosched() // so that other streams can add their small messages to the batch
				}
			case <-wakeStripe:
			case <-o.wakeAny:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
			continue
		}
		err := w.write(batch)
		o.finish(batch, w)
		if err != nil {
			return err
		}
		if !first {
			slice.Check()
		}
	}
}

// A writer puts messages on one connection.
type writer struct {
	conn     quiet.Conn
	isSecure bool
	parts    net.Buffers
	space    [4][]byte // for parts
}

// write sends a batch in one system call, copying only its small payloads.
func (w *writer) write(batch []message) error {
	size := 0
	for i := range batch {
		size += headerBytes + len(batch[i].prefix)
		if n := len(batch[i].payload); n <= smallPayload {
			size += n
		}
	}
	scratch := flow.NewBuffer(size)
	defer scratch.Release()

	parts, rest := w.space[:0], scratch.Bytes
	for i := range batch {
		m := &batch[i]
		rest = m.appendHead(rest, w.isSecure)
		if len(m.payload) <= smallPayload {
			rest = append(rest, m.payload...)
			continue
		}
		parts, rest = append(parts, rest, m.payload), rest[len(rest):]
	}
	if len(rest) > 0 {
		parts = append(parts, rest)
	}
	defer clear(w.space[:])
	w.parts = parts
	return w.conn.WriteBuffers(&w.parts)
}
