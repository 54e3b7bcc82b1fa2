package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// ErrNotYet is a Batch's answer for a block that has not arrived.
var ErrNotYet = errors.New("the block has not been fetched yet")

const (
	// A batch is at most firstBatchBytes larger than all before it, which bounds what a stream that is given up
	// has fetched in vain. maxBatchBytes takes several round trips to consume, so more would gain little.
	firstBatchBytes, maxBatchBytes = 8 << 20, 64 << 20
	// blockOverhead bounds what is held to know of a block and of its request.
	blockOverhead = 512
	// planningStep is how much a plan reserves at a time.
	planningStep = 32 << 10
)

// A Batch is a Reader that never waits. Its user goes through its work twice: once between Plan and Fetch, passing over
// each block that is not there, and then in earnest. If it meets another such block then, it plans again.
//
// A batch may outlive a scan, so parking one loses nothing that was fetched. Only one goroutine may use it.
type Batch struct {
	client     *Client
	isForWrite bool
	memory     *flow.Reservation // nil until it wants a block
	pool       flow.Pool         // of memory
	// overdraft stands in for memory while other pools leave no room for a single block.
	overdraft *flow.Reservation

	spans   []*span // in order
	fetched int64   // by all plans
	// awaited is the span of the last block that was asked for, if that is under way.
	awaited *span

	wanted []Block // since Plan, in the order of their use
	// planned is the size of the wanted blocks and of the spans used since Plan. granted is how much is reserved for them.
	planned, granted int64
	isFull           bool
}

// Batch returns an empty Batch, which must be closed.
func (c *Client) Batch() *Batch { return &Batch{client: c} }

// WriteBatch is Batch for a write, which readers must not slow down however many they are.
func (c *Client) WriteBatch() *Batch { return &Batch{client: c, isForWrite: true} }

// Read implements Reader.
func (b *Batch) Read(block Block) ([]byte, error) {
	if b.awaited = nil; b.client == nil {
		return nil, errNoClient
	}
	s := b.find(block)
	if s == nil {
		b.want(block)
		return nil, ErrNotYet
	}
	if !s.isUsed {
		s.isUsed, b.planned = true, b.planned+s.bytes()
	}
	switch {
	case !flow.IsClosed(s.done):
		b.awaited = s
		return nil, ErrNotYet
	case s.err != nil:
		return nil, s.err
	}
	return b.client.cut(block, s.data, s.start)
}

func (b *Batch) find(block Block) *span {
	at := &span{object: block.Object.Name, start: block.Offset}
	i := sort.Search(len(b.spans), func(i int) bool { return inOrder(b.spans[i], at) > 0 }) - 1
	if i < 0 || b.spans[i].object != at.object || b.spans[i].end < block.end() {
		return nil
	}
	return b.spans[i]
}

// want always takes a plan's first block, since no work could go on without it.
func (b *Batch) want(block Block) {
	if n := len(b.wanted); n > 0 && (b.isFull || b.wanted[n-1] == block) {
		return
	}
	if b.memory == nil {
		b.join()
	}
	b.wanted, b.planned = append(b.wanted, block), b.planned+int64(block.Size)+blockOverhead
	if b.planned > b.granted {
		b.granted = b.planned + planningStep
		b.isFull = b.granted > min(b.room()*3/4, firstBatchBytes+b.fetched, maxBatchBytes) || b.memory.Resize(max(b.memory.Bytes(), b.granted)) != nil
	}
}

// Forgo follows a Read that has failed with ErrNotYet, and says that the block is not needed after all.
func (b *Batch) Forgo(block Block) {
	if n := len(b.wanted); n > 0 && b.wanted[n-1] == block {
		b.wanted = b.wanted[:n-1]
	}
	b.awaited = nil
}

// Plan begins a pass that finds out which blocks are needed.
func (b *Batch) Plan() {
	b.wanted, b.planned, b.granted, b.isFull, b.awaited = nil, 0, 0, false, nil
	for _, s := range b.spans {
		s.isUsed = false
	}
}

// HasFetched reports whether the batch holds anything. It accepts nil.
func (b *Batch) HasFetched() bool { return b != nil && len(b.spans) > 0 }

// IsFull reports whether the plan takes no more blocks.
func (b *Batch) IsFull() bool { return b.isFull }

// IsWanting reports whether a block has been asked for that only Fetch would bring.
func (b *Batch) IsWanting() bool { return len(b.wanted) > 0 }

// Fetch ends a plan. It drops the spans that the plan has not used, and starts the requests for the missing blocks.
func (b *Batch) Fetch() error {
	var bytes int64
	b.spans = slices.DeleteFunc(b.spans, func(s *span) bool {
		if !s.isUsed {
			s.cancel()
		}
		return !s.isUsed
	})
	added := spansOf(b.wanted)
	if b.wanted, b.awaited, b.isFull = nil, nil, false; b.memory == nil {
		return nil
	}
	b.spans = append(b.spans, added...)
	slices.SortFunc(b.spans, inOrder)
	b.spans = readOverGaps(b.spans, (b.room()-b.planned)/2)
	added = added[:0]
	for _, s := range b.spans {
		if bytes += s.bytes(); s.done == nil {
			added = append(added, s)
		}
	}
	if err := b.reserve(bytes); err != nil {
		b.spans = slices.DeleteFunc(b.spans, func(s *span) bool { return s.done == nil })
		return err
	}
	b.fetched += b.planned
	b.client.start(added)
	return nil
}

// start fetches spans in the background, in the order of their use.
func (c *Client) start(spans []*span) {
	slices.SortFunc(spans, func(a, b *span) int { return a.turn - b.turn })
	for _, s := range spans {
		s.ctx, s.cancel = context.WithCancel(context.Background())
		s.done = make(chan struct{})
	}
	var taken atomic.Int64
	for range min(len(spans), cap(c.slots)) {
		go func() {
			for i := taken.Add(1); i <= int64(len(spans)); i = taken.Add(1) {
				s := spans[i-1]
				if s.err, spans[i-1] = s.ctx.Err(), nil; s.err == nil {
					s.data, s.err = c.fetchSoon(s.ctx, s.object, s.start, s.end)
				}
				close(s.done)
			}
		}()
	}
}

// IsWaiting reports whether the last block that was asked for is under way.
func (b *Batch) IsWaiting() bool { return b.awaited != nil && !flow.IsClosed(b.awaited.done) }

// Wait returns when the request for the last block that was asked for has ended, or after limit.
func (b *Batch) Wait(limit time.Duration) {
	if b.IsWaiting() {
		select {
		case <-b.awaited.done:
		case <-time.After(limit):
		}
	}
}

// FetchAndWait is Fetch for a user that others wait behind. It fails at once during an outage, and declares
// an outage if nothing has arrived within limit. If it succeeds, some blocks may still be under way.
func (b *Batch) FetchAndWait(ctx context.Context, limit time.Duration) error {
	c := b.client
	arrived := c.Bytes.Load()
	if err := c.refuseInOutage(b.wanted[0]); err != nil {
		return err
	}
	if err := b.Fetch(); err != nil {
		return err
	}
	late := time.After(limit)
	for _, s := range b.spans {
		select {
		case <-s.done:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-late:
			if c.Bytes.Load() > arrived {
				return nil
			}
			err := unreadable("it has not answered within %v", limit)
			c.outage.Store(err)
			return err
		}
	}
	return nil
}

// Close ends all requests, and frees the memory. The batch is then as new.
func (b *Batch) Close() {
	for _, s := range b.spans {
		s.cancel()
	}
	if b.memory != nil {
		b.leave()
	}
	b.memory.Release()
	b.overdraft.Release()
	*b = Batch{client: b.client, isForWrite: b.isForWrite}
}

func inOrder(a, b *span) int {
	return cmp.Or(strings.Compare(a.object, b.object), cmp.Compare(a.start, b.start))
}
