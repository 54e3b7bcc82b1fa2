package write

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
)

// A late or repeated sample may have to be compared with a file, which can take a thousand times as long as saving a
// live one. So each shard has several queues for samples. The leader compares the calls of the first only with its memory,
// and defers the items that need more. Those go to the second, whose calls get a turn at the files.
// What needs the archive goes on to a third, so that nothing else ever waits for the bucket.
const (
	// maxLateWorkers lets one server keep several of a leader's cores and reads busy.
	maxLateWorkers = 8
	// lateTimeout is how long a request may be deferred again and again. Prometheus gives up after 30 s.
	lateTimeout = 25 * time.Second
)

// comparison says how far the leader should compare the next attempt.
func (c *call) comparison() wire.Comparison {
	if c.keepsDeferred {
		return max(c.queue.comparison, wire.ForATurn)
	}
	return c.queue.comparison
}

// leavesForArchive reports whether a span needs the archive, for which this call may not wait.
func (c *call) leavesForArchive(s sentSpan) bool {
	return s.needsArchive && c.queue != c.queue.archived
}

// takeBackDeferred moves the deferred items of each span behind its saved ones, and has them count as unsent.
// It returns the bytes that the attempt has carried of the spans, and those that are deferred.
//
// No saved item may be sent again: a deletion might have come between.
func (c *call) takeBackDeferred(message []byte, sent []sentSpan, refusals []batch.Refusal) (carried, deferred int) {
	for i := range sent {
		carried += int(sent[i].sentTo - sent[i].from)
	}
	index, at := 0, c.payloadAt
	isDeferred := func() bool {
		for len(refusals) > 0 && (refusals[0].Reason != batch.Deferred || refusals[0].Item+refusals[0].Count <= index) {
			refusals = refusals[1:]
		}
		return len(refusals) > 0 && refusals[0].Item <= index
	}
	for i := 0; i < len(sent) && (isDeferred() || len(refusals) > 0); i++ {
		s := &sent[i]
		var items []byte // the same as in the message, but for keys
		if buffer := s.request.items.Load(); buffer != nil {
			items = buffer.Bytes[s.from:s.sentTo]
		}
		kept := 0
		for rest := items; at < int(s.end); index++ {
			inMessage, _ := batch.Size(message[at:]) // the splitter has made them
			size, _ := batch.Size(rest)
			if isDeferred() {
				kept += copy(items[kept:], rest[:size])
			}
			at, rest = at+inMessage, rest[size:]
		}
		copy(items[len(items)-kept:], items[:kept])
		s.sentTo, s.isDeferred, deferred = s.sentTo-uint32(kept), kept > 0, deferred+kept
	}
	return carried, deferred
}

// passOn hands spans with deferred items to one of the shard's late queues. If that is the call's own, they keep their place,
// unless the call has saved nothing: samples that cannot be compared must not hold up others.
func (c *call) passOn(q *queue, spans []span, hasSaved bool) {
	if len(spans) == 0 {
		return
	}
	c.server.intake.Lock()
	defer c.server.intake.Unlock()
	waiting := len(q.waiting)
	for _, s := range spans {
		var err error
		if c.queue != q {
			err = q.checkBacklog()
		} else if time.Since(s.request.arrived) > lateTimeout && !hasSaved {
			err = q.failure("its leader cannot compare the samples with those that it has saved").Because(fault.Uncompared)
		}
		if err != nil {
			s.request.fail(err)
		} else {
			q.push(s)
		}
	}
	if c.queue == q && hasSaved {
		q.waiting = slices.Concat(q.waiting[waiting:], q.waiting[:waiting])
	}
}

func (q *queue) failure(reason string) *fault.Error {
	err := fault.New(fault.ShardUnavailable, "shard %d: %s", q.shard.number, reason)
	err.Shards = []int{q.shard.number}
	return err
}
