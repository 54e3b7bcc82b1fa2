package write

import (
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
)

// A share is what a queue has learnt from its last call that was saved. It belongs to the server's intake lock.
type share struct {
	// bytes is how much a call may hold, or 0 if that is not known.
	bytes int
	// isUsedUp says that the call left spans behind for that limit, and still took most of its turn.
	isUsedUp bool
}

// callBytes returns how much the next call may hold. It needs the intake lock.
func (q *queue) callBytes() int {
	if q.share.bytes == 0 {
		return q.server.callBytes
	}
	return q.share.bytes
}

// noteLoad takes the wire.WriteReply.Load of an attempt with so many bytes.
func (c *call) noteLoad(load time.Duration, messageBytes int) {
	bytes := 0
	for i := range c.spans {
		bytes += c.spans[i].size()
	}
	if bytes == 0 || load == 0 { // a probe, or a leader of version 3
		return
	}
	fitting := int64(min(bytes, messageBytes)) * int64(turnTime) / int64(load)
	c.server.intake.Lock()
	defer c.server.intake.Unlock()
	c.queue.share = share{
		bytes: int(min(max(fitting, 1), int64(c.server.callBytes))), isUsedUp: c.isFull && load > turnTime/2,
	}
}

// checkBacklog returns an error if a new request would wait too long. It needs the intake lock.
func (q *queue) checkBacklog() error {
	if !q.share.isUsedUp || len(q.waiting) == 0 || time.Since(q.waiting[0].request.arrived) < patience ||
		q.bytes <= q.running*q.share.bytes*int(maxBacklog/turnTime) {
		return nil
	}
	err := fault.New(fault.ShardUnavailable, "shard %d is overloaded: writes arrive faster than it can apply them", q.shard.number)
	err.Shards = []int{q.shard.number}
	return err
}
