// Package shed keeps a process from being killed at its memory cap, by shedding load.
//
// The ledger (package flow) is the first defence, but it knows only what was reserved. A [Guard] is the second. It goes by
// what the Go runtime counts, so it also sees memory that somebody forgot to reserve. While the ledger is right, it does nothing.
//
// Once memory is short, the guard takes these steps, and collects the garbage after each. It stops as soon as there is room again.
//
//  1. New reads wait, for a second at most, and are then refused.
//  2. The caches are emptied.
//  3. Reads are ended with an explicit error: first those whose clients have stalled, the longest first, and then the largest.
//     It ends a sixteenth of them, and twice as many each time that was not enough.
//  4. If no read is left and the runtime has passed its limit, new writes are held off too. No write is ever ended.
//
// Whoever starts a read registers it:
//
//	if err := guard.AdmitRead(ctx); err != nil {
//		return err
//	}
//	defer guard.Register(shed.Work{End: cancel, Bytes: account.Growth})()
package shed

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

const (
	// admissionWait outlasts a collection, so that a false alarm refuses nobody.
	admissionWait = time.Second
	// Arrivals look at the runtime's count once in each checkPeriod.
	checkPeriod = 5 * time.Millisecond
	// A client has stalled once a single write has waited for stallTime.
	stallTime = time.Second
	// leaveWait is how long work gets to free its memory, before more is ended.
	leaveWait = time.Second
	// firstShare is the part of all work that is ended first.
	firstShare = 16
)

// Config is what a Guard needs.
type Config struct {
	Heap Heap
	// EmptyCaches frees the memory that only buys speed.
	EmptyCaches func()
	Log         *slog.Logger
}

// Work is a read that the guard may end.
type Work struct {
	// End makes the work fail with err, and return soon. It must not block.
	End func(err error)
	// Bytes returns the memory that the work is known to hold. If it is nil, the work is ended only for a stalled client.
	Bytes func() int64
	// Stalled, if set, returns how long the work has been waiting for its client to read.
	Stalled func() time.Duration
}

// A Guard watches one process's memory. It is safe for concurrent use, and a nil Guard admits everything.
type Guard struct {
	cfg       Config
	began     time.Time
	lastCheck atomic.Int64             // since began
	shortage  atomic.Pointer[shortage] // nil while there is room

	shortages, shed atomic.Int64

	mu      sync.Mutex
	running map[*entry]struct{}
}

// A shortage is a time in which memory is short.
type shortage struct {
	over        chan struct{}
	stopsWrites atomic.Bool
}

type entry struct {
	Work
	left chan struct{}
}

// NewGuard returns a guard. Its owner calls Check after each collection.
func NewGuard(cfg Config) *Guard {
	return &Guard{cfg: cfg, began: time.Now(), running: make(map[*entry]struct{})}
}

// Check begins to shed load if memory is short. It does not block.
func (g *Guard) Check() {
	if g.shortage.Load() != nil || !g.cfg.Heap.Usage().isShort() {
		return
	}
	if s := (&shortage{over: make(chan struct{})}); g.shortage.CompareAndSwap(nil, s) {
		g.shortages.Add(1)
		go g.relieve(s)
	}
}

// AdmitRead fails with fault.MemoryBudget if memory is short, and stays so for a moment.
func (g *Guard) AdmitRead(ctx context.Context) error { return g.await(ctx, g.presentShortage()) }

// AdmitWrite is AdmitRead for a write, which is held off only once nothing else can be done.
func (g *Guard) AdmitWrite(ctx context.Context) error {
	if s := g.presentShortage(); s != nil && s.stopsWrites.Load() {
		return g.await(ctx, s)
	}
	return nil
}

// presentShortage looks at the runtime itself, since a flood can fill the heap before the next collection ends.
func (g *Guard) presentShortage() *shortage {
	if g == nil {
		return nil
	}
	now, last := int64(time.Since(g.began)), g.lastCheck.Load()
	if now-last >= int64(checkPeriod) && g.lastCheck.CompareAndSwap(last, now) {
		g.Check()
	}
	return g.shortage.Load()
}

func (g *Guard) await(ctx context.Context, s *shortage) error {
	if s == nil {
		return nil
	}
	select {
	case <-s.over:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(admissionWait):
		g.shed.Add(1)
		return fault.New(fault.MemoryBudget, "the server is close to its memory cap, and takes no new work; retry later, or raise its memory")
	}
}

// Register lets the guard end w, until the caller calls leave. It does that once, when the work's memory is free.
func (g *Guard) Register(w Work) (leave func()) {
	if g == nil {
		return func() {}
	}
	e := &entry{Work: w, left: make(chan struct{})}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.running[e] = struct{}{}
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.running, e)
		close(e.left)
	}
}

// relieve takes the steps of the package's comment.
func (g *Guard) relieve(s *shortage) {
	defer close(s.over)
	defer g.shortage.Store(nil)
	if !g.collect().isShort() {
		return
	}
	g.cfg.EmptyCaches()
	count := 0
	for usage := g.collect(); usage.isShort(); usage = g.collect() {
		candidates := g.candidates()
		s.stopsWrites.Store(len(candidates) == 0 && usage.isOver())
		count = min(max(2*count, len(candidates)/firstShare, 1), len(candidates))
		g.cfg.Log.Warn("memory is short, so reads are refused and ended", "ended", count, "refuses_writes", s.stopsWrites.Load(),
			"live_bytes", usage.Live, "total_bytes", usage.Total, "limit_bytes", usage.Limit)
		if count == 0 {
			time.Sleep(leaveWait)
		}
		g.end(candidates[:count])
	}
}

func (g *Guard) collect() Usage {
	g.cfg.Heap.Collect()
	return g.cfg.Heap.Usage()
}

// candidates returns the work that may be ended, in the order in which it should be.
func (g *Guard) candidates() []candidate {
	g.mu.Lock()
	all := make([]candidate, 0, len(g.running))
	for e := range g.running {
		all = append(all, candidate{entry: e})
	}
	g.mu.Unlock()
	for i := range all {
		all[i].measure()
	}
	all = slices.DeleteFunc(all, func(c candidate) bool { return c.Bytes == nil && c.stalled == 0 })
	slices.SortFunc(all, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.stalled, a.stalled), cmp.Compare(b.bytes, a.bytes))
	})
	return all
}

type candidate struct {
	*entry
	stalled time.Duration // 0 unless it is stallTime or more
	bytes   int64
}

func (c *candidate) measure() {
	if c.Bytes != nil {
		c.bytes = c.Bytes()
	}
	if c.Stalled != nil {
		if stalled := c.Stalled(); stalled >= stallTime {
			c.stalled = stalled
		}
	}
}

// end ends some work, and waits until it has left. Work that hangs is not ended again, or it would stay first in line.
func (g *Guard) end(victims []candidate) {
	g.mu.Lock()
	for _, v := range victims {
		delete(g.running, v.entry)
	}
	g.mu.Unlock()
	for _, v := range victims {
		g.shed.Add(1)
		v.End(fault.New(fault.MemoryBudget, "the server is close to its memory cap, and has ended its slowest and largest queries; "+
			"retry later, or raise its memory"))
	}
	late := time.After(leaveWait)
	for _, v := range victims {
		select {
		case <-v.left:
		case <-late:
			return
		}
	}
}

// Stats counts events since the guard was made.
type Stats struct {
	// Shortages counts the times that memory was short, even if only until the next collection.
	Shortages int64
	// Shed counts the work that was refused or ended.
	Shed int64
}

// Stats returns the guard's counters.
func (g *Guard) Stats() Stats {
	return Stats{Shortages: g.shortages.Load(), Shed: g.shed.Load()}
}
