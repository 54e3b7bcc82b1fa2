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

// priority is what a node knows of late writes and large results.
type priority struct {
	lateness inflight.Lateness
	// wasLate is of the last write that has ended.
	wasLate    atomic.Bool
	lastResult atomic.Int64 // in Unix nanoseconds
}

func (p *priority) noteResult() { p.lastResult.Store(time.Now().UnixNano()) }

// sendsResult allows for a clock that has been set back.
func (p *priority) sendsResult() bool {
	return time.Since(time.Unix(0, p.lastResult.Load())).Abs() < resultTime
}

// argumentOf returns a flag's form in a header.
func argumentOf(flag bool) uint32 {
	if flag {
		return 1
	}
	return 0
}

type writeKey struct{}

// ForWrite returns the context for a call that saves a client's samples, which usually wait for queued before it.
// Large results yield while they make such calls late.
func ForWrite(ctx context.Context, queued time.Duration) context.Context {
	return context.WithValue(ctx, writeKey{}, queued)
}

// WriteOf reports whether ctx comes from ForWrite, and what that was given.
func WriteOf(ctx context.Context) (queued time.Duration, isWrite bool) {
	queued, isWrite = ctx.Value(writeKey{}).(time.Duration)
	return queued, isWrite
}

// followsLate reports whether a call is a write that follows a late one.
func (p *priority) followsLate(ctx context.Context) bool {
	return p.wasLate.Load() && ctx.Value(writeKey{}) != nil
}

// observe takes the reply to a call.
func (p *priority) observe(ctx context.Context, took time.Duration, r reply) {
	if queued, isWrite := WriteOf(ctx); isWrite && r.err == nil {
		p.wasLate.Store(p.lateness.Observe(inflight.Call{Took: took, Queued: queued, MetResult: r.metResult}))
	}
}

// HearLate says that writes count as late until then. The servers that read large results from this node yield meanwhile.
func (n *Network) HearLate(until time.Time) { n.limiter.Hear(until) }

func (n *Network) lateFor() time.Duration { return max(0, time.Until(n.limiter.State().LateUntil)) }

// InFlight returns the state of the limit on the large frames that this node asks for.
func (n *Network) InFlight() inflight.State { return n.limiter.State() }
