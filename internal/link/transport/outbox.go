package transport

import (
	"context"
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
//
// Each connection has a goroutine that drains the queue, and may wait for the peer. On a link that is mostly idle,
// waking that goroutine costs more than the write. So a sender may also write for itself, with putNow.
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
	// eager is the first connection's writer, if its socket allows putNow.
	eager *writer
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
	o.queue(m)
}

// queue needs o.mu.
func (o *outbox) queue(m message) {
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

// putNow is put for a sender that holds no lock. If the connection is free, the sender writes m and what waits before it.
// It never waits for the peer: the connection's goroutine gets what the socket has no room for. Nothing pays for that copy,
// so it is a batch at most, as below TLS. A link with stripes carries so much that its sender has better things to do.
func (o *outbox) putNow(m message) {
	o.mu.Lock()
	w := o.eager
	if o.closed || w == nil || w.isBusy || o.hasStripe || len(o.bulk) > 0 || o.urgentBytes()+len(m.payload) > batchBytes {
		o.queue(m)
		o.mu.Unlock()
		return
	}
	o.urgent = append(o.urgent, m)
	batch := o.fill(w, true)
	o.mu.Unlock()
	w.rest, w.err = w.write(batch, true)
	o.finish(w)
}

// urgentBytes stops counting once it has passed batchBytes. It needs o.mu.
func (o *outbox) urgentBytes() (size int) {
	for i := 0; i < len(o.urgent) && size <= batchBytes; i++ {
		size += headerBytes + len(o.urgent[i].payload)
	}
	return size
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

// putWithNext queues a frame to leave with the next message, and counts it as sent. Nothing
// pays for it meanwhile, so it refuses unless the connection is free, and the frame fits its next batch.
func (o *outbox) putWithNext(m message) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	isFree := len(o.writing)+len(o.bulk) == 0 && len(o.urgent) < batchBytes/smallPayload
	if cap(m.payload) > smallPayload { // which would hold up others
		isFree = isFree && len(o.urgent) == 0 && !o.hasStripe && o.eager != nil && !o.eager.isBusy
	}
	if o.closed || !isFree || cap(m.payload) > batchBytes {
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

// take makes w its goroutine's, unless a sender is writing with it, or there is nothing to do.
func (o *outbox) take(w *writer, first bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if w.isHandedOver {
		w.isHandedOver = false
		return true
	}
	return !w.isBusy && len(o.fill(w, first)) > 0
}

// fill gives w its next batch: urgent messages, then at most one large one. It needs o.mu.
func (o *outbox) fill(w *writer, first bool) []message {
	dst := w.batch[:0]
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
	w.batch, w.isBusy = dst, len(dst) > 0
	return dst
}

// beginsWithCall reports whether the next urgent message is a call or a reply. Those seldom have company.
func (o *outbox) beginsWithCall() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.urgent) > 0 && (o.urgent[0].kind == kindCall || o.urgent[0].kind == kindReply)
}

// finish lets go of the batch that w has written, or has failed to. What a sender has left undone goes to w's goroutine.
func (o *outbox) finish(w *writer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i := range w.batch {
		w.batch[i].finish()
	}
	clear(w.batch)
	w.batch = w.batch[:0]
	o.writing = slices.DeleteFunc(o.writing, func(done writing) bool {
		if done.by == w {
			done.charge.Release()
		}
		return done.by == w
	})
	w.isHandedOver = len(w.rest) > 0 || w.err != nil
	if w.isBusy = w.isHandedOver; w == o.eager && (w.isHandedOver || len(o.urgent)+len(o.bulk) > 0) {
		flow.Signal(o.wakeFirst)
	}
}

// drain writes messages to conn until that fails or ctx ends.
func (o *outbox) drain(ctx context.Context, conn quiet.Conn, first, isSecure bool, slice priority.Slice) error {
	w := &writer{conn: conn, isSecure: isSecure}
	var wakeFirst, wakeStripe <-chan struct{}
	o.mu.Lock()
	if !first {
		wakeStripe, o.hasStripe = o.wakeStripe, true
	} else if wakeFirst, w.eager = o.wakeFirst, quiet.NewEagerWriter(conn); w.eager != nil {
		o.eager = w
	}
	o.mu.Unlock()
	for {
		if !o.take(w, first) {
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
		err := w.flush()
		if o.finish(w); err != nil {
			return err
		}
		if !first {
			slice.Check()
		}
	}
}
