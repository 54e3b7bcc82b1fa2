package write

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// The pause before asking a replica again doubles between these.
	minPause, maxPause = 2 * time.Millisecond, 100 * time.Millisecond
	// workerBytes is a worker's goroutine, timers and probes.
	workerBytes = 8 << 10
)

// A call takes spans of one kind to their shard's leader, in as many attempts as that takes.
//
// An attempt that gets no reply may have been saved. Suppose that it was, that a deletion of its
// samples has followed, and that the call now tries again: the samples would come back, though
// nobody has sent them since. So every attempt names the last edit that the server knew when
// the first such attempt left, the leader refuses it if there is a later one, and the requests fail.
type call struct {
	server *Coordinator
	shard  *shard
	queue  *queue
	linger time.Duration
	began  time.Time
	// isFull says that it has left spans in the queue.
	isFull bool
	// keepsDeferred says that it has deferred items, which it cannot pass on since it is pinned.
	keepsDeferred bool

	// pinned says that lastEdit stays as an attempt had it that got no reply.
	pinned   bool
	lastEdit wire.Edit
	// keptIntent is that of the last attempt, if the leader has only asked for keys.
	keptIntent wire.IntentID
	// withoutIntents is a route on which a replica could not read an intent.
	withoutIntents *route
	// cutoff is that of retention. Only visitLeaders sets it.
	cutoff int64

	attempts int
	// payloadAt is where the items begin in the last attempt's message.
	payloadAt int
	// unknown holds the series whose keys the leader has asked for, and the last attempt that carried each.
	unknown  map[series.ID]int
	keyBytes int // of those
	// newSeries are those that their senders' quotas have allowed, and that are not known to be saved yet.
	newSeries []*charge

	// Only the worker changes spans. It holds the shard's lock to change which requests they name.
	spans []sentSpan
	// These belong to the shard's lock.
	answers [topology.Replicas]answer
	ledAt   time.Time // when one last named a leader
	// leaderlessAt is when one first said since then that it knows none.
	leaderlessAt time.Time
	// refusals say why replicas would not append the call, which their answers to probes do not.
	refusals [topology.Replicas]string
}

// replicas returns the shard's as the server now knows them. A call to a shard that is stalled outlasts any layout.
func (c *call) replicas() [topology.Replicas]*topology.Node {
	return c.server.cfg.Topology.Snapshot().Replicas(c.shard.number)
}

// deliver returns when every span is saved or over, and the shard has a leader or is no longer asked for.
func (c *call) deliver() {
	c.began = time.Now()
	ctx, cancel := context.WithCancel(c.server.ctx)
	defer cancel()
	alarm := time.AfterFunc(patience, func() { c.shedWhileStalled(ctx, cancel) })
	defer alarm.Stop()
	defer c.settleRest()
	watch := refusalWatch{call: c}
	defer watch.stop()

	backoff := timing.Backoff{Min: minPause, Max: maxPause}
	for {
		progress, err := c.attempt(ctx)
		if err != nil {
			c.fail(err)
			return
		}
		if !c.hasSpans() && progress {
			return
		}
		if progress {
			watch.stop()
		} else {
			watch.start(ctx)
			timing.Sleep(ctx, backoff.Next())
		}
	}
}

// hasSpans drops the spans of requests that are over, and reports whether any are left.
func (c *call) hasSpans() bool {
	c.shard.mu.Lock()
	defer c.shard.mu.Unlock()
	c.spans = slices.DeleteFunc(c.spans, func(s sentSpan) bool { return s.request.isOver() })
	return len(c.spans) > 0
}

func (c *call) fail(err error) {
	c.shard.mu.Lock()
	defer c.shard.mu.Unlock()
	for i := range c.spans {
		c.spans[i].request.fail(err)
	}
}

// attempt sends as many items as fit one batch, and acts on the reply. An error fails the call.
func (c *call) attempt(ctx context.Context) (progress bool, _ error) {
	if now := c.server.currentTable(); c.queue.isSplit(now) {
		return c.divide(now)
	}
	to, err := c.findRoute(ctx)
	if err != nil {
		return false, err
	}
	header := c.nextHeader(to)
	c.dropStale(ctx, to)
	size := header.HeaderBytes() + c.measure()
	memory, err := c.reserve(size)
	if err != nil {
		return false, ctx.Err()
	}
	defer memory.Release()
	room := newBuffer(size)
	message, sent := c.encode(header, room.Bytes)
	if len(sent) == 0 {
		return true, nil
	}
	var own wire.IntentID
	if len(header.Parts) > 0 {
		var maySend bool
		if own, maySend, progress = c.nameIntents(ctx, to, header, message, sent); !maySend {
			return progress, ctx.Err()
		}
	}

	defer c.shard.charges.endAttempt(c.shard.charges.beginAttempt())
	sentAt := time.Now()
	reply, err := c.sendCounted(ctx, to, message)
	took := time.Since(sentAt)
	if reply.Outcome != wire.Saved && took > callTimeout {
		c.noteLoad(took, len(message)-c.payloadAt) // it may have been too large, and no reply will say so
	}
	if item, reason, refused := wire.RefusedItem(err); refused {
		return c.failItem(message, sent, item, reason), nil
	}
	switch {
	case fault.ReasonOf(err) == fault.AttemptsNeeded && !header.NamesAttempts:
		c.shard.needsAttempts.Store(true)
		return true, nil
	case fault.ReasonOf(err) == fault.Split:
		c.server.cfg.Topology.LagsBehind(c.replicas()[to.replica])
		return false, ctx.Err()
	case wire.IsUnreadable(err) && len(header.Parts) > 0:
		c.goWithoutIntents(to)
		return true, nil
	case fault.Is(err, fault.BadRequest):
		return false, err
	case isTurnedAway(err):
		return false, ctx.Err()
	case err != nil:
		c.pinned = true
		return false, ctx.Err()
	}
	defer recycle(room)
	switch reply.Outcome {
	case wire.Saved:
		if c.pinned && reply.LastEdit.MayFollow(c.lastEdit) && slices.ContainsFunc(reply.Refusals, isConflict) {
			return false, c.overtaken() // the value in its way may have replaced that of its own first copy
		}
		if c.queue.kind == wire.Replace {
			// Any earlier attempt would have been an edit, so none was saved. After this one, none can be.
			c.pinned = false
		}
		c.settleSaved()
		c.noteRefusals(message, sent, reply)
		carried, deferred := c.takeBackDeferred(message, sent, reply.Refusals)
		if deferred == carried && header.Comparison != wire.InMemory && !slices.ContainsFunc(sent, c.leavesForArchive) {
			timing.Sleep(ctx, maxPause) // the leader cannot read them yet
		}
		if c.queue.isLate() {
			c.noteCompared(took, carried, deferred)
		} else {
			c.noteSent(c.lastReceipt(to.replica).Sub(sentAt), carried)
		}
		late, archived := c.conclude(sent)
		c.passOn(c.queue.late, late, deferred < carried)
		c.passOn(c.queue.archived, archived, deferred < carried)
		return true, nil
	case wire.KeysNeeded:
		changed, refused := c.includeKeys(message, sent, reply.Unknown)
		if len(refused) == 0 || reply.Term != to.term || !c.confirmTerm(ctx, to, header) {
			c.keptIntent = own
			return changed, nil
		}
		c.server.endAll(declarations{c.shard.number: own}) // the items are about to move
		for s, ids := range refused {
			s.refuseNew(ids)
		}
		return true, nil
	case wire.EditSince:
		if c.pinned && c.queue.kind != wire.Delete {
			return false, c.overtaken()
		}
		return reply.LastEdit != c.lastEdit, nil
	case wire.Withdrawn:
		c.dropWithdrawn(reply)
		return true, nil
	case wire.Lapsed:
		return c.dropLapsed(func(id wire.IntentID) bool { return slices.Contains(reply.Intents, id) }), nil
	case wire.NotLeader:
		return reply.Leader != wire.NoLeader && reply.Term > to.term, nil
	default:
		return false, nil
	}
}

// isTurnedAway reports whether an attempt has failed for now, and without an entry.
func isTurnedAway(err error) bool {
	return fault.Is(err, fault.MemoryBudget) || fault.Is(err, fault.ShardUnavailable) || transport.IsUnsent(err)
}

func isConflict(r batch.Refusal) bool { return r.Reason == batch.Conflict }

// overtaken is the error of a call whose outcome an edit has made unknowable.
func (c *call) overtaken() error {
	return fault.New(fault.Unavailable,
		"shard %d: a deletion, replacement or split has come since this server last heard from it, and going on could undo that; "+
			"the request may or may not be saved, so send it again", c.shard.number)
}

// nextHeader returns all of the next attempt but its payload.
func (c *call) nextHeader(to route) wire.WriteRequest {
	// A deletion may be repeated at will, since its intent guards what was written after it began.
	if !c.pinned || c.queue.kind == wire.Delete {
		c.lastEdit = to.lastEdit
	}
	header := wire.WriteRequest{Shard: c.shard.number, Kind: c.queue.kind, LastEdit: c.lastEdit, Relay: to.isRelayed(), Linger: c.linger}
	header.Modulus, header.Comparison = c.server.cfg.Topology.Snapshot().ModulusOf(c.queue.residue), c.comparison()
	if c.shard.needsAttempts.Load() {
		header.NamesAttempts, header.Attempts = true, c.clientAttempts()
	}
	if c.takesIntents(to) {
		header.Parts = make([]wire.Part, len(c.spans)) // nameIntents fills them in
	}
	return header
}

// reserve pays for the buffer of a batch, and for a reply that refuses all of it.
func (c *call) reserve(size int) (*flow.Reservation, error) {
	return c.server.cfg.Ledger.Reserve(flow.Calls, int64(3*size+workerBytes))
}
