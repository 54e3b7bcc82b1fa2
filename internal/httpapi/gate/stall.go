package gate

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
)

// dropIfStalled fails a write that has used up the client's patience, once somebody waits for a slot.
// Without that, clients that ask for brief answers and never read could fill the slots that must turn over.
func (c *conn) dropIfStalled() (written func()) {
	writing, stop := context.WithCancel(context.Background())
	overdue := time.AfterFunc(patience, func() {
		for timing.Sleep(writing, siegePatience) {
			if c.gate.hasWaiters() {
				_ = c.SetWriteDeadline(time.Now())
			}
		}
	})
	return func() {
		overdue.Stop()
		stop()
	}
}

func (g *Gate) hasWaiters() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.waiters > 0
}
