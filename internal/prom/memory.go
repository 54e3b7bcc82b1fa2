package prom

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/sluice/internal/fault"
	"kestrelgrid.example/sluice/internal/flow"
)

// memoryWait is how long a request queues for memory before it is told to come again.
const memoryWait = 5 * time.Second

// An allowance is the most that one stage of all requests may hold of the ledger.
// Without it, requests that have begun could leave no memory for any to finish.
type allowance struct {
	ledger *flow.Ledger
	limit  int64
	free   *semaphore.Weighted
}

// allowances holds the stages that a body goes through, in order. A request waits
// only for a later stage than any it holds, so requests never wait in a circle.
type allowances struct {
	newBodies, growingBodies *allowance
	// Large bodies wait apart, so that stalled ones never hold up ordinary requests.
	smallBodies, largeBodies *allowance
	decoding                 *allowance
}

// newAllowances keeps ordinary requests within about three quarters of their
// class. The rest is for large bodies, and for the writes that slow replicas owe.
func newAllowances(ledger *flow.Ledger) allowances {
	share := func(percent int64) *allowance {
		limit := ledger.Limit(flow.Request) * percent / 100
		return &allowance{ledger, limit, semaphore.NewWeighted(limit)}
	}
	return allowances{newBodies: share(10), growingBodies: share(10), smallBodies: share(8), largeBodies: share(33), decoding: share(50)}
}

// A grant is memory reserved within an allowance. The zero grant holds nothing.
type grant struct {
	from   *allowance
	weight int64
	memory *flow.Reservation
}

// take reserves bytes, and keeps spare more of the allowance unused for what the
// request's callees will reserve. It queues for up to memoryWait. What is larger
// than the allowance takes all of it, and so runs alone.
func (a *allowance) take(ctx context.Context, bytes, spare int64) (grant, error) {
	ctx, cancel := context.WithTimeout(ctx, memoryWait)
	defer cancel()
	weight := min(bytes+spare, a.limit)
	if a.free.Acquire(ctx, weight) != nil {
		return grant{}, fault.New(fault.MemoryBudget, "other requests have held the server's memory for %v; send again, or raise its memory", memoryWait)
	}
	memory, err := a.ledger.Await(ctx, flow.Request, bytes)
	if err != nil {
		a.free.Release(weight)
		return grant{}, err
	}
	return grant{a, weight, memory}, nil
}

// tryTake reserves bytes if that needs no waiting.
func (a *allowance) tryTake(bytes int64) (g grant, ok bool) {
	if !a.free.TryAcquire(bytes) {
		return grant{}, false
	}
	memory, err := a.ledger.Reserve(flow.Request, bytes)
	if err != nil {
		a.free.Release(bytes)
		return grant{}, false
	}
	return grant{a, bytes, memory}, true
}

func (g grant) release() {
	if g.memory != nil {
		g.memory.Release()
		g.from.free.Release(g.weight)
	}
}

// A block is bytes, pooled if they are few enough, and the grant that covers them.
type block struct {
	bytes  []byte
	pooled *flow.Buffer
	grant  grant
}

// blockSize returns the memory that a block for n bytes takes.
func blockSize(n int) int64 {
	if n > flow.MaxBuffer {
		return int64(n)
	}
	return int64(flow.BufferSize(n))
}

// newBlock returns an empty block with room for n bytes, and takes over g.
func newBlock(n int, g grant) block {
	if n > flow.MaxBuffer {
		return block{bytes: make([]byte, 0, n), grant: g}
	}
	pooled := flow.NewBuffer(n)
	return block{pooled.Bytes[:0:n], pooled, g}
}

// release may be called again.
func (b *block) release() {
	if b.pooled != nil {
		b.pooled.Release()
	}
	b.grant.release()
	*b = block{}
}
