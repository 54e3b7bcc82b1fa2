package write

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
)

// A proxy may deliver an edit after its client has given up, and has written to its range or edited that again. So the first
// request of an edit only gets a ticket, which stands for the edit's intent on each shard (see intent.go). The second takes
// effect only under those intents. A ticket works once, and only briefly.
//
// An edit that names no attempt cannot be withdrawn either. So its ticket also stands for each shard's last edit, and it takes
// effect only if no edit since then was of the same samples. A replica tells that up to some edit, each call names that one,
// and the leader refuses the call after any later. See journal/tickets-for-late-requests.md.
const (
	ticketLifetime = 8 * time.Second
	// slowestUpload is in bytes a second. A proxy that buffers a body hides how long that took.
	slowestUpload = 64 << 10
	// A named attempt may be one of many that share a slow link, as those of an import do. It can be withdrawn, and its
	// intents guard it for any time. So its ticket allows for slowestShare, up to maxNamedLifetime.
	slowestShare, maxNamedLifetime = 1 << 10, 15 * time.Minute
	// oneCallBytes is a body that nearly always fits one call.
	oneCallBytes = 1 << 10
)

var (
	errNoTicket    = errors.New("a deletion or replacement needs a ticket, so that a late copy of it cannot undo a correction")
	errSpentTicket = errors.New("the ticket has expired, has been used, or is not for this request")
	errEditedSince = errors.New("the same samples may have been deleted or replaced since the ticket was issued")
)

// A TicketError says that an edit has changed nothing, and has a ticket for its next request.
type TicketError struct {
	Cause    error
	Ticket   string
	Lifetime time.Duration
}

func (e *TicketError) Error() string { return e.Cause.Error() }

// An Edit is a deletion or replacement that needs a ticket.
type Edit struct {
	Scope      wire.Scope
	IsDeletion bool
	// Hash tells it from any other.
	Hash [sha256.Size]byte
	// A replacement has a body of BodyBytes, which took Upload to arrive.
	BodyBytes int
	Upload    time.Duration
	// Run carries it out.
	Run func(context.Context) error
}

// lifetime returns that of its ticket, which includes the time to send it again.
func (e Edit) lifetime(isNamed bool) time.Duration {
	upload := max(e.Upload.Truncate(time.Second), time.Duration(e.BodyBytes/slowestUpload)*time.Second)
	if isNamed {
		upload = max(upload, min(time.Duration(e.BodyBytes/slowestShare)*time.Second, maxNamedLifetime))
	}
	return ticketLifetime + upload
}

// WithTicket runs an edit if ticket is valid for it. Otherwise it returns a *TicketError, unless the edit is refused whole anyway.
func (c *Coordinator) WithTicket(ctx context.Context, ticket string, e Edit) error {
	isNamed := AttemptOf(ctx) != withdrawal.Attempt{}
	if len(e.Scope.Selectors)+len(e.Scope.Keys) == 0 { // it can change nothing
		if err := e.Run(ctx); err != nil || isNamed {
			return err
		}
		e.Run = func(context.Context) error { return nil }
	}
	cause := errNoTicket
	if ticket != "" {
		var err error
		if cause, err = c.runWithTicket(ctx, wire.Ticket{Name: ticket, Request: e.Hash}, e, isNamed); cause == nil {
			return err
		}
	}
	var grant wire.Grant
	t := c.currentTable()
	if !isNamed {
		lastEdits, cutoff, err := t.lastEdits(ctx, e)
		if err != nil {
			return err
		}
		if grant.LastEdits = lastEdits; len(lastEdits) > 0 && e.Scope.End < cutoff {
			return e.Run(context.WithValue(ctx, permitKey{}, &permit{expiredAt: cutoff}))
		}
	}
	var err error
	lifetime := e.lifetime(isNamed)
	if grant.Intents, err = c.declareAll(ctx, t, e, lifetime); err != nil {
		return err
	}
	next := wire.Ticket{Name: rand.Text() + "." + c.cfg.Name, Request: e.Hash}
	c.tickets.issue(next, lifetime, grant)
	return &TicketError{cause, next.Name, lifetime}
}

// runWithTicket spends a ticket on an edit. It returns either why that needs a new one, or else the edit's outcome.
func (c *Coordinator) runWithTicket(ctx context.Context, ticket wire.Ticket, e Edit, isNamed bool) (refusal, outcome error) {
	asked := time.Now()
	grant := c.redeem(ctx, ticket)
	defer c.endAll(grant.Intents)
	ctx = context.WithValue(ctx, declarationsKey{}, grant.Intents)
	switch {
	case grant.Left == 0:
		return errSpentTicket, nil
	case isNamed:
		return nil, e.Run(ctx)
	}
	p := c.newPermit(grant, asked, e.Scope)
	if err := c.runPermitted(ctx, p, e); err != nil {
		return p.refusalOfAll(), err
	}
	return nil, nil
}

func (c *Coordinator) runPermitted(ctx context.Context, p *permit, e Edit) error {
	if p.follows == nil {
		return p.refuse(errSpentTicket)
	}
	run := func() error {
		if err := p.checkAll(ctx); err != nil {
			return err
		}
		return e.Run(context.WithValue(ctx, permitKey{}, p))
	}
	if len(p.scopes) <= 1 && e.BodyBytes <= oneCallBytes {
		return run()
	}
	scope, err := p.scopeToLease(ctx, e.Scope)
	if err != nil {
		return err
	}
	if hasRun, err := c.underLease(ctx, scope, p.expires, run); hasRun {
		return err
	}
	return p.refuse(errSpentTicket)
}

// lastEdits asks the leaders of an edit's shards. If their retention refuses all of it, it also returns the earliest cutoff.
func (t *table) lastEdits(ctx context.Context, e Edit) (_ map[int]wire.Edit, cutoff int64, _ error) {
	var mu sync.Mutex
	lastEdits, cutoff := map[int]wire.Edit{}, series.MaxTime
	err := t.visitLeaders(ctx, scopesByShard(t.topology, e.Scope), func(c *call, to route) {
		confirmed := series.MinTime
		if e.BodyBytes > 0 && e.Scope.End < c.cutoff {
			confirmed = c.confirmCutoff(ctx, to)
		}
		mu.Lock()
		defer mu.Unlock()
		lastEdits[c.shard.number], cutoff = c.lastEdit, min(cutoff, confirmed)
	})
	return lastEdits, cutoff, err
}

// confirmCutoff returns series.MinTime unless the replica proves that it leads. The edit then gets a ticket, and the log decides.
func (c *call) confirmCutoff(ctx context.Context, to route) int64 {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	cutoff, err := wire.CallJSON[int64](ctx, c.server.cfg.Network, c.replicas()[to.replica], wire.ConfirmCutoff, c.shard.number)
	if err != nil {
		return series.MinTime
	}
	return cutoff
}

// visitLeaders visits some shards at once, each with a call that has its leader's last edit.
func (t *table) visitLeaders(ctx context.Context, scopes map[int]wire.Scope, visit func(*call, route)) error {
	return t.callEach(ctx, scopes, func(c *call) error {
		to, reply, err := c.askLeader(ctx, wire.Locate, nil)
		if err == nil {
			c.lastEdit, c.cutoff = reply.LastEdit, cmp.Or(reply.Cutoff, series.MinTime)
			visit(c, to)
		}
		return err
	})
}

// newCall returns one without spans, for questions to a shard's leader.
func (t *table) newCall(shard int) *call {
	q := t.queue(wire.Delete, shard)
	return &call{server: q.server, shard: q.shard, queue: q, began: time.Now()}
}

// callEach runs ask for some shards at once. Its error lists those for which that has failed.
func (t *table) callEach(ctx context.Context, scopes map[int]wire.Scope, ask func(*call) error) error {
	shards := slices.Sorted(maps.Keys(scopes))
	failures := make([]error, len(shards))
	var visits sync.WaitGroup
	for i, shard := range shards {
		visits.Go(func() { failures[i] = ask(t.newCall(shard)) })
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

// askLeader sends a Locate or a Declare, until a leader answers or a replica cannot read it. It waits for a leader as long as
// a write would, but appends nothing, so it works on a full disk.
func (c *call) askLeader(ctx context.Context, kind wire.Kind, payload []byte) (route, wire.WriteReply, error) {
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
			return to, wire.WriteReply{}, context.Cause(ctx)
		}
		reply, err := c.send(ctx, to, c.message(to, kind, payload))
		if err == nil && reply.Outcome != wire.NotLeader || fault.Is(err, fault.BadRequest) {
			return to, reply, err
		}
	}
}

// message encodes a request that appends nothing.
func (c *call) message(to route, kind wire.Kind, payload []byte) []byte {
	return wire.WriteRequest{Shard: c.shard.number, Kind: kind, Relay: to.isRelayed(), Payload: payload}.Append(nil)
}
