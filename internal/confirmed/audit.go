package confirmed

import (
	"context"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A floor is shown every retryEvery until a replica says that it holds it, and from then on every auditEvery.
const retryEvery, auditEvery = time.Second, 30 * time.Second

// An auditor shows the shards their floors unasked, so that a shard learns of a loss even if this server does not use it.
type auditor struct {
	*Keeper
	shards []audit
}

// An audit is the auditor's state for one shard.
type audit struct {
	dueAt time.Time
	// turn selects the replica to ask. Only the leader can tell that a floor beyond its log is lost, so it moves on after a failure.
	turn int
}

func (a *auditor) run() {
	for timing.Sleep(a.ctx, retryEvery) {
		if a.recorder.retry(); a.Failure() != nil {
			a.standIn.retry()
		}
		a.round()
	}
}

func (a *auditor) round() {
	ctx, cancel := context.WithTimeout(a.ctx, askTimeout)
	defer cancel()
	t := a.cfg.Topology.Snapshot()
	p := t.Placement()
	floors := a.For(p, t.AllShards())
	a.shards = append(a.shards, make([]audit, t.Shards-len(a.shards))...)
	hasUnknownHeir := make([]bool, t.Shards)
	for residue := range floors.All() {
		if residue.Remainder >= t.Shards { // this server has yet to hear of a growth, or the growth has been undone
			hasUnknownHeir[p.ShardsOf(residue)[0]] = true
		}
	}
	var calls sync.WaitGroup
	for shard, s := range a.shards {
		req := wire.HoldsRequest{Shard: shard, Floor: floors.Of(shard), AsksModulus: hasUnknownHeir[shard]}
		if req.AsksModulus || req.Floor.Index > 0 && !time.Now().Before(s.dueAt) {
			calls.Go(func() { a.ask(ctx, t, req) })
		}
	}
	calls.Wait()
}

func (a *auditor) ask(ctx context.Context, t *topology.Topology, req wire.HoldsRequest) {
	s := &a.shards[req.Shard]
	reply, err := wire.CallJSON[wire.HoldsReply](ctx, a.cfg.Network, inTurn(t, req.Shard, s.turn), wire.HoldsSaved, req)
	if err != nil || req.AsksModulus && reply.Modulus == 0 {
		s.turn++
		return
	}
	if s.dueAt = time.Now().Add(auditEvery); req.AsksModulus {
		a.forgetUndoneSplits(series.Residue{Remainder: req.Shard, Modulus: reply.Modulus})
	}
}

// forgetUndoneSplits takes the residue that a shard's leader holds now. If that includes the series of another shard on which
// the server had a floor before it started, the cluster has gone back to before the split. The next growth will make a new
// shard of that number, which the old floor must not block.
func (a *auditor) forgetUndoneSplits(held series.Residue) {
	dropped := a.forget(func(r series.Residue, floor stream.Entry) bool {
		isWithin := r.Remainder%held.Modulus == held.Remainder
		return r.Remainder != held.Remainder && isWithin && floor == a.atStart[r.Modulus][r.Remainder]
	})
	for _, residue := range dropped {
		a.cfg.Log.Warn("the cluster has gone back to before a growth, so the server forgets its writes to a shard that no longer exists",
			"shard", residue.Remainder)
	}
}
