package transport

import (
	"context"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/link/inflight"
)

// Servers that take writes and servers that export know nothing of each other. They meet at the storage nodes:
//
//	root ◀── reply: "I am sending a large result" ──  storage
//	root ─── call:  "my calls are late"           ──▶ storage ── answer to a probe: "writes are late" ──▶ worker
//
// Each tier passes that news up in its own answers to probes.

const (
	// lateTime is how long news of late writes holds. It outlasts the gap between a leaf's probes.
	lateTime = 300 * time.Millisecond
	// resultTime is how long a node counts as sending a large result after a sign of one.
	resultTime = time.Second
	// resultFrames is the count of a stream's small frames that is such a sign.
	resultFrames = 16
)

// A moment is a time that goroutines share.
type moment struct{ sinceStart atomic.Int64 }

var processStart = time.Now()

func (m *moment) mark() { m.sinceStart.Store(int64(time.Since(processStart))) }

// plus returns the time d after the last mark, or zero if there was none.
func (m *moment) plus(d time.Duration) time.Time {
	if since := m.sinceStart.Load(); since != 0 {
		return processStart.Add(time.Duration(since) + d)
	}
	return time.Time{}
}

// flag is 1 within d of the last mark, and otherwise 0.
func (m *moment) flag(d time.Duration) uint32 {
	if time.Now().Before(m.plus(d)) {
		return 1
	}
	return 0
}

// priority is what a node knows of late writes and large results.
type priority struct {
	lateness inflight.Lateness
	// wasLate is of its own calls, and heardLate of its callers'.
	wasLate, heardLate moment
	sentResult         moment
}

type writeKey struct{}

// ForWrite returns the context for a call that saves a client's samples, which usually wait for queued before it.
// Large results yield while they make such calls late.
func ForWrite(ctx context.Context, queued time.Duration) context.Context {
	return context.WithValue(ctx, writeKey{}, queued)
}

// observe takes the reply to a call.
func (p *priority) observe(ctx context.Context, took time.Duration, r reply) {
	queued, isWrite := ctx.Value(writeKey{}).(time.Duration)
	if isWrite && r.err == nil && p.lateness.Observe(inflight.Call{Took: took, Queued: queued, MetResult: r.metResult}) {
		p.wasLate.mark()
	}
}

// lateFor returns for how long the node's readers should take writes to be late.
func (n *Network) lateFor() time.Duration {
	return max(0, time.Until(n.priority.heardLate.plus(lateTime)), time.Until(n.limiter.State().LateUntil))
}

// InFlight returns the state of the limit on the large frames that this node asks for.
func (n *Network) InFlight() inflight.State { return n.limiter.State() }
