package write

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
)

// An edit changes only samples that were saved before it began. It begins on a shard when it declares its intent to the
// leader, which from then on guards all new writes against it (see package intent). So the intent must be declared while
// the client still waits:
//
//   - An edit with a ticket declares it before the ticket is issued. The client shows that it has waited by sending the
//     ticket. If such an intent lapses, the edit fails, since the client may have given up by then.
//   - Any other edit runs until it is answered or withdrawn. Each attempt of a call declares an intent of its own, and then
//     checks that its requests are still unanswered. If that intent lapses, the next attempt declares another.
//     A request with a [ClientCheck] also asks its client, and so needs no withdrawal to be safe.
//
// A leader of release cb4f9845 knows no intents, and gets edits without them.

// maxSpanBytes keeps a declaration within one call. An intent with more series than that, about 40,000, stands for all.
const maxSpanBytes = 640 << 10

var errLapsed = fault.New(fault.Unavailable,
	"samples in the request's range have been written since it began, or a shard has changed its leader; send it again")

// declarations has the intents of an edit with a ticket, by shard. The ID is 0 where the leader knows no intents.
type declarations = map[int]wire.IntentID

type declarationsKey struct{}

func declarationsOf(ctx context.Context) declarations {
	declared, _ := ctx.Value(declarationsKey{}).(declarations)
	return declared
}

// declareAll declares an edit to the leaders of its shards, for the lifetime of its ticket.
func (c *Coordinator) declareAll(ctx context.Context, t *table, e Edit, lifetime time.Duration) (declarations, error) {
	var mu sync.Mutex
	scopes, declared := scopesByShard(t.topology, e.Scope), declarations{}
	err := t.callEach(ctx, scopes, func(call *call) error {
		intent := intentOf(scopes[call.shard.number], c.hasher)
		intent.Lifetime, intent.IsDeletion = lifetime+callTimeout, e.IsDeletion
		_, reply, err := call.askLeader(ctx, wire.Declare, encodeIntent(intent))
		if err != nil && !wire.IsUnreadable(err) {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if declared[call.shard.number] = 0; reply.Outcome == wire.Declared {
			declared[call.shard.number] = reply.Intents[0]
		}
		return nil
	})
	if err != nil {
		c.endAll(declared)
		return nil, err
	}
	return declared, nil
}

// endAll ends intents in the background, so that they defer no more writes.
func (c *Coordinator) endAll(declared declarations) {
	t := c.currentTable()
	for shard, id := range declared {
		if id != 0 && shard < len(t.shards) {
			c.workers.Go(func() { t.newCall(shard).end(id) })
		}
	}
}

// end makes one try, since an intent also ends by itself.
func (c *call) end(id wire.IntentID) {
	ctx, cancel := context.WithTimeout(c.server.ctx, patience)
	defer cancel()
	if to, err := c.findRoute(ctx); err == nil {
		_, _ = c.ask(ctx, to.replica, c.message(to, wire.Declare, encodeIntent(wire.Intent{ID: id})))
	}
}

// hasLapsed reports whether the shard's leader says that an intent is no longer open. It renews one that is.
func (c *call) hasLapsed(ctx context.Context, id wire.IntentID, lifetime time.Duration) bool {
	_, reply, err := c.askLeader(ctx, wire.Declare, encodeIntent(wire.Intent{ID: id, Lifetime: lifetime}))
	return reply.Outcome == wire.Lapsed || wire.IsUnreadable(err)
}

// intentOf returns the intent of one shard's part of a scope.
func intentOf(scope wire.Scope, hasher series.Hasher) wire.Intent {
	intent := wire.Intent{Selectors: scope.Selectors, Start: scope.Start, End: scope.End}
	for i, key := range scope.Keys {
		start, end := scope.TimesOf(i)
		intent.Series = intent.Series.Append(wire.SpanOf(hasher.ID(key), start, end))
	}
	return intent
}

// intentOfPayload returns the intent of one call.
func intentOfPayload(kind wire.Kind, payload []byte) wire.Intent {
	intent := wire.Intent{Lifetime: callTimeout, IsForOneCall: true, Start: series.MaxTime, End: series.MinTime}
	if kind == wire.Delete {
		var d wire.Deletion
		_ = json.Unmarshal(payload, &d) // Delete has made it
		intent.IsDeletion, intent.Selectors, intent.Start, intent.End = true, d.Selectors, d.Start, d.End
		return intent
	}
	var decoder batch.Decoder
	for len(payload) > 0 {
		size, start, end, err := decoder.Span(payload)
		if err != nil { // the leader will refuse the call
			break
		}
		intent.Series = intent.Series.Append(wire.SpanOf(series.ReadID(payload), start, end))
		intent.Start, intent.End, payload = min(intent.Start, start), max(intent.End, end), payload[size:]
	}
	return intent
}

func encodeIntent(intent wire.Intent) []byte {
	if len(intent.Series) > maxSpanBytes {
		intent.Series = nil
	}
	payload, _ := json.Marshal(intent) // it holds only numbers and text
	return payload
}

// nameIntents fills in the parts of an encoded attempt, and returns the call's own intent if it needs one.
// If the attempt may not be sent, it reports whether the next will differ.
func (c *call) nameIntents(
	ctx context.Context, to route, header wire.WriteRequest, message []byte, sent []sentSpan,
) (own wire.IntentID, maySend, progress bool) {
	own = c.takeKeptIntent(sent)
	var carried []*request
	at := c.payloadAt
	for i, s := range sent {
		part := &header.Parts[i]
		if part.End = s.end - uint32(c.payloadAt); int(s.end) == at {
			continue
		}
		at, carried = int(s.end), append(carried, s.request)
		id, isDeclared := s.request.declared[c.shard.number]
		if s.request.declared != nil && !isDeclared { // the shard has been split off since
			s.request.lapse()
			return 0, false, true
		}
		if id == 0 && own == 0 {
			if own, progress = c.declare(ctx, to, message[c.payloadAt:], sent); own == 0 {
				return 0, false, progress
			}
		}
		part.Intent = cmp.Or(id, own)
	}
	for i := len(sent); i < len(header.Parts); i++ {
		header.Parts[i].End = uint32(at - c.payloadAt)
	}
	checkClients(ctx, carried)
	if slices.ContainsFunc(carried, (*request).isOver) { // its client may have had the answer before the intent was open
		c.server.endAll(declarations{c.shard.number: own})
		return 0, false, true
	}
	header.Append(message[:0])
	return own, true, true
}

// takeKeptIntent returns the last attempt's intent, if that was kept and covers all of this one. It saves a round trip.
func (c *call) takeKeptIntent(sent []sentSpan) (kept wire.IntentID) {
	kept, c.keptIntent = c.keptIntent, 0
	if slices.ContainsFunc(sent, func(s sentSpan) bool { return s.sentTo > s.declaredTo }) {
		c.server.endAll(declarations{c.shard.number: kept})
		return 0
	}
	return kept
}

// declare opens the intent of one attempt. It returns 0 if that fails, and whether the next attempt will differ.
func (c *call) declare(ctx context.Context, to route, payload []byte, sent []sentSpan) (_ wire.IntentID, progress bool) {
	reply, err := c.send(ctx, to, c.message(to, wire.Declare, encodeIntent(intentOfPayload(c.queue.kind, payload))))
	if wire.IsUnreadable(err) {
		c.goWithoutIntents(to)
		return 0, true
	}
	if err != nil || reply.Outcome != wire.Declared {
		return 0, err == nil && reply.Leader != wire.NoLeader && reply.Term > to.term
	}
	for i := range c.spans {
		if c.spans[i].declaredTo = 0; i < len(sent) {
			c.spans[i].declaredTo = sent[i].sentTo
		}
	}
	return reply.Intents[0], true
}

// goWithoutIntents notes that a route passes a replica that knows no intents. Those that a ticket has declared cannot be shown there.
func (c *call) goWithoutIntents(to route) {
	c.withoutIntents = &to
	c.dropLapsed(func(wire.IntentID) bool { return true })
}

// takesIntents reports whether the call is an edit, and its route is not known to pass a replica that knows no intents.
func (c *call) takesIntents(to route) bool {
	old := c.withoutIntents
	return c.queue.kind.IsEdit() && (old == nil || !old.sameWay(to) || old.term != to.term)
}

// dropLapsed fails the requests whose tickets' intents have lapsed, and reports whether there were any. The others go on.
func (c *call) dropLapsed(hasLapsed func(wire.IntentID) bool) (changed bool) {
	for i := range c.spans {
		if r := c.spans[i].request; r.declared[c.shard.number] != 0 && hasLapsed(r.declared[c.shard.number]) {
			r.lapse()
			changed = true
		}
	}
	return changed
}

func (r *request) lapse() {
	if r.permit != nil {
		r.fail(r.permit.refuse(errLapsed))
	} else {
		r.fail(errLapsed)
	}
}
