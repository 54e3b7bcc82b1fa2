package results

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query"
)

// A Source is the result of one client's query.
type Source interface {
	// Records yields the result, as backend.Records does. After that the client's plan has all the notes.
	Records() iter.Seq2[stream.Record, error]
	// ID identifies the result, if all its steps are remembered.
	ID() (_ ID, isRemembered bool)
	// Context ends when the query is cancelled.
	Context() context.Context
	// Sending says that the client's link may hold up the reading from now on. It may be called again.
	Sending()
	Close()
}

// A Batcher computes identical queries that wait together only once. It is safe for concurrent use.
//
// A computation that has begun may have missed a write that was saved since. So a query never joins one. It waits for
// that one to end, together with all identical queries that come meanwhile, and one computation then serves the batch:
//
//	asked      A    B   C  D       E
//	computed   [ for A ...... ][ for B, C and D ][ for E ...... ]
//
// However many viewers there are, each waits for two computations at most, and the cluster runs one at a time. But a viewer
// spends only a small part of its time on another's computation. After that its batch begins, beside the one that is late.
//
// A query that is alone streams its result as usual, and holds the next batch up only until it begins to send. So nobody
// waits for a slow client. A batch's result is held in memory. If it outgrows its share, each query runs by itself.
type Batcher struct {
	cache  *Cache
	shared prometheus.Counter

	mu sync.Mutex
	// turns has the latest computation of each query that is being computed.
	turns map[queryID]*turn
}

// A query waits for its turn for one part in patienceShare of its timeout, and for maxPatience at most.
const patienceShare, maxPatience = 10, 10 * time.Second

// A turn is one computation's hold on its query.
type turn struct {
	id   queryID
	next *batch // that waits for it, or nil; under Batcher.mu
}

// A queryID is the same for the queries that must get the same answer.
type queryID [sha256.Size]byte

// A batch is some queries that wait together. Its fields are under Batcher.mu, and do not change once it is ready.
type batch struct {
	members  int
	timing   timing
	earliest int64 // of the members' times
	// latest is the last member's question, and values its context. The batch is computed in that one's name.
	latest question
	values context.Context
	cancel context.CancelFunc // set once it is being computed
	ready  chan struct{}

	// own is set if the turn has come to a single member, which computes by itself.
	own     *turn
	outcome *outcome
}

// An outcome is a batch's whole result, or its failure.
type outcome struct {
	records            []stream.Record
	err                error
	plan               *promql.Plan
	promQL             string
	compiledNotes      int  // that the plan had before it ran
	isRange            bool // of which each member wants one step
	overrides          stream.OverrideSet
	id                 ID
	isRemembered       bool
	memory, planMemory *flow.Reservation
}

func (o *outcome) release() {
	o.memory.Release()
	o.planMemory.Release()
}

var errTooLarge = errors.New("the result is too large to share")

// NewBatcher returns a batcher that computes through a cache.
func NewBatcher(cache *Cache, metrics prometheus.Registerer) *Batcher {
	return &Batcher{
		cache: cache, turns: make(map[queryID]*turn),
		shared: promauto.With(metrics).NewCounter(prometheus.CounterOpts{
			Name: "sluice_shared_queries_total", Help: "PromQL queries that were answered by one computation together with others.",
		}),
	}
}

// Open is Cache.Open. If isNow, req is an instant query whose client has left the time to the server.
// It may then be answered as of a later time, which lies before the answer.
func (b *Batcher) Open(ctx context.Context, req stream.Query, who query.Client, compile Compiler, isNow bool) (Source, error) {
	q := question{req, who, compile}
	timing := q.timing(isNow)
	present, joined := b.join(ctx, idOf(ctx, req, who, timing), q, timing)
	if joined == nil {
		return b.computeAlone(ctx, present, q)
	}
	if err := b.await(ctx, present, joined); err != nil {
		return nil, err
	}
	if joined.own != nil {
		return b.computeAlone(ctx, joined.own, q)
	}
	o := joined.outcome
	isUseless := errors.Is(o.err, errTooLarge) || o.isRange && o.mayBeOfOtherSteps()
	if o.err != nil && !isUseless {
		b.leave(joined)
		return nil, o.err
	}
	var memory *flow.Reservation
	if !isUseless {
		memory, _ = b.cache.ledger.Reserve(flow.Large, codecBytes+who.Overhead)
	}
	if memory == nil { // admission may find other memory
		b.leave(joined)
		return b.cache.Open(ctx, req, who, compile)
	}
	result := &sharedResult{outcome: o, ctx: ctx, who: who, leave: sync.OnceFunc(func() {
		flow.KeepBuffers(ctx, memory.Split(who.Overhead))
		memory.Release()
		b.leave(joined)
	})}
	if result.wanted = (steps{series.MinTime, series.MaxTime}); o.isRange {
		result.wanted = steps{req.Start, req.End}
	}
	b.shared.Inc()
	return result, nil
}

// idOf covers every field of req, so that a new one cannot be forgotten. Each token keeps to its own limits.
func idOf(ctx context.Context, req stream.Query, who query.Client, t timing) (id queryID) {
	if req.Selectors = nil; t != sameTime { // the expression has them
		req.Start, req.End = 0, 0
	}
	hash := sha256.New()
	_, _ = fmt.Fprintf(hash, "%#v %d %q %q", req, t, token.NameOf(ctx), who.Scope.String()) // a hash cannot fail
	return queryID(hash.Sum(id[:0]))
}

// join returns the query's present turn, and the batch that waits for it. Without a batch, the turn is the caller's.
func (b *Batcher) join(ctx context.Context, id queryID, q question, t timing) (*turn, *batch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	present := b.turns[id]
	if present == nil {
		return b.beginTurn(id), nil
	}
	if present.next == nil {
		present.next = &batch{timing: t, earliest: q.req.Start, ready: make(chan struct{})}
	}
	next := present.next
	if next.members++; next.values == nil || q.req.Start >= next.latest.req.Start {
		next.latest, next.values = q, ctx
	}
	next.earliest = min(next.earliest, q.req.Start)
	return present, next
}

// beginTurn needs b.mu.
func (b *Batcher) beginTurn(id queryID) *turn {
	b.turns[id] = &turn{id: id}
	return b.turns[id]
}

// await waits until a member's batch is ready. If it fails, the member has left.
func (b *Batcher) await(ctx context.Context, ahead *turn, joined *batch) error {
	patience := maxPatience
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/patienceShare)
	}
	defer time.AfterFunc(patience, func() { b.pass(ahead) }).Stop()
	select {
	case <-joined.ready:
		return nil
	case <-ctx.Done():
		if own := b.leave(joined); own != nil {
			b.pass(own)
		}
		return context.Cause(ctx)
	}
}

// leave takes a member out of a batch. It returns the turn that this member had been given, if any.
func (b *Batcher) leave(left *batch) *turn {
	b.mu.Lock()
	defer b.mu.Unlock()
	if left.members--; left.members == 0 && left.cancel != nil {
		left.cancel()
		if left.outcome != nil {
			left.outcome.release()
		}
	}
	return left.own
}

// pass ends a turn, and begins the next. It does nothing if the turn has ended before.
func (b *Batcher) pass(ended *turn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch next := ended.next; {
	case b.turns[ended.id] != ended:
	case next == nil || next.members == 0:
		delete(b.turns, ended.id)
	case next.members == 1:
		next.own = b.beginTurn(ended.id)
		close(next.ready)
	default:
		// The batch has a ticket of its own, since a member's may bar it from Large memory.
		ctx := flow.WithPlace(context.WithoutCancel(next.values), b.cache.ledger.TicketOf(next.values).Place())
		ctx, next.cancel = context.WithCancel(ctx)
		go b.computeTogether(ctx, b.beginTurn(ended.id), next)
	}
}

func (b *Batcher) computeAlone(ctx context.Context, own *turn, q question) (Source, error) {
	var result *Result
	err := fault.Contain(func() (err error) {
		result, err = b.cache.open(ctx, q)
		return err
	})
	if err != nil {
		b.pass(own)
		return nil, err
	}
	result.onSending = func() { b.pass(own) }
	return result, nil
}

// computeTogether runs until the result is whole, or the last member has left.
func (b *Batcher) computeTogether(ctx context.Context, own *turn, together *batch) {
	defer b.pass(own)
	o := &outcome{memory: b.cache.ledger.Empty(flow.Large)}
	q := together.latest
	q.who.Overhead = 0 // the members reserve their own, once there is something to send
	// Each member has reserved as much for its own plan, so this cannot pass the limit by more than half.
	o.planMemory = b.cache.ledger.Charge(flow.Plans, params.PlanBytes(q.req.PromQL))
	if together.timing == nearSecond {
		q.req = covering(q.req, together.earliest)
		o.isRange = q.req.Step > 0
	}
	o.err = fault.Contain(func() error { return o.compute(ctx, b.cache, q) })
	if o.err != nil {
		o.records = nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if together.outcome = o; together.members == 0 {
		o.release()
	}
	close(together.ready)
}

func (o *outcome) compute(ctx context.Context, cache *Cache, q question) (err error) {
	// The member's own compiler ends with its request, and its plan is for one run.
	q.compile = func(req *stream.Query) (*promql.Plan, error) { return promql.Compile(*req, q.who.Scope) }
	if o.plan, err = q.compile(&q.req); err != nil {
		return err
	}
	q.who.Plan, q.who.Overrides = o.plan, &o.overrides
	o.promQL, o.compiledNotes = q.req.PromQL, len(o.plan.Notes())
	result, err := cache.open(ctx, q)
	if err != nil {
		return err
	}
	defer result.Close()
	o.id, o.isRemembered = result.ID()
	for record, err := range result.Records() {
		if err != nil {
			return err
		}
		if record.Kind() == stream.Progress {
			continue
		}
		if size := o.memory.Bytes() + heldBytes(record); size > cache.ledger.Size()/resultShare || o.memory.Resize(size) != nil {
			return errTooLarge
		}
		o.records = append(o.records, bytes.Clone(record))
	}
	return nil
}

// A sharedResult is one member's Source of an outcome.
type sharedResult struct {
	*outcome
	ctx    context.Context
	who    query.Client
	wanted steps
	leave  func()
}

func (r *sharedResult) ID() (ID, bool) {
	return r.id, r.isRemembered && !r.isRange && len(r.overrides.All().Shards) == 0
}
func (r *sharedResult) Context() context.Context { return r.ctx }
func (r *sharedResult) Sending()                 {}
func (r *sharedResult) Close()                   { r.leave() }

func (r *sharedResult) Records() iter.Seq2[stream.Record, error] {
	return func(yield func(stream.Record, error) bool) {
		if r.isRange { // whose only notes are from its compiler, and may concern ranges
			r.who.Plan.NoteSparse(r.plan.SparseInterval())
		} else {
			r.who.Plan.TakeNotesOf(r.plan, r.promQL)
		}
		r.who.Overrides.Add(r.overrides.All())
		all := replay{entry: &entry{records: r.records}, wanted: r.wanted}
		all.yieldWhile(func(stream.Record) bool { return true }, yield)
	}
}
