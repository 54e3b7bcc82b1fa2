package yield

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// While results yield, each member of the panel is called every callGap, on average.
	// Otherwise the calls only watch for other work, once a period.
	callGap = 30 * time.Millisecond
	// idleTime after the last frame of a large result, the calls end.
	idleTime = 2 * time.Second
)

// A Brake holds back one server's large results. It makes calls only while there are any. It is safe for concurrent use.
type Brake struct {
	topology *topology.Topology
	self     *topology.Node
	network  wire.Network

	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu      sync.Mutex
	machine Machine
	random  *rand.Rand
	// takenAt is the time of the last large frame, and servedAt that of this server's last small query.
	takenAt, servedAt time.Time
	watching          bool
}

// NewBrake returns a query server's Brake, which from now on also answers those of the others.
func NewBrake(t *topology.Topology, self *topology.Node, network wire.Network, seed uint64) *Brake {
	b := &Brake{topology: t, self: self, network: network, random: rand.New(rand.NewPCG(seed, 0))}
	b.machine.Shards = t.Shards
	b.ctx, b.stop = context.WithCancel(context.Background())
	Serve(network, func() Load {
		b.mu.Lock()
		defer b.mu.Unlock()
		return Load{Idle: time.Since(b.servedAt)}
	})
	return b
}

// Close ends the calls.
func (b *Brake) Close() {
	b.mu.Lock()
	b.stop()
	b.mu.Unlock()
	b.workers.Wait()
}

// Served notes that this server has answered a small query.
func (b *Brake) Served() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.servedAt = time.Now(); b.servedAt.Sub(b.takenAt) < firstQuiet {
		b.machine.Served(b.servedAt, b.servedAt)
	}
}

// Take is Machine.Take, now.
func (b *Brake) Take(bytes int) (next time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.takenAt = time.Now()
	if !b.watching && b.ctx.Err() == nil {
		b.watching = true
		p := newPanel(b.topology, b.self, b.random)
		b.workers.Go(func() { b.watch(p) })
	}
	return b.machine.Take(b.takenAt, bytes)
}

// Rate returns the bytes a second that large results may take together, or zero for no limit.
func (b *Brake) Rate() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.machine.Rate(time.Now())
}

// watch reviews the rate each period, until no large result is left.
func (b *Brake) watch(p *panel) {
	ctx, stopCalls := context.WithCancel(b.ctx)
	defer stopCalls()
	for _, m := range p.members {
		b.workers.Go(func() { b.call(ctx, m) })
	}
	for watching := true; watching && timing.Sleep(ctx, untilReview(time.Now())); {
		b.mu.Lock()
		now := time.Now()
		b.machine.Review(now, p.delay(now))
		b.watching = now.Sub(latest(b.takenAt, b.machine.paidAt)) < idleTime
		watching = b.watching
		b.mu.Unlock()
	}
}

// call times one member of the panel, again and again.
func (b *Brake) call(ctx context.Context, m *member) {
	began := time.Now()
	for gap := time.Duration(0); timing.Sleep(ctx, gap); {
		b.mu.Lock()
		m.asked = time.Now()
		b.mu.Unlock()
		load, err := askLoad(ctx, b.network, m.node)
		now := time.Now()

		b.mu.Lock()
		if err != nil {
			m.failed()
		} else {
			m.answered(now, load)
			// The small queries from before a result began may be those that planned it.
			if servedAt := now.Add(-load.Idle); m.node.Role == topology.Storage || servedAt.After(began) {
				b.machine.Served(now, servedAt)
			}
		}
		if gap = period; err == nil && b.machine.Rate(now) > 0 {
			gap = callGap
		}
		// At even gaps, the calls could keep meeting the same phase of the writes.
		gap = gap/2 + time.Duration(b.random.Int64N(int64(gap)))
		b.mu.Unlock()
	}
}
