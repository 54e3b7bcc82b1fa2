package write

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
)

// A call takes all that has gathered during the last, so on a narrow link calls would grow until they timed out. And what
// the leader cannot compare in a turn is sent in vain. So a call holds no more than has lately fit a turn.
// A late queue that is many turns behind refuses new requests.
const (
	turnTime = wire.TurnTime
	// maxBacklog is how much work may wait in a queue, if requests have been waiting there for patience.
	maxBacklog = 10 * time.Second
	// maxOnsetBacklog is how much may stay of what came before that, once requests have been waiting for callTimeout.
	// The last of it is then saved within Prometheus's time-out of 30 s.
	maxOnsetBacklog = 14 * time.Second
	// firstShare is small, since senders repeat most when a server has just come back.
	firstShare = 16 << 10
)

// A share is what a queue has learnt from its calls. It belongs to the server's intake lock.
type share struct {
	// bytes is how much a call may hold.
	bytes int
	// isUsedUp says that the last call left spans behind for that limit, and still took most of its turn.
	isUsedUp bool
}

// callBytes returns how much the next call may hold. It needs the intake lock.
func (q *queue) callBytes() int {
	if q.isLate() {
		return min(q.share.bytes, minCallBytes) // so that a backlog is spread over the workers
	}
	return min(q.share.bytes, q.server.callBytes)
}

// noteSent takes an ordinary attempt of so many bytes, and how long its replica was seen to be reading them.
func (c *call) noteSent(reading time.Duration, bytes int) {
	c.noteLoad(max(reading, 1), bytes)
	c.server.intake.Lock()
	defer c.server.intake.Unlock()
	// Small calls do not show what the link carries, and a backlog may begin at any time.
	c.queue.share.bytes = min(c.queue.share.bytes, max(2*bytes, minCallBytes))
}

// noteCompared takes a late attempt that has carried so many bytes, of which some are deferred.
func (c *call) noteCompared(took time.Duration, carried, deferred int) {
	switch {
	case deferred == 0 || took < turnTime: // the rest of the time is the log's, and says nothing of what fits
		c.noteLoad(min(took+1, turnTime*3/4), carried)
	case deferred < carried:
		c.isFull = true
		c.noteLoad(turnTime, carried-deferred)
	}
}

// noteLoad takes the time that so many bytes need. The share shrinks at once to what fits.
// But a cheap call says little about the spans behind it, so the share grows only by what it has carried.
func (c *call) noteLoad(load time.Duration, bytes int) {
	if bytes == 0 { // a probe
		return
	}
	c.server.intake.Lock()
	defer c.server.intake.Unlock()
	old := c.queue.callBytes()
	fitting := int(min(int64(bytes)*int64(turnTime)/int64(load), int64(old+min(bytes, old))))
	if load < turnTime {
		fitting = max(fitting, old)
	}
	c.queue.share = share{bytes: max(fitting, 1), isUsedUp: c.isFull && load > turnTime/2}
	c.queue.trimBacklog()
}

// checkBacklog returns an error if a new request would wait too long. It needs the intake lock.
func (q *queue) checkBacklog() error {
	if q.bytes <= q.bytesIn(maxBacklog) {
		return nil
	}
	// A queue that has only just worked off its backlog needs no patience to know that it is overloaded again.
	if !q.isBehind(patience) && time.Since(q.overloadedAt) >= maxBacklog {
		return nil
	}
	if q.share.isUsedUp {
		q.overloadedAt = time.Now()
	}
	return q.overloaded()
}

// trimBacklog fails the newest requests, if their senders would give up before their turn. A queue admits
// all that comes before it knows of an overload, and that can be minutes of work. It needs the intake lock.
func (q *queue) trimBacklog() {
	if !q.isLate() || !q.isBehind(callTimeout) { // a narrow link may have carried most of those requests to other shards
		return
	}
	kept, bytes := 0, 0
	for ; kept < len(q.waiting) && bytes <= q.bytesIn(maxOnsetBacklog); kept++ {
		bytes += q.waiting[kept].size()
	}
	err := q.overloaded()
	for _, s := range q.waiting[kept:] {
		s.request.fail(err)
	}
	q.waiting, q.bytes = slices.Delete(q.waiting, kept, len(q.waiting)), bytes
}

// isBehind reports whether the share has kept a request waiting for so long.
func (q *queue) isBehind(wait time.Duration) bool {
	return q.share.isUsedUp && len(q.waiting) > 0 && time.Since(q.waiting[0].request.arrived) >= wait
}

// bytesIn returns how much the queue's calls carry in a time, while they use up their share.
func (q *queue) bytesIn(d time.Duration) int { return q.running * q.share.bytes * int(d/turnTime) }

func (q *queue) overloaded() error {
	if !q.isLate() && q.share.isUsedUp {
		return q.failure("it is overloaded: writes arrive faster than the link to it carries them")
	}
	return q.failure("it is overloaded: writes arrive faster than it can save them")
}
