package write

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
)

// An edit that names no attempt cannot be withdrawn, and a proxy may hide that its client has given up and made
// a correction elsewhere. So it is refused if this server has held it up: see journal/refusing-a-stale-edit.md.
const (
	// After shortPause, it is refused if the shard has had an edit by another server.
	shortPause = 100 * time.Millisecond
	// After longPause it is refused in any case, since the correction may be a plain write.
	longPause = time.Second
	// A shard that gives no reply for longSilence, beyond the usual time, counts as a short pause.
	longSilence = time.Second
)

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

// An editHistory is what a server has heard of a shard's edits, and when.
type editHistory struct {
	// latest is the last edit that any replica has named, and latestAt when one first did.
	latest   wire.Edit
	latestAt time.Time
	// known is the last edit that this server has made, or has found to be another's. othersAt is when it heard of that one.
	known    wire.Edit
	othersAt time.Time
	// replyAt is the time of the last reply, and silenceEnded that of the last which followed a long silence.
	replyAt, silenceEnded time.Time
}

// hear notes the reply to a request of the given kind. It needs the shard's lock.
func (c *call) hear(kind wire.Kind, reply wire.WriteReply) {
	h, now := &c.shard.edits, time.Now()
	if min(now.Sub(h.replyAt), now.Sub(c.began)) > longSilence+c.server.usualTime() {
		h.silenceEnded = now
	}
	h.replyAt = now
	if reply.LastEdit.MayFollow(h.latest) || reply.Outcome == wire.EditSince {
		h.latest, h.latestAt = reply.LastEdit, now
	}
	if kind.IsEdit() && reply.Outcome == wire.Saved {
		h.known = reply.LastEdit
	}
}

// dropStale fails the requests that must not follow c.lastEdit. The leader refuses them after any later edit.
func (c *call) dropStale() {
	if !c.queue.kind.IsEdit() {
		return
	}
	c.shard.mu.Lock()
	defer c.shard.mu.Unlock()
	h := &c.shard.edits
	if c.lastEdit != h.known {
		h.known, h.othersAt = c.lastEdit, h.latestAt
	}
	for i := range c.spans {
		r := c.spans[i].request
		if r.watch == nil {
			continue
		}
		pause := r.watch.LongestPause()
		wasHeldUp := pause > shortPause || h.silenceEnded.After(r.watch.Began)
		// On a thaw, the reply to another call may be read before the request is.
		if pause > longPause || wasHeldUp && h.othersAt.After(r.watch.Began.Add(-pause)) {
			r.fail(errStale)
		}
	}
}
