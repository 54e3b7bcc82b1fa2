package write

import (
	"context"
	"math"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/quorum"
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

// settle casts the operator's value in place of the contested votes, after which the
// majority decides as ever. It never replaces a value: an old disk could bring that back.
func (d *delivery) settle(ctx context.Context, o *outcome) error {
	if !o.votes.Admit(o.own) {
		return fault.New(fault.BadRequest, "the replicas hold %v; settle on one of those values", o.votes)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := wire.SettleRequest{
		PeekRequest: wire.PeekRequest{Key: d.part.series(o.series).Key, Time: o.time},
		Bits:        o.own.Bits, View: d.tally.voters.View(),
	}
	for replica, node := range d.nodes {
		if o.votes[replica] != quorum.Contested() {
			continue
		}
		if _, err := wire.CallJSON[struct{}](ctx, d.cfg.Network, node, wire.Settle, request); err != nil {
			return fault.New(fault.ShardUnavailable, "%s has not confirmed the settlement: %s", node.Name, fault.From(err).Message)
		}
	}
	return nil
}
