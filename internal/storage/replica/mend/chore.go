package mend

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
)

// The pause before a chore that has failed is tried again doubles between these.
const minPause, maxPause = 200 * time.Millisecond, 20 * time.Second

// A chore is work that is done when it is asked for, and again until it succeeds.
type chore struct {
	what string
	log  *slog.Logger
	// requests counts those that no successful run has begun after.
	requests atomic.Int64
	wake     chan struct{}
}

func newChore(what string, log *slog.Logger) *chore {
	return &chore{what: what, log: log, wake: make(chan struct{}, 1)}
}

func (c *chore) ask() {
	c.requests.Add(1)
	flow.Signal(c.wake)
}

func (c *chore) isPending() bool { return c.requests.Load() > 0 }

func (c *chore) run(ctx context.Context, work func() error) {
	backoff := timing.Backoff{Min: minPause, Max: maxPause}
	for ctx.Err() == nil {
		requests := c.requests.Load()
		if requests == 0 {
			select {
			case <-c.wake:
			case <-ctx.Done():
			}
			continue
		}
		err := work()
		if err == nil || ctx.Err() != nil {
			c.requests.Add(-requests)
			backoff.Reset()
			continue
		}
		c.log.Info(c.what+" will be tried again", "error", err)
		timing.Sleep(ctx, backoff.Next())
	}
}
