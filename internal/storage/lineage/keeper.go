package lineage

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// firstWait is how long a round is waited for. Scans wait once in each era.
	firstWait = 250 * time.Millisecond
	// askAgain is how long a peer has to answer, and the least time until it is asked again.
	askAgain = 10 * time.Second
)

// A Keeper completes a disk's record from those of its peers. A disk that has been replaced has no lineage,
// and one that was away at an override sees only that the log's era has risen.
type Keeper struct {
	record  *Record
	network wire.Network
	peers   []*topology.Node
	log     *slog.Logger

	mu    sync.Mutex
	round *round // the last for the time of an override
}

// A round asks both peers.
type round struct {
	era        uint64
	began      time.Time
	waited     chan struct{} // closed once nobody need wait for it
	unanswered atomic.Int64
}

func (r *round) wait(ctx context.Context) {
	select {
	case <-r.waited:
	case <-ctx.Done():
	}
}

// NewKeeper starts answering the peers.
func NewKeeper(record *Record, network wire.Network, peers []*topology.Node, log *slog.Logger) *Keeper {
	k := &Keeper{record: record, network: network, peers: peers, log: log}
	wire.HandleJSON(network, wire.ShareLineage, func(_ *topology.Node, theirs content) (content, error) {
		k.learn(theirs)
		return record.get(), nil
	})
	return k
}

// Run asks the peers until the disk has a lineage, or ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	for pause := firstWait; ; pause = min(2*pause, askAgain) {
		if k.Inherit(ctx); k.record.Began() > 0 || !timing.Sleep(ctx, pause) {
			return
		}
	}
}

// Inherit asks the peers for their lineage if the disk has none. It waits for them only briefly.
func (k *Keeper) Inherit(ctx context.Context) {
	if k.record.Began() == 0 {
		k.newRound(0, firstWait).wait(ctx)
	}
}

// LastOverride returns the time of the last override of a log in that era, in milliseconds: 0 for none, or stream.Undated.
func (k *Keeper) LastOverride(ctx context.Context, era uint64) int64 {
	if era == 0 {
		return k.record.Overridden()
	}
	k.ask(era).wait(ctx)
	if last := k.record.Overridden(); last > 0 {
		return last
	}
	return stream.Undated
}

// ask begins a round, unless that of this era is recent, or both peers have answered and some disk has the time.
func (k *Keeper) ask(era uint64) *round {
	k.mu.Lock()
	defer k.mu.Unlock()
	last := k.round
	isRepeat := last != nil && last.era == era
	if isRepeat && (time.Since(last.began) < askAgain || last.unanswered.Load() == 0 && k.record.Overridden() > 0) {
		return last
	}
	wait := firstWait
	if isRepeat {
		wait = 0
	}
	k.round = k.newRound(era, wait)
	return k.round
}

func (k *Keeper) newRound(era uint64, wait time.Duration) *round {
	r := &round{era: era, began: time.Now(), waited: make(chan struct{})}
	r.unanswered.Store(int64(len(k.peers)))
	endWait := sync.OnceFunc(func() { close(r.waited) })
	time.AfterFunc(wait, endWait)
	var calls sync.WaitGroup
	for _, peer := range k.peers {
		calls.Go(func() {
			if k.exchange(peer) {
				r.unanswered.Add(-1)
			}
		})
	}
	go func() { calls.Wait(); endWait() }()
	return r
}

// exchange leaves this disk and a peer's with the later of their times, and reports whether the peer has answered.
func (k *Keeper) exchange(peer *topology.Node) bool {
	ctx, cancel := context.WithTimeout(context.Background(), askAgain)
	defer cancel()
	theirs, err := wire.CallJSON[content](ctx, k.network, peer, wire.ShareLineage, k.record.get())
	if err == nil {
		k.learn(theirs)
	}
	return err == nil
}

func (k *Keeper) learn(theirs content) {
	if err := k.record.learn(theirs); err != nil {
		k.log.Warn("the record of the lineage is not saved", "error", err)
	}
}
