package write

import (
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
)

// maxWorkers bounds the calls to one shard at a time. That is one for each stage: sending, comparing, two syncs
// and applying. Edits go one at a time, since each makes the others stale.
const maxWorkers = 5

// A queue holds the spans of one kind that wait for one shard. Their requests have paid for them.
// Each queue has its own workers, so a shard that is stuck holds up no other.
type queue struct {
	// These belong to the server's intake lock. The spans of requests that are over stay until a call takes them.
	waiting []span
	bytes   int // of waiting
	running int // workers
	pacing  bool
	share   share
	line    []entrant // oldest first
	// hasWaited says that a span in it has had its wait for the pacer in another queue.
	hasWaited bool
	// overloadedAt is when it last refused a request while its share was used up.
	overloadedAt time.Time

	*shardQueues // of which it is one

	server *Coordinator
	kind   wire.Kind
	// comparison is how far the leader compares its calls.
	comparison wire.Comparison
	filled     chan struct{} // wakes a worker that waits for the pacer
	// stall says why requests are being failed, while they are.
	stall atomic.Pointer[fault.Error]
	// missed says that a request has been failed for that without joining the queue.
	missed atomic.Bool
}

func newQueue(server *Coordinator, kind wire.Kind, comparison wire.Comparison, of *shardQueues) *queue {
	return &queue{server: server, kind: kind, comparison: comparison, shardQueues: of, filled: make(chan struct{}, 1), share: share{bytes: firstShare}}
}

func (q *queue) isLate() bool { return q.comparison != wire.InMemory }

func (q *queue) add(s span) {
	q.server.intake.Lock()
	defer q.server.intake.Unlock()
	q.push(s)
}

// resend is add for a span that has been on its way to a shard already.
func (q *queue) resend(s span) {
	q.server.intake.Lock()
	defer q.server.intake.Unlock()
	q.push(s)
	if q.hasWaited = true; q.pacing {
		flow.Signal(q.filled)
	}
}

// push is add for a caller that holds the intake lock.
func (q *queue) push(s span) {
	q.waiting = append(q.waiting, s)
	q.bytes += s.size()
	switch {
	case q.running > 0 && q.bytes < q.fullBytes():
	case q.pacing:
		flow.Signal(q.filled)
	case q.running == 0, q.wantsWorker():
		q.running++
		q.server.workers.Go(q.work)
	}
}

// fullBytes returns what is worth a call beside those under way. It needs the intake lock, like wantsWorker.
func (q *queue) fullBytes() int {
	if q.isLate() {
		return min(q.server.fullBytes, q.callBytes())
	}
	return q.server.fullBytes
}

func (q *queue) wantsWorker() bool {
	if q.isLate() {
		return q.running < maxLateWorkers
	}
	large := q.server.callBytes / 4 // until such calls have been quick, the link may be too narrow for two
	return q.share.bytes >= large && q.bytes >= q.running*large && q.running < maxWorkers && q.kind == wire.Samples
}

// shed fails the waiting requests that arrived before a time, and drops those that are over.
// It reports whether any were waiting.
func (q *queue) shed(before time.Time, err error) (wasWanted bool) {
	q.server.intake.Lock()
	defer q.server.intake.Unlock()
	defer q.advanceLine()
	for _, e := range q.line {
		if e.request.arrived.Before(before) {
			e.request.fail(err)
		}
	}
	wasWanted = len(q.waiting) > 0
	q.waiting = slices.DeleteFunc(q.waiting, func(s span) bool {
		if s.request.arrived.Before(before) {
			s.request.fail(err)
		}
		if !s.request.isOver() {
			return false
		}
		q.bytes -= s.size()
		return true
	})
	return wasWanted
}

func (q *queue) work() {
	for c := q.next(); c != nil; c = q.next() {
		c.deliver()
	}
}

// next returns the next call, or nil if the worker should end. Only the last worker
// takes a call that is not full, and only when the pacer allows.
func (q *queue) next() *call {
	q.server.intake.Lock()
	defer q.server.intake.Unlock()
	var linger time.Duration
	if q.bytes < min(q.server.fullBytes, q.callBytes()) && len(q.waiting) > 0 && q.running == 1 && !q.hasWaited {
		linger = q.pace()
	}
	if len(q.waiting) == 0 || q.bytes < q.fullBytes() && q.running > 1 {
		q.running--
		return nil
	}
	c := &call{server: q.server, shard: q.shard, queue: q, spans: q.gather(), linger: linger}
	q.advanceLine()
	c.isFull, q.hasWaited = len(q.waiting) > 0, false
	return c
}

// pace waits until a call is allowed or the queue is full. It gives up the intake lock meanwhile.
// It returns how long the leader may wait for other servers' calls.
func (q *queue) pace() (linger time.Duration) {
	delay, linger := q.server.pacer.next(q.shard.number)
	if delay == 0 {
		return 0
	}
	q.pacing = true
	q.server.intake.Unlock()
	select {
	case <-time.After(delay):
	case <-q.filled:
		linger = 0
	case <-q.server.ctx.Done():
	}
	q.server.intake.Lock()
	q.pacing = false
	select {
	case <-q.filled:
	default:
	}
	return linger
}

// mayShare reports whether two spans may go in one call. A leader may refuse a withdrawal for its epoch,
// and that must fail no other. An edit with a ticket must see each other edit in the log.
func (q *queue) mayShare(a, b span) bool {
	return q.kind != wire.Delete && a.request.permit == b.request.permit && (q.kind != wire.Withdraw || a.request.epoch == b.request.epoch)
}

// gather takes the first spans that can share a call. It needs the intake lock.
func (q *queue) gather() []sentSpan {
	taken, size := make([]sentSpan, 0, len(q.waiting)), 0
	for _, s := range q.waiting {
		if len(taken) > 0 && (!q.mayShare(taken[0].span, s) || size+s.size() > q.callBytes()) {
			break
		}
		taken, size = append(taken, sentSpan{span: s}), size+s.size()
	}
	q.bytes -= size
	q.waiting = slices.Delete(q.waiting, 0, len(taken))
	return taken
}
