package write

import (
	"context"
	"math"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/replica/wire"
)

// correctionWait is how long an answer waits for a replica to be corrected.
const correctionWait = time.Second

// correct gives each dispute's winner to the replicas that are not known to hold
// it, so that a refused value does not linger. One that has not answered gets it
// too: it may yet take the refused value. Failures are left to repair.
func (d *delivery) correct(ctx context.Context, disputes []outcome) {
	ctx, cancel := context.WithTimeout(ctx, correctionWait)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for replica, node := range d.nodes {
		var entries []Series
		last := -1
		for _, o := range disputes {
			if o.votes[replica] == o.winner {
				continue
			}
			if o.series != last {
				entries, last = append(entries, Series{Key: d.part.series(o.series).Key}), o.series
			}
			entries[len(entries)-1].Append(o.time, math.Float64frombits(o.winner.Bits))
		}
		if len(entries) == 0 {
			continue
		}
		request := d.encode(wire.AppendView(nil, d.tally.voters.View()), len(entries), func(i int) Series { return entries[i] })
		calls.Go(func() {
			if _, err := d.cfg.Network.Call(ctx, node, wire.Correct, request); err != nil {
				d.cfg.Log.Debug("a replica was not corrected", "replica", node.Name, "error", err)
			}
		})
	}
}
