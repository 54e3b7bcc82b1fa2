package write

import (
	"context"
	"log/slog"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// maxDeliveries bounds the parts of one write that are under way at once.
	maxDeliveries = 64
	// callBytes is the goroutine and bookkeeping of one call.
	callBytes = 10 << 10
)

// Config is what a Coordinator needs.
type Config struct {
	Topology *topology.Topology
	Network  wire.Network
	Ledger   *flow.Ledger
	Log      *slog.Logger
}

// A Coordinator sends writes to their replicas. It is safe for concurrent use.
type Coordinator struct {
	cfg      Config
	order    order
	backlog  *backlog
	encoders sync.Pool
	metrics

	// Calls to a third replica outlive the writes that made them, but not the Coordinator.
	ctx   context.Context
	stop  context.CancelFunc
	calls sync.WaitGroup
}

// New returns a Coordinator.
func New(cfg Config) *Coordinator {
	ctx, stop := context.WithCancel(context.Background())
	return &Coordinator{cfg: cfg, backlog: newBacklog(cfg.Ledger), metrics: newMetrics(), ctx: ctx, stop: stop}
}

// Close abandons the calls to third replicas. No Write may be running.
func (c *Coordinator) Close() {
	c.stop()
	c.calls.Wait()
}

// Write saves each sample of batch on two replicas, or refuses it for good. After
// an error, samples may or may not be saved, and the caller should send them
// again. Write neither changes batch nor keeps it.
func (c *Coordinator) Write(ctx context.Context, batch []Series) (Result, error) {
	return c.write(ctx, batch, 0, false)
}

// WritePrepaid is Write for a caller that has reserved prepaid bytes for it. Such
// a write has had its turn, so if it needs more it waits, where Write fails at once.
func (c *Coordinator) WritePrepaid(ctx context.Context, batch []Series, prepaid int64) (Result, error) {
	return c.write(ctx, batch, prepaid, false)
}

// Settle makes value the saved value of one sample on which the replicas disagree,
// on an operator's word. It needs all three, and never replaces a value that two hold.
func (c *Coordinator) Settle(ctx context.Context, key series.Key, t int64, value float64) error {
	result, err := c.write(ctx, []Series{{key, chunk.Samples{Times: []int64{t}, Values: []float64{value}}}}, 0, true)
	if err == nil && result.Refused > 0 {
		return fault.New(fault.BadRequest, "%v", result.Refusals[0])
	}
	return err
}

func (c *Coordinator) write(ctx context.Context, batch []Series, prepaid int64, settle bool) (_ Result, err error) {
	defer func() {
		if err != nil {
			c.failures.Inc()
		}
	}()
	memory := &tab{ctx: ctx, ledger: c.cfg.Ledger, prepaid: prepaid}
	defer memory.close()
	if err := memory.charge(planBytes(batch)); err != nil {
		return Result{}, err
	}
	p, err := newPlan(batch, c.cfg.Topology.Shards, memory)
	if err != nil {
		return Result{}, err
	}
	p.settle = settle
	parts := p.split(c.cfg.Topology.Shards)
	if err := memory.charge(deliveryBytes(parts)); err != nil {
		return Result{}, err
	}

	leave, err := c.order.await(ctx, p)
	defer leave()
	if err != nil {
		return Result{}, err
	}
	if err := c.deliverAll(ctx, parts); err != nil {
		return Result{}, err
	}
	result := p.finish()
	c.saved.Add(float64(result.Saved))
	c.refused.Add(float64(result.Refused))
	return result, nil
}

// deliverAll starts no more parts once one has failed, but lets the others finish.
func (c *Coordinator) deliverAll(ctx context.Context, parts []*part) error {
	if len(parts) == 1 {
		return c.deliver(ctx, parts[0])
	}
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(maxDeliveries)
	for _, p := range parts {
		group.Go(func() error {
			if err := failed.Err(); err != nil {
				return err
			}
			return c.deliver(ctx, p)
		})
	}
	return group.Wait()
}

// deliveryBytes bounds the memory of the parts that are under way at once.
func deliveryBytes(parts []*part) int64 {
	var total, largest int64
	for _, p := range parts {
		size := int64(p.bytes + (1+topology.Replicas)*callBytes)
		total, largest = total+size, max(largest, size)
	}
	return min(total, maxDeliveries*largest)
}
