package write

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// What a batch costs a store can differ a thousandfold, since repeats of saved samples are compared with its files.
// A call takes all that has gathered during the last, so under overload calls would grow until they timed out,
// and the shard would apply only writes whose senders have got 503. So a call holds no more than the leader can
// apply in turnTime beside the other calls that it has, and a queue that is far behind refuses new requests whole.
const (
	turnTime = 2 * time.Second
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
func (q *queue) callBytes() int { return min(q.share.bytes, q.server.callBytes) }

// noteLoad takes the wire.WriteReply.Load of an attempt with so many bytes. The share shrinks at once to what
// fits. But a cheap call says little about the spans behind it, so the share grows only by what it has carried.
func (c *call) noteLoad(load time.Duration, messageBytes int) {
	bytes := 0
	for i := range c.spans {
		bytes += c.spans[i].size()
	}
	if bytes = min(bytes, messageBytes); bytes == 0 { // a probe
		return
	}
	c.server.intake.Lock()
	defer c.server.intake.Unlock()
	fitting := int64(c.server.callBytes)
	if old := c.queue.callBytes(); load > 0 { // a leader of version 3 gives none
		fitting = min(fitting, int64(bytes)*int64(turnTime)/int64(load), int64(old+min(bytes, old)))
	}
	c.queue.share = share{bytes: int(max(fitting, 1)), isUsedUp: c.isFull && load > turnTime/2}
	c.queue.trimBacklog()
}

// checkBacklog returns an error if a new request would wait too long. It needs the intake lock.
func (q *queue) checkBacklog() error {
	if q.bytes <= q.bytesIn(maxBacklog) { // every request asks every queue, so this comes before the clock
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
	if !q.isBehind(callTimeout) {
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
	err := fault.New(fault.ShardUnavailable, "shard %d is overloaded: writes arrive faster than it can apply them", q.shard.number)
	err.Shards = []int{q.shard.number}
	return err
}
