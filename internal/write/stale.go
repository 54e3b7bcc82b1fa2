package write

import (
	"context"
	"math"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
)

// longPause is how long this server may hold up an edit that names no attempt. Its client may then have given up, and
// made a correction by a plain write. A leader that knows intents guards that write, but one of release cb4f9845 does not.
const longPause = time.Second

var errStale = fault.New(fault.Unavailable,
	"the server was held up while it had this request, which might now undo a later change; send it again")

type watchKey struct{}

// WatchForPauses returns a context whose edits fail if this server holds them up, unless they belong
// to an attempt. Its request has lain unread for the given time. The watch ends with ctx.
func WatchForPauses(ctx context.Context, unread time.Duration) context.Context {
	return context.WithValue(ctx, watchKey{}, timing.StartWatch(ctx, unread))
}

func watchOf(ctx context.Context) *timing.Watch {
	watch, _ := ctx.Value(watchKey{}).(*timing.Watch)
	return watch
}

// dropStale fails the requests that must not follow c.lastEdit. The leader refuses them after any later edit.
func (c *call) dropStale(ctx context.Context, to route) {
	if !c.queue.kind.IsEdit() {
		return
	}
	for i := range c.spans {
		r := c.spans[i].request
		if r.permit != nil && !r.isOver() {
			if err := r.permit.check(ctx, c, to); err != nil {
				r.fail(err)
			}
		}
		switch {
		case r.watch == nil || r.watch.LongestPause() <= longPause:
		case r.permit != nil:
			r.fail(r.permit.refuse(errStale))
		default:
			r.fail(errStale)
		}
		if r.permit != nil && r.isOver() && c.attempts > 0 {
			c.giveUpTurn(ctx, to)
		}
	}
}

// giveUpTurn spares other edits the wait for a call that the leader has refused, and that will not come again.
// Any other answer ends a turn, so it sends a call for a shard that cannot exist.
func (c *call) giveUpTurn(ctx context.Context, to route) {
	ctx, cancel := context.WithTimeout(ctx, minOverdue)
	defer cancel()
	futile := wire.WriteRequest{Shard: c.shard.number, Modulus: math.MaxInt32, Kind: c.queue.kind, Relay: to.isRelayed()}
	_, _ = c.ask(ctx, to.replica, futile.Append(nil)) // the turn also ends by itself
}
