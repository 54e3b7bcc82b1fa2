package flow

import (
	"context"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// A Request owns the memory that a client's request holds from its first byte to its last. It is safe for concurrent use.
//
// A handler outlives the queries that it opens: it has a plan while they wait for admission, and an answer to send after
// they have closed. A reservation that ended with a query would miss both. So the handler releases neither. Whoever
// calls the handler begins a Request, and ends it once the handler has returned.
//
//	             read   wait   run   send
//	parameters   [.......................]   Ledger.Hold
//	plan           [.....................]   Ledger.Hold
//	buffers                    [....][...]   reserved with the query, and then passed to KeepBuffers
//	the query                  [....]
type Request struct {
	mu       sync.Mutex
	held     []*Reservation
	buffers  *Reservation
	hasEnded bool
}

type requestKey struct{}

// WithRequest begins a request. The caller ends it.
func WithRequest(ctx context.Context) (context.Context, *Request) {
	r := new(Request)
	return context.WithValue(ctx, requestKey{}, r), r
}

func requestOf(ctx context.Context) *Request {
	r, _ := ctx.Value(requestKey{}).(*Request)
	return r
}

// End releases all that the request holds.
func (r *Request) End() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, memory := range r.held {
		memory.Release()
	}
	r.buffers.Release()
	r.held, r.buffers, r.hasEnded = nil, nil, true
}

// ordinaryBytes is more than the parameters or the plan of an ordinary query hold.
const ordinaryBytes = 32 << 10

var errNoRequest = fault.New(fault.Internal, "memory is to be held for a request that has not begun, or has ended")

// Hold reserves bytes until the end of ctx's request. It may wait until ctx ends, and fails with fault.MemoryBudget.
func (l *Ledger) Hold(ctx context.Context, bytes int64) error {
	memory := l.holdAtOnce(bytes)
	if memory == nil {
		var err error
		if memory, err = l.Await(ctx, Plans, bytes); err != nil {
			return err
		}
	}
	if r := requestOf(ctx); r == nil || !r.add(memory) {
		memory.Release()
		return errNoRequest
	}
	return nil
}

// holdAtOnce returns nil if the request has to wait. A small query must not need common bytes, so it may take Small
// memory. But a crowd with long queries leaves half of that to the parsers, and to the small queries themselves.
// And each long one leaves as much again of the other half, so that a shorter one still fits behind the crowd.
func (l *Ledger) holdAtOnce(bytes int64) *Reservation {
	l.mu.Lock()
	defer l.mu.Unlock()
	pool, small := Plans, &l.pools[Small]
	if len(l.pools[Plans].queue) > 0 || bytes > l.free(Plans) {
		if pool = Small; bytes > l.free(Small) || bytes > ordinaryBytes && small.used+2*bytes > small.own/2 {
			return nil
		}
	}
	l.add(pool, bytes)
	return &Reservation{ledger: l, pool: pool, bytes: bytes}
}

func (r *Request) add(memory *Reservation) (isAdded bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.hasEnded {
		r.held = append(r.held, memory)
	}
	return !r.hasEnded
}

// HeldInSmall returns how much of what Hold has reserved for ctx's request is Small memory.
// A query that may last for hours adds that to its floor, and calls LeaveSmall once it is admitted.
func HeldInSmall(ctx context.Context) (bytes int64) {
	r := requestOf(ctx)
	if r == nil {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, memory := range r.held {
		if memory.pool == Small {
			bytes += memory.bytes
		}
	}
	return bytes
}

// LeaveSmall gives ctx's request the replacement for the Small memory that HeldInSmall has counted. It releases what is left over.
func LeaveSmall(ctx context.Context, replacement *Reservation) {
	defer replacement.Release()
	r := requestOf(ctx)
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, memory := range r.held {
		if memory.pool == Small && memory.bytes <= replacement.bytes {
			r.held[i] = replacement.Split(memory.bytes)
			memory.Release()
		}
	}
}

// KeepBuffers takes over the memory of a handler's buffers from a query that is closing, and keeps it until the end of ctx's
// request. A handler uses the same buffers for one query after another, so only the largest reservation stays.
// A node's own query has no request, and its memory is released.
func KeepBuffers(ctx context.Context, buffers *Reservation) {
	if r := requestOf(ctx); r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		if !r.hasEnded && buffers.Bytes() > r.buffers.Bytes() {
			r.buffers, buffers = buffers, r.buffers
		}
	}
	buffers.Release()
}

// ReuseBuffers reports whether an earlier query has left ctx's request enough memory for buffers of that size.
// The next query may last for hours, so it does not reuse Small memory, which is released instead.
func ReuseBuffers(ctx context.Context, bytes int64) bool {
	r := requestOf(ctx)
	if r == nil || bytes == 0 {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.buffers != nil && r.buffers.pool == Small {
		r.buffers.Release()
	}
	return r.buffers.Bytes() >= bytes
}

// ShrinkBuffers says that the buffers of ctx's request hold no more than bytes from now on, so that a slow reader costs only
// what it has yet to read. It reports whether those are in the Small pool, which nobody should keep for long.
func ShrinkBuffers(ctx context.Context, bytes int64) (areSmall bool) {
	r := requestOf(ctx)
	if r == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.buffers == nil {
		return false
	}
	_ = r.buffers.Resize(min(bytes, r.buffers.bytes)) // shrinking cannot fail
	if r.buffers.pool == Small {
		if moved, err := r.buffers.ledger.Reserve(Large, r.buffers.bytes); err == nil {
			r.buffers.Release()
			r.buffers = moved
		}
	}
	return r.buffers.pool == Small
}
