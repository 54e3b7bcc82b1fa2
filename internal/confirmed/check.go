package confirmed

import (
	"context"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A replica gets askTimeout to say whether it holds a floor. The next one is asked too after hedgeAfter.
const askTimeout, hedgeAfter = time.Second, 50 * time.Millisecond

// Check is Show for the leader of a term. It makes one call after each election, and none while the term lasts.
func (k *Keeper) Check(ctx context.Context, replica *topology.Node, shard int, term uint64) error {
	k.mu.Lock()
	floor, checked := k.floors.Of(shard), k.checked[shard]
	isFromThisRun := floor != k.atStart.Of(shard)
	k.mu.Unlock()
	step := succession{floor.Term, term}
	if step.from == step.to && isFromThisRun || step == checked {
		return nil
	}
	if err := k.Show(ctx, replica, shard); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.checked[shard] = step
	return nil
}

// Show fails unless a replica holds its shard's floor, or an override has given that up.
func (k *Keeper) Show(ctx context.Context, replica *topology.Node, shard int) error {
	return show(ctx, k.cfg.Network, replica, shard, k.floorOf(shard))
}

// ShowAll shows some shards their floors, so that a shard which lacks its floor knows that.
func (k *Keeper) ShowAll(ctx context.Context, shards []int) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	t := k.cfg.Topology.Snapshot()
	floors := k.For(t.Placement(), shards)
	var calls sync.WaitGroup
	for _, parent := range shards {
		for _, shard := range t.Successors(parent) {
			calls.Go(func() { showToAnyReplica(ctx, k.cfg.Network, t, shard, floors.Of(shard)) })
		}
	}
	calls.Wait()
}

// showToAnyReplica asks a shard's replicas in turn, until one says that it holds the floor.
func showToAnyReplica(ctx context.Context, network wire.Network, t *topology.Topology, shard int, floor stream.Entry) (isHeld bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, topology.Replicas)
	for turn := range topology.Replicas {
		go func() {
			if turn > 0 && !timing.Sleep(ctx, time.Duration(turn)*hedgeAfter) {
				answers <- ctx.Err()
				return
			}
			answers <- show(ctx, network, inTurn(t, shard, turn), shard, floor)
		}()
	}
	for range topology.Replicas {
		if <-answers == nil {
			return true
		}
	}
	return false
}

// inTurn counts through a shard's replicas, beginning with the one that usually leads.
func inTurn(t *topology.Topology, shard, turn int) *topology.Node {
	return t.Replicas(shard)[(t.UsualLeader(shard)+turn)%topology.Replicas]
}

func show(ctx context.Context, network wire.Network, replica *topology.Node, shard int, floor stream.Entry) error {
	if floor.Index == 0 {
		return nil
	}
	_, err := wire.CallJSON[wire.HoldsReply](ctx, network, replica, wire.HoldsSaved, wire.HoldsRequest{Shard: shard, Floor: floor})
	return err
}
