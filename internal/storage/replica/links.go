package replica

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// reachCall returns nothing. Unless its request is empty, it first calls back, since a link can fail in one direction.
const reachCall = "shard.reach"

const reachEvery = 3 * time.Second

// A linkWatch tries the links that a move needs besides that of its copy, which may come from any replica.
// Only a leader that reaches all heirs can make a cut. Only a learner that reaches both its peers can recover as a voter.
type linkWatch struct {
	nodes    *topology.Holder
	self     *topology.Node
	network  wire.Network
	isCutOff atomic.Bool
	// unreached is the first node that failed the last round of calls, or nil.
	unreached atomic.Pointer[topology.Node]
}

func newLinkWatch(cfg Config) *linkWatch {
	w := &linkWatch{nodes: cfg.Nodes, self: cfg.Self, network: cfg.Network}
	w.isCutOff.Store(w.isLearner()) // a small shard is copied sooner than a call times out
	return w
}

func (w *linkWatch) isLearner() bool { return w.self.Is(w.nodes.Snapshot().Learner(w.self.Shard)) }

func (w *linkWatch) run(ctx context.Context, onChange func()) {
	for ctx.Err() == nil {
		w.unreached.Store(w.findUnreached(ctx))
		if isCutOff := w.unreached.Load() != nil; w.isCutOff.Swap(isCutOff) != isCutOff {
			onChange()
		}
		timing.Sleep(ctx, reachEvery)
	}
}

func (w *linkWatch) findUnreached(ctx context.Context) *topology.Node {
	for _, n := range w.needed() {
		if w.call(ctx, n, []byte{1}) != nil {
			return n
		}
	}
	return nil
}

// Unreached names a learner's peer, or a voter's heir, that the replica cannot reach, if there is one.
func (r *Replica) Unreached() string {
	if n := r.links.unreached.Load(); n != nil {
		return n.Name
	}
	return ""
}

// needed returns a learner's peers, or a voter's heirs.
func (w *linkWatch) needed() []*topology.Node {
	t, shard := w.nodes.Snapshot(), w.self.Shard
	if shard >= t.Shards {
		return nil
	}
	if seated := t.Replicas(shard); !w.self.Is(seated[w.self.Replica]) {
		return slices.Delete(seated[:], w.self.Replica, w.self.Replica+1)
	}
	return t.Heirs(t.NextChild(shard))
}

func (w *linkWatch) call(ctx context.Context, node *topology.Node, request []byte) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := w.network.Call(ctx, node, reachCall, request)
	if fault.ReasonOf(err) == fault.Unserved { // it is still a spare
		return nil
	}
	return err
}

func (w *linkWatch) answer(ctx context.Context, from *topology.Node, request []byte) ([]byte, error) {
	if len(request) == 0 {
		return nil, nil
	}
	return nil, w.call(ctx, from, nil)
}
