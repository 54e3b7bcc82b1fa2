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

// A newcomerWatch finds out whether a voter reaches its shard's learner and heirs. They copy from any replica, but
// only the leader seats the one, and makes the cut for the others. So a leader that is cut off from them hands over.
type newcomerWatch struct {
	nodes    *topology.Holder
	self     *topology.Node
	network  wire.Network
	isCutOff atomic.Bool
}

func (w *newcomerWatch) run(ctx context.Context, onChange func()) {
	for timing.Sleep(ctx, reachEvery) {
		isCutOff := slices.ContainsFunc(w.newcomers(), func(n *topology.Node) bool { return w.call(ctx, n, []byte{1}) != nil })
		if w.isCutOff.Swap(isCutOff) != isCutOff {
			onChange()
		}
	}
}

// newcomers returns none to a node that is no voter.
func (w *newcomerWatch) newcomers() []*topology.Node {
	t, shard := w.nodes.Snapshot(), w.self.Shard
	if shard >= t.Shards || !w.self.Is(t.Replicas(shard)[w.self.Replica]) {
		return nil
	}
	nodes := t.Heirs(t.NextChild(shard))
	if learner := t.Learner(shard); learner != nil {
		nodes = append(nodes, learner)
	}
	return nodes
}

func (w *newcomerWatch) call(ctx context.Context, node *topology.Node, request []byte) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := w.network.Call(ctx, node, reachCall, request)
	if fault.ReasonOf(err) == fault.Unserved { // it is still a spare, or runs release cbf88cf3
		return nil
	}
	return err
}

func (w *newcomerWatch) answer(ctx context.Context, from *topology.Node, request []byte) ([]byte, error) {
	if len(request) == 0 {
		return nil, nil
	}
	return nil, w.call(ctx, from, nil)
}
