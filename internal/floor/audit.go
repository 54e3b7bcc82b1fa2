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

// An auditor shows the replicas their floors. So a shard learns of a loss even if this server does not use it,
// and the file holds just the floors that some replica lacks.
//
// To lose any other floor takes three old disks. An operator does that on purpose, and restarts the servers so that they forget.
type auditor struct {
	*Keeper
	// atStart has the floors that were in the file.
	atStart stream.Floors
	shards  []audit
}

// An audit is what the auditor knows of one shard.
type audit struct {
	// settled is the last floor about which there is nothing more to learn, until recheckAt.
	settled   stream.Entry
	recheckAt time.Time
}

func (a *auditor) run() {
	for timing.Sleep(a.ctx, auditEvery) {
		a.round(a.ctx, false)
	}
	a.round(context.WithoutCancel(a.ctx), true)
}

// round asks busy shards too, since no receipt tells of a third replica that answers but falls behind.
func (a *auditor) round(ctx context.Context, isLast bool) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	t := a.cfg.Topology.Snapshot()
	p := t.Placement()
	floors := a.current(p, t.AllShards())
	a.shards = append(a.shards, make([]audit, t.Shards-len(a.shards))...)
	isOnTwo, hasUnknownHeir := make([]bool, t.Shards), make([]bool, t.Shards)
	for residue := range floors.All() {
		if residue.Remainder >= t.Shards { // this server has yet to hear of a growth, or that has been undone
			hasUnknownHeir[p.ShardsOf(residue)[0]] = true
		}
	}
	var calls sync.WaitGroup
	for shard := range a.shards {
		s, floor := &a.shards[shard], floors.Of(shard)
		req := wire.HoldsRequest{Shard: shard, Floor: floor, AwaitsAll: true, AsksModulus: hasUnknownHeir[shard]}
		if floor.Entry != s.settled || !isLast && (req.AsksModulus || floor.Index > 0 && time.Now().After(s.recheckAt)) {
			calls.Go(func() { isOnTwo[shard] = a.ask(ctx, t, req) })
		}
	}
	calls.Wait()
	a.revise(p, isOnTwo)
}

// ask reports whether the shard's leader says that a replica lacks the floor. If another answers, or none, the next seat has the next turn.
func (a *auditor) ask(ctx context.Context, t *topology.Topology, req wire.HoldsRequest) (isOnTwo bool) {
	a.mu.Lock()
	seat := a.leaders[req.Shard]
	a.mu.Unlock()
	reply, err := a.show(ctx, t.Replicas(req.Shard)[seat], req)
	if reply.Modulus > 0 {
		held := series.Residue{Remainder: req.Shard, Modulus: reply.Modulus}
		a.forget(func(r series.Residue, f stream.Floor) bool {
			return r.Remainder != req.Shard && binds(held, r.Remainder) && f == a.atStart[r.Modulus][r.Remainder]
		})
	}
	switch s := &a.shards[req.Shard]; {
	case reply.HasGoneBack:
	case reply.Leads && !reply.OnAll.Less(req.Floor.Entry), fault.ReasonOf(err) == fault.Unserved: // release cbf88cf3 cannot tell
		s.settled, s.recheckAt = req.Floor.Entry, time.Now().Add(recheckEvery)
	case reply.Leads:
		return true
	default:
		a.mu.Lock()
		defer a.mu.Unlock()
		a.leaders[req.Shard] = (seat + 1) % topology.Replicas
	}
	return false
}

// revise adds the floors of some shards to the file, and drops those that all replicas have.
func (a *auditor) revise(p series.Placement, isOnTwo []bool) {
	var onTwo stream.Floors
	for shard, is := range isOnTwo {
		if !is {
			continue
		}
		for residue, floor := range a.current(p, []int{shard}).All() {
			if floor.OnAll = a.lastOnAll(shard); binds(residue, shard) && floor.OnAll.Less(floor.Entry) {
				onTwo.Raise(residue, floor)
			}
		}
	}
	isOnAll := func(r series.Residue, f stream.Floor) bool {
		mayLack := func(shard int) bool { return a.lastOnAll(shard).Less(f.Entry) }
		return r.Remainder < p.Shards && !slices.ContainsFunc(p.ShardsOf(r), mayLack)
	}
	a.file.update(func(kept *stream.Floors) {
		for residue, floor := range onTwo.All() {
			kept.Raise(residue, floor)
		}
		drop(*kept, isOnAll)
	})
}
