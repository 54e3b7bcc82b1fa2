package write

import (
	"cmp"
	"context"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// maxQuestions is how many replicas are sent an edit's scope at once.
const maxQuestions = 16

type permitKey struct{}

// A permit is the redeemed ticket of an edit that names no attempt.
type permit struct {
	table     *table
	scopes    map[int]wire.Scope
	questions chan struct{} // has an element for each that is under way
	// expires is when the edit must have begun.
	expires time.Time
	// expiredAt, if set, is a retention cutoff after all of a replacement's samples. The server then refuses them itself.
	expiredAt int64

	mu sync.Mutex
	// follows has each shard's last edit that the permitted one may follow.
	follows map[int]wire.Edit
	refused error
	// calls counts those that may have been saved.
	calls int
}

// newPermit takes a grant that was asked for at the given time.
func (c *Coordinator) newPermit(grant wire.Grant, asked time.Time, scope wire.Scope) *permit {
	t := c.currentTable()
	return &permit{
		table: t, scopes: scopesByShard(t.topology, scope), questions: make(chan struct{}, maxQuestions),
		expires: asked.Add(grant.Left), follows: grant.LastEdits,
	}
}

func permitOf(ctx context.Context) *permit {
	p, _ := ctx.Value(permitKey{}).(*permit)
	return p
}

// refuse notes why the edit needs a new ticket. It returns the error for the case that a part of it has been saved.
func (p *permit) refuse(cause error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refused = cause
	return fault.New(fault.Unavailable, "a part of the request may be saved, but %v", cause)
}

func (p *permit) refusal() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.refused
}

// refusalOfAll is refusal, if nothing can have been saved.
func (p *permit) refusalOfAll() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.calls > 0 {
		return nil
	}
	return p.refused
}

// beginCall counts a call, unless the edit is refused. The client may then have been told that nothing was changed.
func (p *permit) beginCall() (refusal error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.refused == nil && p.calls == 0 && time.Now().After(p.expires) {
		p.refused = errSpentTicket
	}
	if p.refused == nil {
		p.calls++
	}
	return p.refused
}

// dropCall is for one that is known not to be saved.
func (p *permit) dropCall() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.calls--
}

// checkAll comes before the first call, so that an edit which is late for one shard changes none.
func (p *permit) checkAll(ctx context.Context) error {
	err := p.table.visitLeaders(ctx, p.scopes, func(c *call, to route) {
		id := declarationsOf(ctx)[c.shard.number]
		if p.check(ctx, c, to) == nil && id != 0 && c.hasLapsed(ctx, id, time.Until(p.expires)+callTimeout) {
			_ = p.refuse(errLapsed) // both note their refusal
		}
	})
	return cmp.Or(err, p.refusal())
}

// check fails unless the edit may follow c.lastEdit. Replicas that cannot tell permit nothing.
func (p *permit) check(ctx context.Context, c *call, to route) error {
	shard := c.shard.number
	follows, isDated := p.dateOf(shard) // a shard that has been split off since has no date
	question := wire.EditedRequest{Shard: shard, After: follows, Through: c.lastEdit}
	if scope, isInScope := p.scopes[shard]; !isDated || !isInScope || follows != c.lastEdit && !p.isClear(ctx, c, to, question, scope) {
		return p.refuse(errEditedSince)
	}
	p.advance(shard, c.lastEdit)
	return nil
}

// isClear reports whether a replica knows that none of a question's edits was in scope.
func (p *permit) isClear(ctx context.Context, c *call, to route, question wire.EditedRequest, scope wire.Scope) bool {
	for _, question.Scope = range questionsAbout(scope) {
		if p.mayBeEdited(ctx, c, to, question) {
			return false
		}
	}
	return true
}

func (p *permit) dateOf(shard int) (_ wire.Edit, isDated bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit, isDated := p.follows[shard]
	return edit, isDated
}

func (p *permit) mayBeEdited(ctx context.Context, c *call, to route, question wire.EditedRequest) bool {
	p.questions <- struct{}{}
	defer func() { <-p.questions }()
	if p.refusal() != nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for i := range topology.Replicas { // in an upgrade, the leader may be the last that cannot tell
		replica := c.replicas()[(to.replica+i)%topology.Replicas]
		if mayBe, err := wire.CallJSON[bool](ctx, c.server.cfg.Network, replica, wire.EditedSince, question); err == nil {
			return mayBe
		}
	}
	return true
}

func (p *permit) advance(shard int, edit wire.Edit) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.follows[shard] = edit
}

// sendCounted is send, and tells the request's permit of the outcome. A request that has one shares no call.
func (c *call) sendCounted(ctx context.Context, to route, message []byte) (wire.WriteReply, error) {
	p := c.spans[0].request.permit
	if p == nil {
		return c.send(ctx, to, message)
	}
	if refusal := p.beginCall(); refusal != nil {
		c.fail(p.refuse(refusal))
		return wire.WriteReply{Outcome: wire.Busy}, nil
	}
	reply, err := c.send(ctx, to, message)
	switch reason := fault.ReasonOf(err); {
	case err != nil && !isTurnedAway(err) && reason != fault.Split && reason != fault.AttemptsNeeded && !wire.IsUnreadable(err): // it may be saved
	case reply.Outcome == wire.Saved: // the edit's later calls may follow its own entry
		p.advance(c.shard.number, wire.Edit{History: c.lastEdit.History, Index: reply.Position.Index})
	default:
		p.dropCall()
	}
	return reply, err
}
