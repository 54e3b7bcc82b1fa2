package worker

import (
	"context"
	"sync"

	"kestrelgrid.example/sluice/internal/base/flow"
)

const (
	// A poll's answer has at most portionBytes of a list, since a root holds it.
	portionBytes = 128 << 10
	// A task waits for its driver once backlogBytes are not fetched.
	backlogBytes = 1 << 20
)

// A backlog holds a task's list of series until the driver has it.
type backlog struct {
	// grown is signalled when there is more to fetch, and shrunk when the driver has confirmed some.
	grown, shrunk chan struct{}

	mu               sync.Mutex
	blocks           [][]byte
	added, confirmed int // bytes
}

func newBacklog() *backlog {
	return &backlog{grown: make(chan struct{}, 1), shrunk: make(chan struct{}, 1)}
}

// add takes a block over, and waits if the driver lags.
func (b *backlog) add(ctx context.Context, block []byte) error {
	b.mu.Lock()
	b.blocks, b.added = append(b.blocks, block), b.added+len(block)
	b.mu.Unlock()
	flow.Signal(b.grown)
	return b.await(ctx, backlogBytes)
}

// await returns once the driver lacks at most so many bytes.
func (b *backlog) await(ctx context.Context, lacking int) error {
	for {
		b.mu.Lock()
		added, confirmed := b.added, b.confirmed
		b.mu.Unlock()
		if added-confirmed <= lacking {
			return nil
		}
		select {
		case <-b.shrunk:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// after drops the list's first bytes, and returns some that follow them. An answer may be lost, so it keeps those.
func (b *backlog) after(bytes int) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.blocks) > 0 && b.confirmed < bytes {
		n := min(len(b.blocks[0]), bytes-b.confirmed)
		if b.blocks[0], b.confirmed = b.blocks[0][n:], b.confirmed+n; len(b.blocks[0]) == 0 {
			b.blocks[0], b.blocks = nil, b.blocks[1:]
		}
		flow.Signal(b.shrunk)
	}
	if len(b.blocks) == 0 || b.confirmed != bytes {
		return nil
	}
	return b.blocks[0][:min(len(b.blocks[0]), portionBytes)]
}
