package write

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/confirmed"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// probeRate bounds the repeated probes for leaders, a second. In an overloaded cluster
	// every call is overdue, and probes must not add much to the load.
	probeRate = 1000
	// A queue is full, and does not wait for the pacer, once it has maxFullBytes: about 4,000 live samples.
	// It is full sooner if the queues together would hold more than a queueShare-th of the memory for
	// requests. A request takes 3 to 8 times what it queues, so pacing would then keep new ones out.
	maxFullBytes = 128 << 10
	queueShare   = 8
	// minCallBytes holds the largest item.
	minCallBytes = 128 << 10
)

// A Network carries calls, and knows which nodes are reading them.
type Network interface {
	wire.Network
	LastReceipt(from *topology.Node) time.Time
}

// Config is what a Coordinator needs.
type Config struct {
	// Name is the server's own.
	Name     string
	Topology *topology.Holder
	Network  Network
	Ledger   *flow.Ledger
	Log      *slog.Logger
	// Record is where the server records what it has confirmed. It is nil only in tests.
	Record *confirmed.Files
}

// A Coordinator gathers writes by shard. It is safe for concurrent use.
type Coordinator struct {
	metrics
	cfg    Config
	hasher series.Hasher
	table  atomic.Pointer[table]
	// callBytes bounds a call's batch, and fullBytes are worth a call of their own.
	callBytes, fullBytes int
	// intake guards fullBytes, and what waits in all queues. A request joins hundreds, and a lock for each would cost more than the rest.
	intake     sync.Mutex
	keyDemand  keyDemand
	pacer      *pacer
	probePacer *rate.Limiter
	splitters  sync.Pool
	// callTime is a moving average of the time that shards take to save a call, in nanoseconds.
	callTime atomic.Int64
	// epoch is the latest that a shard has named in refusing an attempt.
	epoch   atomic.Uint64
	floors  *confirmed.Keeper
	tickets ticketBook
	leases  leaseLine

	// A call serves many requests, so it ends with the Coordinator and not with any of them.
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
}

// New returns a Coordinator.
func New(cfg Config) *Coordinator {
	t := cfg.Topology.Snapshot()
	floors := confirmed.Open(confirmed.Config{Name: cfg.Name, Topology: cfg.Topology, Network: cfg.Network, Log: cfg.Log, Files: cfg.Record})
	c := &Coordinator{
		metrics:    newMetrics(floors),
		cfg:        cfg,
		floors:     floors,
		hasher:     series.NewHasher(t.Cluster),
		callBytes:  min(batch.MaxBytes, max(minCallBytes, int(smallestBudget(t)/256))),
		pacer:      newPacer(t.Shards),
		probePacer: rate.NewLimiter(probeRate, probeRate),
	}
	c.callTime.Store(int64(c.pacer.period())) // the first calls wait for a handshake with each shard
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.table.Store(new(table)) // most mids and leaves never need another
	wire.HandleJSON(cfg.Network, wire.RedeemTicket, c.tickets.redeem)
	wire.HandleJSON(cfg.Network, wire.LeaseEdits, c.leases.answer)
	wire.HandleJSON(cfg.Network, wire.Undecided, c.answerUndecided)
	cfg.Network.Handle(wire.Echo, func(context.Context, *topology.Node, []byte) ([]byte, error) { return nil, nil })
	return c
}

// smallestBudget returns the least memory of any node, since both ends must hold a call.
func smallestBudget(t *topology.Topology) int64 {
	least := t.Nodes[0].Memory
	for _, n := range t.Nodes {
		least = min(least, n.Memory)
	}
	return least
}

// Close abandons the calls that no request waits for any more. No other method may be running.
func (c *Coordinator) Close() {
	c.stop()
	c.workers.Wait()
	c.floors.Close()
}

// Write saves each sample on two replicas, or refuses it for good. Of several values for one
// series and time, the first is saved. After an error, samples may or may not be saved, and
// the caller should send them again. Write neither changes samples nor keeps them.
func (c *Coordinator) Write(ctx context.Context, samples []Series) (Result, error) {
	return c.Save(ctx, wire.Samples, sliceSource(samples), 0)
}

// Replace is like Write, but its values take the place of saved ones.
func (c *Coordinator) Replace(ctx context.Context, samples []Series) (Result, error) {
	return c.Save(ctx, wire.Replace, sliceSource(samples), 0)
}

// Save is Write or Replace, for as much of source as fits the bytes that the caller has reserved for it.
// Such a write has already queued once, so it waits for any further memory, where Write fails at once.
func (c *Coordinator) Save(ctx context.Context, kind wire.Kind, source Source, prepaid int64) (Result, error) {
	r := requestFrom(ctx, source)
	r.quota = source.Quota()
	memory := &reservation{ctx: ctx, ledger: c.cfg.Ledger, prepaid: prepaid, paid: prepaid}
	defer memory.release()
	defer r.close()

	err := c.start(ctx, r, kind, memory)
	if err == nil {
		err = r.wait(ctx)
	}
	if err == nil {
		recycle(r.items.Swap(nil))
		err = c.nameRefusals(r)
	}
	if err == nil {
		err = c.floors.Record(ctx)
	}
	if err != nil {
		c.failures.Inc()
		return Result{}, err
	}
	c.keyDemand.observe(r.keys.Load() != nil)
	c.saved.Add(float64(r.result.Saved))
	c.refused.Add(float64(r.result.Refused))
	return r.result, nil
}

// start splits a request, and puts its spans in their queues.
func (c *Coordinator) start(ctx context.Context, r *request, kind wire.Kind, memory *reservation) error {
	if err := c.floors.Admit(); err != nil {
		return err
	}
	t := c.currentTable()
	s, ok := c.splitters.Get().(*splitter)
	if placement := t.topology.Placement(); !ok || s.placement != placement {
		s = newSplitter(c.hasher, placement)
	}
	defer c.splitters.Put(s)
	defer s.reset()
	keepKeys := c.keyDemand.isHigh() || !r.source.CanReread()
	held, err := s.split(r, memory, keepKeys)
	if err != nil {
		return err
	}
	r.source.Shrink(int64(held), !keepKeys)
	if err := cmp.Or(ctx.Err(), c.failFast(t, kind, s.sizes)); err != nil {
		return err
	}
	if r.unsaved.Store(int32(s.spans)); s.spans == 0 {
		r.end(nil)
	}

	c.intake.Lock()
	defer c.intake.Unlock()
	entrant{r, t, kind, s.sizes}.enter()
	return nil
}

// failFast fails a request at once if it needs a shard that has stalled, and others could use its memory.
func (c *Coordinator) failFast(t *table, kind wire.Kind, sizes []uint32) error {
	if ledger := c.cfg.Ledger; ledger.Free(flow.Saving) > ledger.Limit(flow.Saving)/2 {
		return nil
	}
	for shard, size := range sizes {
		if err := t.queue(kind, shard).stall.Load(); err != nil && size > 0 {
			t.queue(kind, shard).missed.Store(true)
			return err
		}
	}
	return nil
}

// nameRefusals adds the keys that a saved request's refusals lack.
func (c *Coordinator) nameRefusals(r *request) error {
	for i, id := range r.refused {
		if refusal := &r.result.Refusals[i]; len(refusal.Key) == 0 {
			if err := c.loadKeys(r); err != nil {
				return err
			}
			refusal.Key = slices.Clone(r.keys.Load().key(id))
		}
	}
	return nil
}

// Probe takes an empty write through every shard's log. If any does not save
// it, the error is a fault.ShardUnavailable that lists them.
func (c *Coordinator) Probe(ctx context.Context) error {
	t := c.currentTable()
	missed, cause := t.saveOnEach(ctx, t.topology.AllShards(), wire.Samples, nil)
	if cause == nil || ctx.Err() != nil {
		return cause
	}
	return missing(fault.ShardUnavailable, "shards %v take no writes: %v", missed, cause)
}

// saveOnEach sends shards the same payload. It returns those that failed, and the cause of the last.
func (t *table) saveOnEach(ctx context.Context, shards []int, kind wire.Kind, payload []byte) (missed []int, cause error) {
	if err := ctx.Err(); err != nil {
		return shards, err
	}
	requests := make([]*request, len(shards))
	for i, shard := range shards {
		r := requestFrom(ctx, nil)
		r.items.Store(&flow.Buffer{Bytes: payload})
		r.unsaved.Store(1)
		t.queue(kind, shard).add(span{r, 0, uint32(len(payload))})
		requests[i] = r
	}

	for i, r := range requests {
		if err := r.wait(ctx); err != nil {
			missed = append(missed, shards[i])
			cause = err
		}
	}
	return missed, cause
}

func missing(code fault.Code, format string, missed []int, cause error) error {
	failure := fault.New(code, format, missed, cause)
	failure.Shards = missed
	return failure
}
