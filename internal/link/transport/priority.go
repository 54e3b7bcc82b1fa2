package transport

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/priority"
)

// Foreground returns the record of whether bulk work on this node should yield.
//
// The servers that take writes or small queries, and those that serve an export, know nothing of each other. They meet
// at the storage nodes, which note all such work. A storage node's answer to a probe says for how long it counts as
// active. Each tier records that here, and so passes it up in its own answers.
func (n *Network) Foreground() *priority.Foreground { return &n.foreground }

// foregroundMillis returns that time as an answer to a probe carries it.
func (l *link) foregroundMillis() uint32 {
	return uint32(l.network.foreground.Left().Milliseconds())
}

// InFlightBound returns how many bytes of large frames this node may have asked for, and not received.
func (n *Network) InFlightBound() int { return n.limiter.Bound() }

type writeKey struct{}

// ForWrite returns the context for a call that saves a client's samples, of which there is one in each period.
// Links for such calls come first where links are short, and stay open from one call to the next.
func ForWrite(ctx context.Context, period time.Duration) context.Context {
	return context.WithValue(ctx, writeKey{}, period)
}

// WriteOf reports whether ctx comes from ForWrite, and what that was given.
func WriteOf(ctx context.Context) (period time.Duration, isWrite bool) {
	period, isWrite = ctx.Value(writeKey{}).(time.Duration)
	return period, isWrite
}
