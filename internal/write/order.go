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
	mu sync.Mutex
	// latest holds, by the hash of its key, the last running write to each series.
	latest map[uint64]*turn
}

type turn struct {
	plan  *plan
	after []<-chan struct{}
	done  chan struct{}
}

func (o *order) enter(p *plan) *turn {
	t := &turn{plan: p, done: make(chan struct{})}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.latest == nil {
		o.latest = make(map[uint64]*turn, len(p.entries))
	}
	for i := range p.entries {
		hash := p.entries[i].hash
		if earlier := o.latest[hash]; earlier != nil && earlier != t && earlier.overlaps(p) && !slices.Contains(t.after, earlier.done) {
			t.after = append(t.after, earlier.done)
		}
		o.latest[hash] = t
	}
	return t
}

func (t *turn) overlaps(p *plan) bool {
	return t.plan.minTime <= p.maxTime && p.minTime <= t.plan.maxTime
}

// wait returns when it is t's turn, or when writes that are stuck have had long enough.
func (t *turn) wait(ctx context.Context) error {
	if len(t.after) == 0 {
		return nil
	}
	timeout := time.After(patience)
	for _, earlier := range t.after {
		select {
		case <-earlier:
		case <-timeout:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (o *order) leave(t *turn) {
	close(t.done)
	o.mu.Lock()
	defer o.mu.Unlock()
	for i := range t.plan.entries {
		if hash := t.plan.entries[i].hash; o.latest[hash] == t {
			delete(o.latest, hash)
		}
	}
	if len(o.latest) == 0 {
		o.latest = nil // a map never shrinks
	}
}
