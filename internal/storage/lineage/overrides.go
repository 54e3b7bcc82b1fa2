package lineage

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// firstWait is how long scans wait for the peers, once in each era.
	firstWait = 250 * time.Millisecond
	// askAgain is how long a peer has to answer, and the least time until it is asked again.
	askAgain = 10 * time.Second
)

// Overrides tells a replica's scans when its shard last had an override. A disk that was away
// then, or has been replaced since, sees only that the log's era has risen. It asks its peers for the time.
type Overrides struct {
	record  *Record
	network wire.Network
	peers   []*topology.Node
	log     *slog.Logger

	mu    sync.Mutex
	round *round // the last
}

// A round asks both peers.
type round struct {
	era        uint64
	began      time.Time
	waited     chan struct{} // closed once scans need not wait for it
	unanswered atomic.Int64
}

// NewOverrides starts answering the peers.
func NewOverrides(record *Record, network wire.Network, peers []*topology.Node, log *slog.Logger) *Overrides {
	o := &Overrides{record: record, network: network, peers: peers, log: log}
	wire.HandleJSON(network, wire.LastOverride, func(_ *topology.Node, theirs int64) (int64, error) {
		o.learn(theirs)
		return record.Overridden(), nil
	})
	return o
}

// Take records an override that this replica has taken. It also tells the peers, since the root may not live to.
func (o *Overrides) Take() error {
	err := o.record.Override()
	for _, peer := range o.peers {
		go o.exchange(peer)
	}
	return err
}

// Last returns the time of the last override of a log in that era, in milliseconds: 0 for none, or stream.Undated.
func (o *Overrides) Last(ctx context.Context, era uint64) int64 {
	if era == 0 {
		return o.record.Overridden()
	}
	select {
	case <-o.ask(era).waited:
	case <-ctx.Done():
	}
	if last := o.record.Overridden(); last > 0 {
		return last
	}
	return stream.Undated
}

// ask begins a round, unless that of this era is recent, or both peers have answered and some disk has the time.
func (o *Overrides) ask(era uint64) *round {
	o.mu.Lock()
	defer o.mu.Unlock()
	last := o.round
	isRepeat := last != nil && last.era == era
	if isRepeat && (time.Since(last.began) < askAgain || last.unanswered.Load() == 0 && o.record.Overridden() > 0) {
		return last
	}
	r := &round{era: era, began: time.Now(), waited: make(chan struct{})}
	r.unanswered.Store(int64(len(o.peers)))
	endWait := sync.OnceFunc(func() { close(r.waited) })
	if time.AfterFunc(firstWait, endWait); isRepeat {
		endWait()
	}
	var calls sync.WaitGroup
	for _, peer := range o.peers {
		calls.Go(func() {
			if o.exchange(peer) {
				r.unanswered.Add(-1)
			}
		})
	}
	go func() { calls.Wait(); endWait() }()
	o.round = r
	return r
}

// exchange leaves this disk and a peer's with the later of their times, and reports whether the peer has answered.
func (o *Overrides) exchange(peer *topology.Node) bool {
	ctx, cancel := context.WithTimeout(context.Background(), askAgain)
	defer cancel()
	last, err := wire.CallJSON[int64](ctx, o.network, peer, wire.LastOverride, o.record.Overridden())
	if err == nil {
		o.learn(last)
	}
	return err == nil
}

func (o *Overrides) learn(last int64) {
	if err := o.record.learn(last); err != nil {
		o.log.Warn("the time of the last override is not saved", "error", err)
	}
}
