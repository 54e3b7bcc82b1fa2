package write

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
)

// A request is saved only when its slowest shard has it. On a full link, what the others send ahead takes that shard's
// part of the link, and is wasted if the request then times out. So a request joins its queues all at once, and only when
// none is far behind. Until then it stands in the line of one that is, and has sent nothing.
const (
	// queueTurns is how many calls' worth of spans make a queue far behind.
	queueTurns = 3
	// lineTime is how long a request may stand in lines. A sender that is refused sends its body again at once,
	// so this is as long as Prometheus's time-out of 30 s allows, with the waits before and after.
	lineTime = 15 * time.Second
)

// An entrant is a request that has yet to join its queues.
type entrant struct {
	request *request
	table   *table
	kind    wire.Kind
	sizes   []uint32 // of its spans, by shard
}

// enter puts the spans in their queues, or else e in a line. It needs the intake lock, like all of this file.
func (e entrant) enter() {
	for shard, size := range e.sizes {
		if q := e.table.queue(e.kind, shard); size > 0 && q.holdsUp(e.request) {
			at, _ := slices.BinarySearchFunc(q.line, e, func(a, b entrant) int { return a.request.arrived.Compare(b.request.arrived) })
			e.sizes = slices.Clone(e.sizes) // the splitter's
			q.line = slices.Insert(q.line, at, e)
			return
		}
	}
	var from uint32
	for shard, size := range e.sizes {
		if size > 0 {
			e.table.queue(e.kind, shard).push(span{e.request, from, from + size})
			from += size
		}
	}
}

// holdsUp reports whether r must stand in the queue's line. It need not once later requests have passed it,
// or requests that need only this shard could keep r out for ever.
func (q *queue) holdsUp(r *request) bool {
	turn := q.callBytes()
	if !q.share.isUsedUp { // then nothing shows that the link is narrow
		turn = max(turn, minCallBytes)
	}
	return q.bytes > queueTurns*turn && !q.waiting[0].request.arrived.After(r.arrived)
}

// advanceLine is due whenever spans have left the queue.
func (q *queue) advanceLine() {
	for len(q.line) > 0 {
		e := q.line[0]
		switch {
		case e.request.isOver():
		case time.Since(e.request.arrived) > lineTime:
			e.request.fail(q.overloaded())
		case q.holdsUp(e.request):
			return
		default:
			e.enter()
		}
		q.line[0], q.line = entrant{}, q.line[1:]
	}
}
