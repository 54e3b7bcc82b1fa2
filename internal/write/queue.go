package write

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// maxWorkers bounds the calls to one shard at a time. With more than one, the leader
// prepares a batch while it syncs and applies the one before. Edits go one at a time, since each makes the others stale.
const maxWorkers = 3

// A queue holds the parts that wait for one shard. Their requests have paid for them.
// Each queue has its own workers, so a shard that is stuck holds up no other.
type queue struct {
	*Coordinator
	kind     wire.Kind
	shard    int
	replicas [topology.Replicas]*topology.Node
	filled   chan struct{} // wakes a worker that waits for the pacer
	// stall says why requests are being failed, while they are.
	stall atomic.Pointer[fault.Error]
	// missed says that a request has been failed for that without joining the queue.
	missed atomic.Bool

	mu      sync.Mutex
	waiting []*part
	bytes   int // of waiting
	running int // workers
	pacing  bool
	route   route
}

func newQueue(c *Coordinator, kind wire.Kind, shard int) *queue {
	return &queue{
		Coordinator: c, kind: kind, shard: shard, replicas: c.cfg.Topology.Replicas(shard),
		filled: make(chan struct{}, 1), route: noRoute(),
	}
}

func (q *queue) add(p *part) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.push(p)
}

// push is add for a caller that holds q.mu.
func (q *queue) push(p *part) {
	q.waiting = append(q.waiting, p)
	q.bytes += p.size()
	switch {
	case q.pacing:
		if q.bytes >= q.fullBytes {
			flow.Signal(q.filled)
		}
	case q.running == 0, q.kind == wire.Samples && q.running < maxWorkers && q.bytes >= q.running*q.callBytes/4:
		q.running++
		q.workers.Go(q.work)
	}
}

// withdraw ends a part whose request has ended, wherever the part is.
func (q *queue) withdraw(p *part) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if p.isOver() {
		return
	}
	if i := slices.Index(q.waiting, p); i >= 0 {
		q.bytes -= p.size()
		q.waiting = slices.Delete(q.waiting, i, i+1)
	}
	p.forget()
}

// shed fails the waiting parts whose requests arrived before a time. It needs q.mu.
func (q *queue) shed(before time.Time, err error) {
	q.waiting = slices.DeleteFunc(q.waiting, func(p *part) bool {
		if !p.request.arrived.Before(before) {
			return false
		}
		q.bytes -= p.size()
		p.fail(err)
		return true
	})
}

func (q *queue) work() {
	for c := q.next(); c != nil; c = q.next() {
		c.deliver()
	}
}

// next returns the next call, or nil if the worker should end. Only the last worker
// takes a call that is not full, and only when the pacer allows.
func (q *queue) next() *call {
	q.mu.Lock()
	defer q.mu.Unlock()
	var linger time.Duration
	if q.bytes < q.fullBytes && len(q.waiting) > 0 && q.running == 1 {
		linger = q.pace()
	}
	if len(q.waiting) == 0 || q.bytes < q.fullBytes && q.running > 1 {
		q.running--
		return nil
	}
	c := q.gather()
	c.linger = linger
	return c
}

// pace waits until a call is allowed or the queue is full. It gives up q.mu meanwhile.
// It returns how long the leader may wait for other servers' calls.
func (q *queue) pace() (linger time.Duration) {
	delay, linger := q.pacer.next(q.shard)
	if delay == 0 {
		return 0
	}
	q.pacing = true
	q.mu.Unlock()
	select {
	case <-time.After(delay):
	case <-q.filled:
		linger = 0
	case <-q.ctx.Done():
	}
	q.mu.Lock()
	q.pacing = false
	select {
	case <-q.filled:
	default:
	}
	return linger
}

// gather takes the first parts that can share a call. It needs q.mu.
func (q *queue) gather() *call {
	c := &call{queue: q, parts: make([]sentPart, 0, len(q.waiting))}
	size := 0
	for _, p := range q.waiting {
		if size > 0 && (c.kind == wire.Delete || size+p.size() > q.callBytes) {
			break
		}
		size += p.size()
		c.parts = append(c.parts, sentPart{p, len(p.items)})
	}
	q.bytes -= size
	q.waiting = slices.Delete(q.waiting, 0, len(c.parts))
	return c
}
