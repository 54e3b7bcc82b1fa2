package write

import (
	"context"

	"kestrelgrid.example/sluice/internal/base/timing"
)

// A refusalWatch looks for a better route while a call's attempts get nowhere.
//
// A leader whose disk hangs cannot learn that it has been deposed, and may go on answering that it is busy or out of
// memory. Each attempt then ends before it is overdue, so call.send never asks the other replicas who leads.
type refusalWatch struct {
	call *call
	// cancel is nil unless the watch runs.
	cancel context.CancelFunc
}

// start follows an attempt without progress. It does nothing if the watch runs already.
func (w *refusalWatch) start(ctx context.Context) {
	if w.cancel != nil {
		return
	}
	ctx, w.cancel = context.WithCancel(ctx)
	go func() {
		for c := w.call; timing.Sleep(ctx, c.server.overdue()); {
			c.shard.mu.Lock()
			refusing := c.shard.route
			c.shard.mu.Unlock()
			if refusing.isKnown() { // otherwise findRoute searches
				c.search(ctx, refusing)
			}
		}
	}()
}

func (w *refusalWatch) stop() {
	if w.cancel != nil {
		w.cancel()
		w.cancel = nil
	}
}
