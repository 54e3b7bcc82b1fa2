package write

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
)

// An edit that names no attempt cannot be withdrawn, and a proxy may deliver it after its client has given up and made
// a correction. So its first request only gets a ticket, which stands for each shard's last edit. The second takes effect
// only if no edit since then was of the same samples. A replica tells that up to some edit, each call names that one,
// and the leader refuses the call after any later. See journal/tickets-for-late-requests.md.
//
// A correction may also be a plain write, which no shard remembers. So a ticket works once, and only briefly.
const (
	ticketLifetime = 8 * time.Second
	// A ticket lasts a second longer for each slowestUpload bytes of its request, which must be sent again.
	slowestUpload = 128 << 10
)

var (
	errNoTicket    = errors.New("a deletion or replacement needs a ticket, so that a late copy of it cannot undo a correction")
	errSpentTicket = errors.New("the ticket has expired, has been used, or is unknown")
	errEditedSince = errors.New("the same samples may have been deleted or replaced since the ticket was issued")
)

// A TicketError says that an edit has changed nothing, and has a ticket for its next request.
type TicketError struct {
	Cause    error
	Ticket   string
	Lifetime time.Duration
}

func (e *TicketError) Error() string { return e.Cause.Error() }

// WithTicket runs edit, which deletes or replaces within scope, if ticket is valid for that. Otherwise it returns a *TicketError.
func (c *Coordinator) WithTicket(ctx context.Context, ticket string, scope wire.Scope, bodyBytes int, edit func(context.Context) error) error {
	if len(scope.Selectors)+len(scope.Keys) == 0 { // it can change nothing
		return edit(ctx)
	}
	cause := errNoTicket
	if ticket != "" {
		p := c.newPermit(scope, c.redeem(ctx, ticket))
		err := p.checkAll(ctx)
		if err == nil {
			err = edit(context.WithValue(ctx, permitKey{}, p))
		}
		if cause = p.refusal(); err == nil || cause == nil || p.calls.Load() > 0 {
			return err
		}
	}
	t := c.currentTable()
	lastEdits, err := t.lastEdits(ctx, scopesByShard(t.topology, scope))
	if err != nil {
		return err
	}
	lifetime := ticketLifetime + time.Duration(bodyBytes/slowestUpload)*time.Second
	return &TicketError{cause, c.tickets.issue(c.cfg.Name, lifetime, lastEdits), lifetime}
}

// lastEdits asks the leaders of some shards.
func (t *table) lastEdits(ctx context.Context, shards map[int]wire.Scope) (map[int]wire.Edit, error) {
	var mu sync.Mutex
	lastEdits := make(map[int]wire.Edit, len(shards))
	return lastEdits, t.visitLeaders(ctx, shards, func(c *call, _ route) {
		mu.Lock()
		defer mu.Unlock()
		lastEdits[c.shard.number] = c.lastEdit
	})
}

// visitLeaders visits some shards at once, each with a call that has its leader's last edit.
func (t *table) visitLeaders(ctx context.Context, scopes map[int]wire.Scope, visit func(*call, route)) error {
	shards := slices.Sorted(maps.Keys(scopes))
	failures := make([]error, len(shards))
	var visits sync.WaitGroup
	for i, shard := range shards {
		visits.Go(func() {
			q := t.queue(wire.Delete, shard)
			c := &call{server: q.server, shard: q.shard, queue: q, began: time.Now()}
			to, err := c.learnLastEdit(ctx)
			if failures[i] = err; err == nil {
				visit(c, to)
			}
		})
	}
	visits.Wait()
	var missed []int
	var cause error
	for i, err := range failures {
		if err != nil {
			missed, cause = append(missed, shards[i]), err
		}
	}
	if cause == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return missing(fault.ShardUnavailable, "nothing was changed, since shards %v cannot be reached: %v", missed, cause)
}

// learnLastEdit sets c.lastEdit. It waits for a leader as long as a write would, but appends nothing, so it works on a full disk.
func (c *call) learnLastEdit(ctx context.Context) (route, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	alarm := time.AfterFunc(patience, func() {
		for ok := true; ok; ok = timing.Sleep(ctx, shedEvery) {
			if _, stall := c.check(); stall != nil {
				cancel(stall)
			}
		}
	})
	defer alarm.Stop()
	for backoff := (timing.Backoff{Min: minPause, Max: maxPause}); ; timing.Sleep(ctx, backoff.Next()) {
		to, err := c.findRoute(ctx)
		if err != nil {
			return to, context.Cause(ctx)
		}
		reply, err := c.send(ctx, to, wire.WriteRequest{Shard: c.shard.number, Kind: wire.Locate, Relay: to.isRelayed()}.Append(nil))
		if err == nil && reply.Outcome == wire.Leading {
			c.lastEdit = reply.LastEdit
			return to, nil
		}
	}
}
