// Package floor keeps a query server from using a shard that lacks what the server has confirmed.
//
// A server may be the last to know of a write: two disks can go back in time, and a partition can end in favour of
// another history. So it remembers each shard's floor, the last entry that it was told is saved, and shows that to the
// replicas before it trusts them. One whose log has gone on without the entry then refuses every server, until an override.
package floor

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A replica gets askTimeout to say whether it holds a floor. The next one is asked too after hedgeAfter.
const askTimeout, hedgeAfter = time.Second, 50 * time.Millisecond

// Config is what a Keeper needs.
type Config struct {
	Topology *topology.Holder
	Network  wire.Network
	Log      *slog.Logger
	// File holds the floors that only two replicas are known to have. Without it, the Keeper makes no call of its own accord.
	File string
}

// A Keeper has one server's floors. It is safe for concurrent use.
type Keeper struct {
	cfg       Config
	file      *file
	inquiries inquiries

	mu     sync.Mutex
	floors stream.Floors
	// checked has, by shard, the last that a replica has shown, and leaders the seat that has last confirmed an entry.
	checked map[int]succession
	leaders map[int]int
	// onAll has, by shard, the last entry that all three replicas are known to have had.
	onAll map[int]stream.Entry

	ctx     context.Context
	stop    context.CancelFunc
	auditor sync.WaitGroup
}

// A succession says that the log of one term holds what was saved in another.
type succession struct{ from, to uint64 }

// Open returns a Keeper with the floors in the file, which answers the replicas that start.
func Open(cfg Config) *Keeper {
	k := &Keeper{cfg: cfg, checked: make(map[int]succession), leaders: make(map[int]int), onAll: make(map[int]stream.Entry)}
	k.ctx, k.stop = context.WithCancel(context.Background())
	if cfg.File != "" {
		k.file = openFile(cfg.File, cfg.Log)
		k.floors = k.file.clone()
		k.auditor.Go((&auditor{Keeper: k, atStart: k.file.clone()}).run)
	}
	wire.HandleJSON(cfg.Network, wire.LastSaved, k.answerLastSaved)
	wire.HandleJSON(cfg.Network, wire.Confirmed, k.answerConfirmed)
	return k
}

// Close brings the file up to date.
func (k *Keeper) Close() {
	k.stop()
	k.auditor.Wait()
}

// For returns the floors of a query that begins now. It first asks whether those that are only recalled still bind.
func (k *Keeper) For(p series.Placement, shards []int) stream.Floors {
	floors := k.current(p, shards)
	if floors == nil {
		return nil
	}
	recalled := slices.DeleteFunc(slices.Clone(shards), func(shard int) bool { return !floors.Of(shard).IsRecalled() })
	if len(recalled) == 0 {
		return floors
	}
	k.ShowAll(k.ctx, recalled)
	return k.current(p, shards)
}

func (k *Keeper) current(p series.Placement, shards []int) stream.Floors {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.floors.For(p, shards)
}

func (k *Keeper) of(shard int) stream.Floor {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.floors.Of(shard)
}

func (k *Keeper) lastOnAll(shard int) stream.Entry {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.onAll[shard]
}

// Raise notes an entry that the replica in a seat has saved for the series of a residue. Its term must have passed Check.
// Only afterwards may a client hear of it.
func (k *Keeper) Raise(seat int, residue series.Residue, saved wire.Receipt) {
	shard, floor := residue.Remainder, stream.Floor{Entry: stream.Entry(saved.Position)}
	k.mu.Lock()
	k.floors.Raise(residue, floor)
	k.leaders[shard] = seat
	k.mu.Unlock()
	if saved.ThirdIsAway && k.file != nil {
		if k.file.clone().Of(shard).Index == 0 { // learn how far the third has come, or else make do with the last audit
			ctx, cancel := context.WithTimeout(k.ctx, askTimeout)
			defer cancel()
			_, _ = k.show(ctx, k.cfg.Topology.Snapshot().Replicas(shard)[seat], wire.HoldsRequest{Shard: shard, Floor: floor})
		}
		floor.OnAll = k.lastOnAll(shard)
		k.file.update(func(kept *stream.Floors) { kept.Raise(residue, floor) })
	}
}

// Check is Show for the leader of a term. It takes one call after each election.
func (k *Keeper) Check(ctx context.Context, replica *topology.Node, shard int, term uint64) error {
	k.mu.Lock()
	floor, checked := k.floors.Of(shard), k.checked[shard]
	k.mu.Unlock()
	step := succession{floor.Term, term}
	if step.from == step.to && !floor.IsRecalled() || step == checked {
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

// Show fails unless a replica holds its shard's floor, or that binds it no longer.
func (k *Keeper) Show(ctx context.Context, replica *topology.Node, shard int) error {
	_, err := k.show(ctx, replica, wire.HoldsRequest{Shard: shard, Floor: k.of(shard)})
	return objection(err)
}

// ShowAll shows some shards their floors, so that those which lack one know it.
func (k *Keeper) ShowAll(ctx context.Context, shards []int) {
	t := k.cfg.Topology.Snapshot()
	areHeld(ctx, k.show, t, k.current(t.Placement(), shards), shards)
}

// AreHeld reports whether, for each of some shards and those split off from them, a replica says in time that it holds the floor.
func AreHeld(ctx context.Context, network wire.Network, t *topology.Topology, floors stream.Floors, shards []int) bool {
	return areHeld(ctx, showOver(network), t, floors, shards)
}

func areHeld(ctx context.Context, show showFunc, t *topology.Topology, floors stream.Floors, shards []int) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var (
		calls     sync.WaitGroup
		isInDoubt atomic.Bool
	)
	for _, parent := range shards {
		for _, shard := range t.Successors(parent) {
			calls.Go(func() {
				if !isHeld(ctx, show, t, wire.HoldsRequest{Shard: shard, Floor: floors.Of(shard)}) {
					isInDoubt.Store(true)
				}
			})
		}
	}
	calls.Wait()
	return !isInDoubt.Load()
}

func isHeld(ctx context.Context, show showFunc, t *topology.Topology, req wire.HoldsRequest) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, topology.Replicas)
	for turn := range topology.Replicas {
		go func() {
			if turn > 0 && !timing.Sleep(ctx, time.Duration(turn)*hedgeAfter) {
				answers <- ctx.Err()
				return
			}
			_, err := show(ctx, t.Replicas(req.Shard)[(topology.FirstChoice(req.Shard)+turn)%topology.Replicas], req)
			answers <- objection(err)
		}()
	}
	for range topology.Replicas {
		if <-answers == nil {
			return true
		}
	}
	return false
}

// A showFunc makes the call wire.HoldsSaved.
type showFunc func(context.Context, *topology.Node, wire.HoldsRequest) (wire.HoldsReply, error)

func showOver(network wire.Network) showFunc {
	return func(ctx context.Context, replica *topology.Node, req wire.HoldsRequest) (wire.HoldsReply, error) {
		if req.Floor.Index == 0 && !req.AsksModulus {
			return wire.HoldsReply{}, nil
		}
		return wire.CallJSON[wire.HoldsReply](ctx, network, replica, wire.HoldsSaved, req)
	}
}

// objection drops the error of release cbf88cf3, which cannot tell what it holds, and must serve during an upgrade.
func objection(err error) error {
	if fault.ReasonOf(err) == fault.Unserved {
		return nil
	}
	return err
}
