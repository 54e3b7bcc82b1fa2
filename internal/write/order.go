package write

import (
	"context"
	"slices"
	"sync"
	"time"
)

// order makes writes that may touch the same sample take turns, so that they
// reach the replicas in one order. Safety does not depend on it. It keeps racing
// writers from splitting the vote, which a shard with a dead replica could not undo.
type order struct {
	mu      sync.Mutex
	running []*turn
}

type turn struct {
	index            index
	minTime, maxTime int64
	done             chan struct{}
}

// await returns when it is p's turn, or when writes that are stuck have had long
// enough. Whatever the error, the caller must end the turn with leave.
func (o *order) await(ctx context.Context, p *plan) (leave func(), _ error) {
	t := &turn{p.index, p.minTime, p.maxTime, make(chan struct{})}
	o.mu.Lock()
	earlier := slices.Clone(o.running)
	o.running = append(o.running, t)
	o.mu.Unlock()
	leave = func() {
		close(t.done)
		o.mu.Lock()
		defer o.mu.Unlock()
		o.running = slices.DeleteFunc(o.running, func(other *turn) bool { return other == t })
	}

	deadline := time.Now().Add(patience)
	for _, other := range earlier {
		if other.minTime > t.maxTime || t.minTime > other.maxTime || !t.index.intersects(&other.index) {
			continue
		}
		select {
		case <-other.done:
		case <-time.After(time.Until(deadline)):
			return leave, nil
		case <-ctx.Done():
			return leave, ctx.Err()
		}
	}
	return leave, nil
}
