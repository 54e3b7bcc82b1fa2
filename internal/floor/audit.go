package floor

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A floor is asked about every auditEvery until all three replicas have it, and from then on every recheckEvery.
const auditEvery, recheckEvery = time.Second, 30 * time.Second

// An auditor shows the replicas the floors that no write has raised lately. So a shard learns of a loss even if this server
// does not use it, and the file holds just the floors that some replica lacks.
//
// To lose any other floor takes three old disks. An operator does that on purpose, and restarts the servers so that they forget.
type auditor struct {
	*Keeper
	shards []audit
}

// An audit is what the auditor knows of one shard.
type audit struct {
	// seen was the floor at the last round, and onAll is the last that all three replicas had.
	seen, onAll wire.Position
	// settled is the last about which there is nothing more to learn, until recheckAt.
	settled   wire.Position
	recheckAt time.Time
}

func (a *auditor) run() {
	for timing.Sleep(a.ctx, auditEvery) {
		a.round(a.ctx, false)
	}
	a.round(context.WithoutCancel(a.ctx), true)
}

// round spares a busy shard, whose receipts say as much, unless the server stops.
func (a *auditor) round(ctx context.Context, isLast bool) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	t, kept := a.cfg.Topology.Snapshot(), a.file.clone()
	floors := a.For(t.Placement(), t.AllShards())
	a.shards = append(a.shards, make([]audit, t.Shards-len(a.shards))...)
	isOnTwo := make([]bool, t.Shards)
	var calls sync.WaitGroup
	for shard := range a.shards {
		s, floor := &a.shards[shard], wire.Position(floors.Of(shard))
		isDue := floor != s.settled || !isLast && floor.Index > 0 && time.Now().After(s.recheckAt)
		if isDue && (isLast || floor == s.seen || kept.Of(shard) != stream.Entry{}) {
			calls.Go(func() { isOnTwo[shard] = a.ask(ctx, t, shard, floor) })
		}
		s.seen = floor
	}
	calls.Wait()
	a.revise(t.Placement(), floors.For(t.Placement(), slices.DeleteFunc(t.AllShards(), func(shard int) bool { return !isOnTwo[shard] })))
}

// ask reports whether the shard's leader says that a replica lacks the floor. If another answers, or none, the next seat has the next turn.
func (a *auditor) ask(ctx context.Context, t *topology.Topology, shard int, floor wire.Position) (isOnTwo bool) {
	a.mu.Lock()
	seat := a.leaders[shard]
	a.mu.Unlock()
	req := wire.HoldsRequest{Shard: shard, Saved: floor, AwaitsAll: true}
	reply, err := wire.CallJSON[wire.HoldsReply](ctx, a.cfg.Network, t.Replicas(shard)[seat], wire.HoldsSaved, req)
	switch s := &a.shards[shard]; {
	case reply.AllHold:
		s.onAll, s.settled, s.recheckAt = floor, floor, time.Now().Add(recheckEvery)
	case fault.ReasonOf(err) == fault.Unserved: // release cbf88cf3
		s.settled, s.recheckAt = floor, time.Now().Add(recheckEvery)
	case !reply.Leads:
		a.mu.Lock()
		defer a.mu.Unlock()
		a.leaders[shard] = (seat + 1) % topology.Replicas
	}
	return reply.Leads && !reply.AllHold
}

// revise adds some floors to the file, and drops those that all replicas have.
func (a *auditor) revise(p series.Placement, onTwo stream.Floors) {
	isOnAll := func(r series.Residue, e stream.Entry) bool {
		mayLack := func(shard int) bool { return a.shards[shard].onAll.Less(wire.Position(e)) }
		return r.Remainder < p.Shards && !slices.ContainsFunc(p.ShardsOf(r), mayLack)
	}
	a.file.update(func(kept *stream.Floors) {
		for residue, entry := range kept.All() {
			if !isOnAll(residue, entry) {
				onTwo.Raise(residue, entry)
			}
		}
		*kept = onTwo
	})
}
